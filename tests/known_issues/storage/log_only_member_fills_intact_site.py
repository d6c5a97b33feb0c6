# ruff: noqa: ANN001, ANN201
"""B11, B2: one failed North disk makes the intact South fill up and refuse writes, although the data does not grow.

With one copy per site, every disk is 76% full. One North disk fails, and counters overwrite the same 180 records.
With --control no disk fails. With --two-copies there are two copies per site, and North is lost before a South disk.
"""

import collections
import os
import random
import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from storage_lab import ApiError, Lab, fill_disks, make_put, run_main

CAPACITY_MIB = 160
WRITER_COUNT = 8
HAS_TWO_COPIES = "--two-copies" in sys.argv


def overwrite_records(lab, duration_s):
    outcomes = collections.Counter()
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        keyspace = random.choice(["north", "south", "state"])
        mutations = [make_put(f"{keyspace}/hot/{index}", os.urandom(1500)) for index in random.sample(range(60), 6)]
        request = {"transactionId": uuid.uuid4().hex, "mutations": mutations}
        try:
            reply = lab.send_request(random.choice(lab.config["sites"]["south"]), "RecordService/Commit", request)
            outcomes[reply["durability"]] += 1
        except ApiError as error:
            outcomes["disk is full" if "is full; delete" in str(error) else error.code] += 1
        time.sleep(0.02)
    return outcomes


def run_scenario(is_control):
    options = ("--nodes-per-site", 3, "--disks-per-node", 1, "--disk-groups", 3, "--volumes", 6)
    options += ("--copies-per-site", 2 if HAS_TWO_COPIES else 1, "--log-retention-mib", 8, "--write-buffer-mib", 4)
    with Lab(*options) as lab, ThreadPoolExecutor(WRITER_COUNT) as executor:
        lab.set_disk_faults({"capacity_bytes": CAPACITY_MIB << 20})
        time.sleep(1)
        fill_disks(lab, 76)
        time.sleep(3)
        lab.wait_until_healthy()
        print(f"before: HEALTH_OK, used percent {lab.get_used_percentages()}")
        if HAS_TWO_COPIES:
            lab.inject_fault("power-loss", "site:north")
            time.sleep(3)
        if not is_control:
            lab.inject_fault("fail", "disk:south-01-d01" if HAS_TWO_COPIES else "disk:north-01-d01")
        for _ in range(9):
            results = executor.map(overwrite_records, [lab] * WRITER_COUNT, [5] * WRITER_COUNT)
            outcomes = sum(results, collections.Counter())
            print(f"{dict(outcomes)}; used percent {lab.get_used_percentages()}")
            if outcomes["disk is full"] > 0.5 * outcomes.total():
                print("expected: overwrites go on; actual: most are refused")
                return 1
        return 0


run_main(run_scenario)
