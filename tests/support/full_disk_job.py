"""A faulty job that fills the small disks of a lab. With --control it stops earlier."""

import os
import time

from lab_fixture import IS_CONTROL, Lab, make_commit, make_put

CAPACITY_BYTES = 300 << 20
LAB_OPTIONS = (
    "--disk-mode modelled --nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4 "
    f"--log-retention-mib {CAPACITY_BYTES // 10 >> 20}"
)


def run_faulty_job(lab: Lab) -> list[str]:
    """Returns the acknowledged keys."""
    keys: list[str] = []
    value = os.urandom(1 << 20)
    deadline = time.monotonic() + 150
    while len(keys) < 100 if IS_CONTROL else "DISKS_FULL" not in lab.describe_health():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the disks are not full: {lab.get_used_percentages()}")
        key = f"{('north', 'south', 'state')[len(keys) % 3]}/junk{len(keys)}"
        if lab.send_request(None, "Commit", make_commit(make_put(key, value))).code == "ok":
            keys.append(key)
        else:
            value = value[: max(len(value) // 2, 100_000)]
            time.sleep(0.3)
    return keys
