# ruff: noqa: ANN001, ANN201
"""When disk groups fail in North, counters must keep working on the intact South (B8, B11).

Every disk is 60% full, and two of North's four groups fail.
With --control, the disks are 35% full, so the rebuilt copies fit.
"""

import collections
import random
import time
import uuid

from storage_lab import ApiError, Lab, fill_disks, make_put, run_main

CAPACITY_MIB = 120
FAILOVER_LIMIT_S = 30
MEASUREMENT_S = 25


def measure_commits(lab, duration_s):
    """Sends commits of six small records in the keyspace `south` to South's nodes."""
    outcomes = collections.Counter()
    last_error = None
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        mutations = [make_put(f"south/licence/{index}", bytes(100)) for index in random.sample(range(1000), 6)]
        request = {"transactionId": uuid.uuid4().hex, "mutations": mutations}
        try:
            lab.send_request(random.choice(lab.config["sites"]["south"]), "RecordService/Commit", request)
            outcomes["committed"] += 1
        except ApiError as error:
            outcomes[error.code] += 1
            last_error = error
        time.sleep(0.02)
    return outcomes, last_error


def run_scenario(is_control):
    groups = ["north-g1", "north-g2"]
    options = ("--nodes-per-site", 4, "--disks-per-node", 1, "--disk-groups", 4, "--volumes", 12)
    with Lab(*options, "--log-retention-mib", CAPACITY_MIB // 10) as lab:
        lab.set_disk_faults({"capacity_bytes": CAPACITY_MIB << 20})
        time.sleep(1)
        fill_disks(lab, 35 if is_control else 60)
        time.sleep(3)
        lab.wait_until_healthy()
        print(f"before: HEALTH_OK, findings {lab.list_findings()}, used percent {lab.get_used_percentages()}")
        for group in groups:
            lab.inject_fault("fail", f"group:{group}")
        measure_commits(lab, FAILOVER_LIMIT_S)
        outcomes, last_error = measure_commits(lab, MEASUREMENT_S)
        print(f"after {groups} failed: used percent {lab.get_used_percentages()}")
        print(f"expected: from {FAILOVER_LIMIT_S} s after the failure, at least 99% of South's commits succeed")
        print(f"actual:   {dict(outcomes)}; last error: {last_error}")
        return 0 if outcomes["committed"] >= 0.99 * outcomes.total() else 1


run_main(run_scenario)
