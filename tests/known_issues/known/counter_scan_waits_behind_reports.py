"""N14: on a slow link, a counter's scan of over 1 MiB is refused while reports succeed.

A South counter scans 1.1 MB in North, which takes 0.5 s on the 20 Mb/s link. Two reports on the same node scan an 8 MB
record. --control leaves the reports out.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, LINK_LAB_OPTIONS, Lab, make_put, run_script

REPORT_COUNT = 0 if IS_CONTROL else 2


def check_scans() -> bool:
    with Lab(f"{LINK_LAB_OPTIONS} --volumes 1") as lab, ThreadPoolExecutor() as pool:
        lab.commit_mutations(make_put("north/{c1}/document", "x" * 8_000_000))
        lab.commit_mutations(make_put("north/{c2}/photo", "x" * 1_100_000))
        time.sleep(3)
        lab.inject_fault("slow", "link", "--link-mbit", 20)
        deadline = time.monotonic() + 25

        def repeat_scan(prefix: str, priority: str, timeout_ms: int) -> Counter[str]:
            codes = Counter()
            while time.monotonic() < deadline:
                reply = lab.send_request("south-01", "Scan", {"prefix": prefix, "limit": 100}, priority, timeout_ms)
                codes[reply.code] += 1
                time.sleep(1)
            return codes

        reports = [pool.submit(repeat_scan, "north/{c1}/", "report", 30000) for _ in range(REPORT_COUNT)]
        counter_codes = repeat_scan("north/{c2}/", "counter", 3000)
        print(f"counter: {dict(counter_codes)}; reports: {[dict(report.result()) for report in reports]}")
        return counter_codes["ok"] < 0.8 * counter_codes.total()


run_script(check_scans)
