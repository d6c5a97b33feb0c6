"""S7: North's disks fill with unapplied entries while it resynchronizes, and the intact South refuses writes.

With --control North stays down.
"""

import os
import random
import time

from lab_fixture import IS_CONTROL, ApiError, Lab, make_put, run_script

KEYS = [f"{keyspace}/hot/{index}" for keyspace in ("north", "south", "state") for index in range(60)]


def fill_disks(lab: Lab, target_percent: int) -> None:
    record_count = 0
    while (used_percent := max(lab.get_used_percentages().values())) < target_percent:
        keys = [f"{random.choice(['north', 'south', 'state'])}/photo/{record_count + index}" for index in range(40)]
        lab.commit_mutations(*[make_put(key, os.urandom(20_000)) for key in keys])
        record_count += len(keys)
        if used_percent > target_percent - 15:
            time.sleep(0.2)


def count_full_disk_refusals(lab: Lab, duration_s: int) -> int:
    """Overwrites KEYS at up to 1 MB/s for `duration_s`."""
    refusal_count = 0
    deadline = time.monotonic() + duration_s
    while (start_time := time.monotonic()) < deadline:
        try:
            lab.commit_mutations(*[make_put(key, os.urandom(3000)) for key in random.sample(KEYS, 50)], retry_s=0)
        except ApiError as error:
            refusal_count += "is full" in str(error)
        time.sleep(max(0, start_time + 0.15 - time.monotonic()))
    return refusal_count


def run_scenario() -> bool:
    options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4"
    with Lab(f"{options} --log-retention-mib 4 --write-buffer-mib 8", spreads_requests=True, retry_s=60) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=200 << 20)
        fill_disks(lab, 77)
        lab.default_nodes = [node for node in lab.nodes if node.startswith("south")]
        lab.inject_fault("power-loss", "site:north")
        count_full_disk_refusals(lab, 12)
        lab.inject_fault("slow", "link", "--link-mbit", 24)
        if not IS_CONTROL:
            lab.inject_fault("start", "site:north")
        refusal_count = count_full_disk_refusals(lab, 60)
        print(f"expected: no refusal; actual: {refusal_count}, percent used: {lab.get_used_percentages()}")
        return refusal_count > 0


run_script(run_scenario)
