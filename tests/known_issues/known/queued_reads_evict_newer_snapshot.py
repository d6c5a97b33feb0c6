"""A16: a counter's scan loses its snapshot to 45 newer scans instead of 64, because older ones wait for the disk.

The volume has 64 continued scans and 45 batch scans with queued reads. With --control, those 45 are idle first pages.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, make_put, run_script
from scan_backlog_lab import BACKLOG_LAB_OPTIONS, load_history, make_history_scan

CONTINUED_SCAN_COUNT = 64
OLDER_SCAN_COUNT = 45
NEWER_SCAN_COUNT = 45
SCAN = {"prefix": "north/{a}/licence/", "limit": 1}


def check_second_page() -> bool:
    with Lab(BACKLOG_LAB_OPTIONS) as lab, ThreadPoolExecutor(OLDER_SCAN_COUNT) as pool:

        def read_page(token: str = "") -> str:
            return lab.require_reply("north-01", "Scan", {**SCAN, "pageToken": token})["nextPageToken"]

        load_history(lab)
        lab.commit_mutations(*(make_put(f"north/{{a}}/licence/{index}", index) for index in range(5)))
        for _ in range(CONTINUED_SCAN_COUNT):
            read_page(read_page())
        for index in range(OLDER_SCAN_COUNT):
            if IS_CONTROL:
                read_page()
            else:
                pool.submit(lab.send_request, lab.nodes[index % 8], "Scan", make_history_scan(), "batch", 30000)
        time.sleep(0.7)
        token = read_page()
        for _ in range(NEWER_SCAN_COUNT):
            read_page()
        lab.commit_mutations(make_put("north/{a}/licence/0", "changed"))
        reply = lab.send_request("north-01", "Scan", {**SCAN, "pageToken": token})
        print(f"second page after {NEWER_SCAN_COUNT} newer scans: expected ok, actual {reply}")
        return reply.code == "aborted"


run_script(check_second_page)
