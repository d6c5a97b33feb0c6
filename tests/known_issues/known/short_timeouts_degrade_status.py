# ruff: noqa: ANN001, ANN201
"""M3, M7: one client with a timeout of 5 ms makes a cluster that serves all other counters report COUNTERS_REFUSED.

The link's round trip is 10 ms. --control gives that client the default timeout.
"""

import collections
import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, make_commit, make_put, run_script

DURATION_S = 8


def send_commits(lab, key, timeout_ms):
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        counts[lab.send_request("north-01", "Commit", make_commit(make_put(key, 1)), timeout_ms=timeout_ms).code] += 1
        time.sleep(0.02)
    return dict(counts)


def check_status():
    with (
        Lab("--nodes-per-site 2 --disk-groups 2 --volumes 2 --link-rtt-ms 10") as lab,
        ThreadPoolExecutor(2) as executor,
    ):
        normal_client = executor.submit(send_commits, lab, "north/normal", 3000)
        short_timeout_client = executor.submit(send_commits, lab, "north/short", 3000 if IS_CONTROL else 5)
        time.sleep(DURATION_S - 1)
        health = lab.describe_health()
        print(f"normal client {normal_client.result()}, second client {short_timeout_client.result()}")
        print(f"status: expected no COUNTERS_REFUSED, actual {health}")
        return "COUNTERS_REFUSED" in health


run_script(check_status)
