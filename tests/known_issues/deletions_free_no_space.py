"""S38: after 44% of the small records are deleted from disks that are 95.5% full, their space does not return.

In the control the disks are 80% full.
"""

import os
import random
import time
from pathlib import Path

from lab_fixture import IS_CONTROL, ApiError, Lab, make_put, run_script

TOPOLOGY = "--disk-mode modelled --nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4"
RECORD_COUNT = 45_000
RECLAIM_TIMEOUT_S = 60
USED_FRACTION = 0.955


def measure_files(directory: Path, pattern: str) -> int:
    byte_count = 0
    for path in directory.glob(pattern):
        try:
            byte_count += path.stat().st_size if path.is_file() else 0
        except FileNotFoundError:
            continue
    return byte_count


def run_scenario() -> bool:
    with Lab(f"{TOPOLOGY} --log-retention-mib 2 --write-buffer-mib 8", spreads_requests=True, retry_s=60) as lab:
        directories = sorted(lab.directory.glob("disks/*/*"))
        keys = [f"{('north', 'south', 'state')[index % 3]}/k/{index}" for index in range(RECORD_COUNT)]
        for start in range(0, len(keys), 100):
            lab.commit_mutations(*[make_put(key, os.urandom(3000)) for key in keys[start : start + 100]])
        time.sleep(5)
        for directory in directories:
            capacity_bytes = int(measure_files(directory, "**/*") / (0.8 if IS_CONTROL else USED_FRACTION))
            lab.set_disk_faults([f"{directory.parent.name}-{directory.name}"], capacity_bytes=capacity_bytes)
        time.sleep(3)
        initial_sizes = [measure_files(directory, "cells/*/*.sst") for directory in directories]
        deleted_keys = random.sample(keys, RECORD_COUNT * 4 // 9)
        for start in range(0, len(deleted_keys), 500):
            lab.commit_mutations(*[{"key": key, "delete": {}} for key in deleted_keys[start : start + 500]])
        for elapsed_s in range(0, RECLAIM_TIMEOUT_S + 1, 10):
            sizes = [measure_files(directory, "cells/*/*.sst") for directory in directories]
            print(
                elapsed_s,
                "s: MiB of tables",
                [size >> 20 for size in sizes],
                "used %",
                *lab.get_used_percentages().values(),
            )
            if all(size < 0.8 * initial for size, initial in zip(sizes, initial_sizes, strict=True)):
                return False
            time.sleep(10)
        for directory in directories:
            print("KiB of each table:", [path.stat().st_size >> 10 for path in sorted(directory.glob("cells/*/*.sst"))])
        try:
            lab.commit_mutations(make_put("north/new", b"value"), retry_s=3)
        except ApiError as error:
            print("put failed:", error)
        return True


run_script(run_scenario)
