"""S8: rapid overwrites of a constant data set, 59% of each disk of 200 MiB, fill the disks and are refused.

With --control the same writers overwrite only 600 of the records.
"""

import os
import random
import time
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import IS_CONTROL, ApiError, Lab, make_put, run_script

KEYSPACES = ("north", "south", "state")
RECORD_COUNT = 22_000
WRITER_COUNT = 3
DURATION_S = 70


def write_records(lab: Lab, indexes: Iterable[int], retry_s: int) -> None:
    sizes = {f"{KEYSPACES[index % 3]}/k/{index}": 20_000 if index % 10 == 0 else 4000 for index in indexes}
    lab.commit_mutations(*[make_put(key, os.urandom(size)) for key, size in sizes.items()], retry_s=retry_s)


def run_scenario() -> bool:
    options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4"
    with Lab(f"{options} --log-retention-mib 4 --write-buffer-mib 8", spreads_requests=True, retry_s=60) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=200 << 20)
        for index in range(0, RECORD_COUNT, 100):
            write_records(lab, range(index, index + 100), retry_s=60)
            time.sleep(0.03)
        deadline = time.monotonic() + DURATION_S
        refusals: list[str] = []

        def overwrite_records(writer_index: int) -> None:
            indexes = range(writer_index, 600 if IS_CONTROL else RECORD_COUNT, WRITER_COUNT)
            while time.monotonic() < deadline and not refusals:
                try:
                    write_records(lab, random.sample(indexes, 20), retry_s=0)
                except ApiError as error:
                    if "is full" in str(error):
                        refusals.append(str(error))
                time.sleep(0.05)

        with ThreadPoolExecutor(WRITER_COUNT) as executor:
            list(executor.map(overwrite_records, range(WRITER_COUNT)))
        print(f"expected: no disk is full; actual: {refusals[:1]}, percent used: {lab.get_used_percentages()}")
        return bool(refusals)


run_script(run_scenario)
