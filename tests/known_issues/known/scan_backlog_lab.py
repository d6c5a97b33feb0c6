"""A lab with modelled hard disks, in which scans of HISTORY_PREFIX miss the cache."""

import base64
import os
import random
import time

from known_lab import Lab, make_put

BACKLOG_LAB_OPTIONS = (
    "--nodes-per-site 4 --disk-groups 2 --disks-per-node 1 --link-rtt-ms 4 --volumes 2 --disk-mode modelled-hdd "
    "--cache-mib 1 --write-buffer-mib 4 "
    "--extra-topology 'timing.suspicion_timeout_ms = 2500\ntiming.lease_duration_ms = 2500'"
)
HISTORY_PREFIX = "north/{a}/history/"


def load_history(lab: Lab) -> None:
    for start in range(0, 8000, 200):
        keys = [f"{HISTORY_PREFIX}{index:05}" for index in range(start, start + 200)]
        lab.commit_mutations(*(make_put(key, base64.b64encode(os.urandom(3000)).decode()) for key in keys))
    time.sleep(5)


def make_history_scan() -> dict:
    start_key = f"{HISTORY_PREFIX}{random.randrange(7900):05}"
    return {"prefix": HISTORY_PREFIX, "startKey": start_key, "limit": 20, "singlePage": True}
