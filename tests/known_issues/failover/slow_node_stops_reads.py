# ruff: noqa: ANN001, ANN201, ANN202
"""B8, F8: with suspicion_timeout_ms above lease_duration_ms, one delayed node stops the reads of all its volumes.

With --control the timing is the default, and the node has the same delay.
"""

import sys
import time
from concurrent.futures import ThreadPoolExecutor

from temporary_lab import run_in_lab

KEYS = [f"{keyspace}/record/{index}" for keyspace in ("north", "south", "state") for index in range(4)]


def run_scenario(lab):
    for key in KEYS:
        lab.run_cli_command("put", key, "value").check_returncode()
    lab.run_lab_command("fault", "delay", "node:north-01", "--latency-ms", "450")
    time.sleep(3)
    deadline = time.monotonic() + 35

    def retry_read(key):
        while time.monotonic() < deadline:
            if lab.run_cli_command("get", key).returncode == 0:
                return True
        return False

    with ThreadPoolExecutor(len(KEYS)) as executor:
        unreadable_count = list(executor.map(retry_read, KEYS)).count(False)
    print("expected: every key is readable within 30 s")
    print(
        f"actual:   {unreadable_count} of {len(KEYS)} keys were unreadable for 35 s; "
        f"{lab.get_status()['counters']['message']}"
    )
    return int(unreadable_count > 0)


run_in_lab(
    run_scenario, *([] if "--control" in sys.argv else ["--extra-topology", "timing.suspicion_timeout_ms = 1000"])
)
