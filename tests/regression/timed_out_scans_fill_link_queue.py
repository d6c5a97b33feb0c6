"""Eight clients' scans of 4 MB time out on a 100 Mb/s link for 20 s. A small scan must succeed once they stop.

With --control, the large scans do not cross the link.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import IS_CONTROL, Lab, make_put, run_script, wait_until

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --volumes 2 --disks-per-node 1 --link-mbit 100 --link-rtt-ms 2"
CLIENT_COUNT = 8


def scan_photos(lab: Lab, end_time: float) -> None:
    while time.monotonic() < end_time:
        lab.send_request("north-01" if IS_CONTROL else "south-01", "Scan", {"prefix": "north/photo/"}, timeout_ms=500)
        time.sleep(0.2)


def check_scans() -> bool:
    small_scan = {"prefix": "north/document/"}
    with Lab(OPTIONS) as lab, ThreadPoolExecutor(CLIENT_COUNT) as pool:
        for index in range(8):
            lab.commit_mutations(make_put(f"north/photo/{index}", os.urandom(500_000)))
            lab.commit_mutations(make_put(f"north/document/{index}", os.urandom(20_000)))
        lab.require_reply("south-01", "Scan", small_scan)
        end_time = time.monotonic() + 20
        list(pool.map(lambda _: scan_photos(lab, end_time), range(CLIENT_COUNT)))
        start_time = time.monotonic()
        wait_until(lambda: lab.send_request("south-01", "Scan", small_scan).code == "ok", "a small scan succeeds", 70)
        recovery_s = time.monotonic() - start_time
        print(f"a scan of 160 KB succeeds {recovery_s:.1f} s after the load")
        return recovery_s > 4


run_script(check_scans)
