"""G2: a resend reports a weaker durability if nodes of both sites fail just after the commit.

All nodes are killed after an acknowledgement, and only South's restart. --control waits 2 s before the kill.
"""

import os
import signal
import time

from known_lab import IS_CONTROL, Lab, make_commit, make_put, run_script, wait_until

TWO_SITES = "DURABILITY_TWO_SITES"
ROUND_COUNT = 3


def has_resend_changed(lab: Lab) -> bool:
    lab.inject_fault("start", "all")
    wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "HEALTH_OK")
    process_ids = [lab.get_process_id(node) for node in lab.nodes]
    request = make_commit(make_put("north/license", 1))
    expected = lab.require_reply("north-01", "Commit", request)["durability"]
    if expected != TWO_SITES:
        raise RuntimeError(f"the first reply has the durability {expected}")
    if IS_CONTROL:
        time.sleep(2)
    for process_id in process_ids:
        os.kill(process_id, signal.SIGKILL)
    time.sleep(1)
    lab.inject_fault("start", "site:south")
    actual = lab.require_reply("south-01", "Commit", request)["durability"]
    print(f"durability of the resend: expected {expected}, actual {actual}")
    return actual != expected


def check_durability() -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 1 --disk-mode modelled") as lab:
        return any(has_resend_changed(lab) for _ in range(ROUND_COUNT))


run_script(check_durability)
