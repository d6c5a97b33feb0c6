# ruff: noqa: ANN001, ANN201
"""Deleting all records of a volume must return their space without further writes (O21).

The volume holds 3,000 records of 7 KB, and the outcomes of 30,000 recent transactions on one counter. With --control
those transactions are left out.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from storage_lab import Lab, make_put, run_main, wait_until

KEYS = [f"north/document/{index:04}" for index in range(3_000)]
VALUE_BYTES = 7_000
TRANSACTION_COUNT = 30_000
RECLAIM_TIMEOUT_S = 45


def measure_table_bytes(lab):
    paths = (lab.get_disk_directory("north-01-d01") / "cells").glob("*.sst")
    try:
        return sum(path.stat().st_size for path in paths)
    except FileNotFoundError:
        return measure_table_bytes(lab)


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--log-retention-mib", 4) as lab:
        increment = [{"key": "north/ledger", "add": {"delta": "1"}}]
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(lab.commit_mutations, [increment] * (0 if is_control else TRANSACTION_COUNT)))
        for index in range(0, len(KEYS), 100):
            lab.commit_mutations([make_put(key, os.urandom(VALUE_BYTES)) for key in KEYS[index : index + 100]])
        time.sleep(5)
        initial_bytes = measure_table_bytes(lab)
        lab.commit_mutations([{"key": key, "delete": {}} for key in KEYS])
        is_reclaimed = wait_until(lambda: measure_table_bytes(lab) < initial_bytes / 2, RECLAIM_TIMEOUT_S)
        print(f"expected: the tables shrink from {initial_bytes} bytes to under half within {RECLAIM_TIMEOUT_S} s")
        print(f"actual:   {measure_table_bytes(lab)} bytes")
        return 0 if is_reclaimed else 1


run_main(run_scenario)
