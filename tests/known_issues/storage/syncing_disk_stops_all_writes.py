"""S7: North's disks fill with unapplied entries while it resynchronizes, and the intact South refuses writes.

With --control North stays down.
"""

import os
import random
import time

from storage_lab import ApiError, Lab, fill_disks, make_put, run_main

KEYS = [f"{keyspace}/hot/{index}" for keyspace in ("north", "south", "state") for index in range(60)]


def count_full_disk_refusals(lab: Lab, duration_s: int) -> int:
    """Overwrites KEYS at up to 1 MB/s for `duration_s`."""
    refusal_count = 0
    deadline = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        try:
            lab.commit_mutations([make_put(key, os.urandom(3000)) for key in random.sample(KEYS, 50)], timeout_s=0)
        except ApiError as error:
            refusal_count += "is full" in str(error)
        time.sleep(max(0, start_time + 0.15 - time.monotonic()))
    return refusal_count


def run_scenario(is_control: bool) -> int:
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 4)
    with Lab(*options, "--log-retention-mib", 4, "--write-buffer-mib", 8) as lab:
        lab.set_disk_faults({"capacity_bytes": 200 << 20})
        fill_disks(lab, 77)
        lab.urls = lab.config["sites"]["south"]
        lab.inject_fault("power-loss", "site:north")
        count_full_disk_refusals(lab, 12)
        lab.inject_fault("slow", "link", "--link-mbit", 24)
        if not is_control:
            lab.inject_fault("start", "site:north")
        refusal_count = count_full_disk_refusals(lab, 60)
        print(f"expected: no refusal; actual: {refusal_count}, percent used: {lab.get_used_percentages()}")
        return int(refusal_count > 0)


run_main(run_scenario)
