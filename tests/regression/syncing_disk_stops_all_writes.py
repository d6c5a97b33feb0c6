"""S7: North's disks fill with unapplied entries while it resynchronizes, and the intact South refuses writes.

Half of the records change during the outage, so a catch-up by differences is slow too.
"""

import os
import random
import time

from lab_fixture import ApiError, Lab, make_put, run_script, wait_until

KEYS = [f"{keyspace}/hot/{index}" for keyspace in ("north", "south", "state") for index in range(60)]


def fill_disks(lab: Lab, target_percent: int) -> list[list[str]]:
    """Returns the keys of each commit."""
    record_count = 0
    batches = []
    while (used_percent := max(lab.get_used_percentages().values())) < target_percent:
        keys = [f"{random.choice(['north', 'south', 'state'])}/photo/{record_count + index}" for index in range(40)]
        lab.commit_mutations(*[make_put(key, os.urandom(20_000)) for key in keys])
        record_count += len(keys)
        batches.append(keys)
        if used_percent > target_percent - 15:
            time.sleep(0.2)
    return batches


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


def list_finding_codes(lab: Lab) -> set[str]:
    return {finding["code"] for finding in lab.get_status().get("findings", [])}


def run_scenario() -> bool:
    options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4"
    with Lab(f"{options} --log-retention-mib 4 --write-buffer-mib 8", spreads_requests=True, retry_s=60) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=200 << 20)
        batches = fill_disks(lab, 77)
        lab.default_nodes = [node for node in lab.nodes if node.startswith("south")]
        lab.inject_fault("power-loss", "site:north")
        # Only North's disks are the subject, and the burst of overwrites would fill South's (S8).
        lab.set_disk_faults([disk for disk in lab.list_disks() if disk.startswith("south")], capacity_bytes=400 << 20)
        for keys in batches[::2]:
            lab.commit_mutations(*[make_put(key, os.urandom(20_000)) for key in keys])
        lab.inject_fault("slow", "link", "--link-mbit", 24)
        lab.inject_fault("start", "site:north")
        refusal_count = 0
        codes: set[str] = set()
        for _ in range(20):
            refusal_count += count_full_disk_refusals(lab, 3)
            codes |= list_finding_codes(lab)
        print(f"expected: no refusal and no copy without room; actual: {refusal_count}, findings: {sorted(codes)}")
        if refusal_count > 0 or "COPIES_LACK_ROOM" in codes:
            return True
        lab.inject_fault("slow", "link", "--link-mbit", 1000)
        wait_until(lambda: "VOLUMES_DEGRADED" not in list_finding_codes(lab), "North has caught up")
        return False


run_script(run_scenario)
