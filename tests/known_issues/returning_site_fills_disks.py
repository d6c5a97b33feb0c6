"""S34: during paged scans, a site that returns at 60% of its capacity fills its disks, and both sites refuse puts.

With --control no scan runs.
"""

import collections
import os
import random
import threading
import time
from collections.abc import Iterable

from lab_fixture import IS_CONTROL, ApiError, Lab, make_put, run_script

CAPACITY_BYTES = 400 << 20
FILL_PERCENT = 62
PHOTO_BYTES = 100_000
UPLOAD_INTERVAL_S = 0.1
KEYSPACES = ["north", "south", "state"]


def upload_photos(lab: Lab, indexes: Iterable[int]) -> None:
    lab.commit_mutations(*[make_put(f"{KEYSPACES[i % 3]}/photo/{i}", os.urandom(PHOTO_BYTES)) for i in indexes])


def run_scenario() -> bool:
    with Lab(
        "--disk-mode modelled --disks-per-node 1 --volumes 8 --log-retention-mib 16", spreads_requests=True, retry_s=60
    ) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=CAPACITY_BYTES)
        photo_count = 0
        time.sleep(1)
        while max(lab.get_used_percentages().values()) < FILL_PERCENT:
            upload_photos(lab, range(photo_count, photo_count + 30))
            photo_count += 30
        lab.commit_mutations(*[make_put(f"{keyspace}/record/{i}", b"x") for keyspace in KEYSPACES for i in range(30)])
        lab.inject_fault("kill", "site:north")
        lab.default_nodes = [node for node in lab.nodes if node.startswith("south")]
        # These overwrites exceed the log retention, and add no live data.
        for offset in range(0, 600, 10):
            upload_photos(lab, range(offset, offset + 10))
            time.sleep(0.1)
        time.sleep(3)
        print("before the return:", lab.get_used_percentages())
        results: collections.Counter[str] = collections.Counter()
        stop_event = threading.Event()

        def commit_repeatedly(value_bytes: int, interval_s: float) -> None:
            while not stop_event.wait(interval_s):
                index = random.randrange(photo_count)
                key = f"{KEYSPACES[index % 3]}/{'photo' if value_bytes == PHOTO_BYTES else 'counter'}/{index}"
                try:
                    lab.commit_mutations(make_put(key, os.urandom(value_bytes)), retry_s=0)
                    results["ok"] += 1
                except ApiError as error:
                    results["full" if "is full" in str(error) else error.code] += 1

        def scan_repeatedly() -> None:
            while not IS_CONTROL and not stop_event.wait(0.5):
                request = {"prefix": f"{random.choice(KEYSPACES)}/record/", "limit": 10}
                try:
                    while token := lab.require_reply(None, "Scan", request, retry_s=1).get("nextPageToken"):
                        request["pageToken"] = token
                except ApiError:
                    continue

        threads = [
            threading.Thread(target=commit_repeatedly, args=(100, 0.02)),
            threading.Thread(target=commit_repeatedly, args=(PHOTO_BYTES, UPLOAD_INTERVAL_S)),
            threading.Thread(target=scan_repeatedly),
        ]
        for thread in threads:
            thread.start()
        try:
            lab.inject_fault("start", "site:north")
            for step in range(1, 11):
                time.sleep(4)
                codes = [finding["code"] for finding in lab.get_status().get("findings", [])]
                print(4 * step, list(lab.get_used_percentages().values()), dict(results), codes, flush=True)
        finally:
            stop_event.set()
            for thread in threads:
                thread.join()
        return results["full"] > 0


run_script(run_scenario)
