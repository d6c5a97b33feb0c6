"""The link's round trip rises from 2 to 40 ms at 1 Gb/s. One client's large Gets must still succeed.

With --control, the link has 40 ms from the start.
"""

import collections
import os
import time

from lab_fixture import IS_CONTROL, Lab, make_commit, make_put, run_script

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --volumes 1 --disks-per-node 1 --link-mbit 1000"


def count_failed_gets(lab: Lab, duration_s: float) -> int:
    codes = collections.Counter()
    end_time = time.monotonic() + duration_s
    while time.monotonic() < end_time:
        codes[lab.send_request("south-01", "Get", {"keys": ["north/document"]}).code] += 1
    print(dict(codes), flush=True)
    return codes.total() - codes["ok"]


def check_reads() -> bool:
    with Lab(f"{OPTIONS} --link-rtt-ms {40 if IS_CONTROL else 2}") as lab:
        commit = make_commit(make_put("north/document", os.urandom(3_000_000)))
        lab.require_reply(None, "Commit", commit, timeout_ms=20_000)
        count_failed_gets(lab, 2)
        lab.inject_fault("slow", "link", "--link-mbit", 1000, "--link-rtt-ms", 40)
        time.sleep(2)
        return count_failed_gets(lab, 10) >= 2


run_script(check_reads)
