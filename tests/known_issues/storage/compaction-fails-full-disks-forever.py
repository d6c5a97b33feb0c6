# ruff: noqa: ANN001, ANN201
"""When disks run out of space, reads and deletions must continue, and the disks must reopen (O19, O20).

Records of 2 KB are stored at about 6 MB/s on disks of 300 MiB, until a commit is refused. No fault is injected.
With --control the records have 30 KB, so they lie in value files and need no compaction.
"""

import collections
import os
import random
import time
import uuid

from storage_lab import ApiError, Lab, make_put, run_main

CAPACITY_MIB = 300
SETTLING_S = 20
MEASUREMENT_S = 30


def fill_until_refused(lab, value_bytes):
    keys = []
    while True:
        used_percent = max(lab.get_used_percentages().values(), default=100)
        keyspaces = random.choices(["north", "south", "state"], k=600_000 // value_bytes)
        batch_keys = [f"{keyspace}/licence/{uuid.uuid4().hex}" for keyspace in keyspaces]
        try:
            lab.commit_mutations([make_put(key, os.urandom(value_bytes)) for key in batch_keys], timeout_s=5)
        except ApiError as error:
            print(f"stored {len(keys) * value_bytes >> 20} MiB on disks of {CAPACITY_MIB} MiB; then {error}")
            return keys
        keys += batch_keys
        time.sleep(0.3 if used_percent > 88 else 0.05)


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 6)
    with Lab(*options, "--log-retention-mib", CAPACITY_MIB // 10) as lab:
        lab.set_disk_faults({"capacity_bytes": CAPACITY_MIB << 20})
        time.sleep(1)
        keys = fill_until_refused(lab, 30_000 if is_control else 2_000)
        time.sleep(SETTLING_S)
        outcomes = collections.Counter()
        deadline = time.monotonic() + MEASUREMENT_S
        while time.monotonic() < deadline:
            key = keys.pop()
            try:
                lab.get_records([key], timeout_s=0)
                lab.commit_mutations([{"key": key, "delete": {}}], timeout_s=0)
                outcomes["succeeded"] += 1
            except ApiError as error:
                outcomes[error.code] += 1
            time.sleep(0.5)
        print("expected: every read and deletion succeeds")
        print(f"actual:   {dict(outcomes)}")
        for disk in lab.get_status()["disks"]:
            print(f"  {disk['name']}: {disk['state']} {disk['reason'].rpartition('/')[2]}")
        return 0 if outcomes["succeeded"] >= 0.95 * outcomes.total() else 1


run_main(run_scenario)
