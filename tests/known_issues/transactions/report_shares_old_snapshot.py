# ruff: noqa: ANN201
"""A13: a report's snapshot is at most its timeout plus 1 s old at page one.

A report with a 30 s timeout opens its snapshot while all disks hang for 8 s. The next report has a 1 s timeout.
With --control the disks do not hang.
"""

import threading

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"


def check_staleness():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2) as lab:
        lab.put_records("load", [f"north/record/{index}" for index in range(100)])
        request = {"prefix": "north/", "limit": 10}
        timer = threading.Timer(0 if IS_CONTROL else 8, lab.inject_fault, ("heal", "all"))
        if not IS_CONTROL:
            lab.inject_fault("hang", "all")
        timer.start()
        first_page = lab.require_reply(NODE, "Scan", request, "report", timeout_ms=30000)
        second_page = lab.require_reply(NODE, "Scan", request, "report", timeout_ms=1000)
        timer.join()
        print(f"first report: stalenessMs {first_page['stalenessMs']}")
        print(f"second report: expected stalenessMs at most 2000; actual {second_page['stalenessMs']}")
        return int(second_page["stalenessMs"]) > 2000


run_script(check_staleness)
