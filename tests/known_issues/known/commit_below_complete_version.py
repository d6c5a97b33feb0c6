# ruff: noqa: ANN001, ANN201, ANN202
"""N3: a new keyspace's first commit has a version below a completeVersion that the feed has already returned.

In each round a feed reads one volume, whose owner's wall clock is 10 s ahead. Just after completeVersion advances, a
keyspace is added within the feed's prefix and written. The commit must precede that owner's next heartbeat, which
carries its clock, so --slow-heartbeats (an interval of 500 ms) makes it likelier. --control has no skew. Needs `cc`.
"""

import random
import sys
import time

from known_lab import IS_CONTROL, Lab, get_node_name, make_commit, make_put, run_script, wait_until

ROUND_COUNT = 28
BASE_KEYSPACE = "a" * (ROUND_COUNT + 1)
LAB_OPTIONS = "--disks-per-node 1 --volumes 1"
if "--slow-heartbeats" in sys.argv:
    TIMING = "timing = {heartbeat_interval_ms = 500, suspicion_timeout_ms = 4000, lease_duration_ms = 4000}"
    LAB_OPTIONS += f" --extra-topology '{TIMING}'"


def run_round(lab, prefix, feed_node, commit_node):
    """Returns the first commit's version minus the completeVersion that was returned before it."""
    request = {"prefix": prefix}

    def read_page():
        page = lab.require_reply(feed_node, "ReadChanges", request)
        request["token"] = page["nextToken"]
        return page

    initial_version = read_page()["completeVersion"]
    wait_until(lambda: read_page()["completeVersion"] != initial_version, "completeVersion advances", interval_s=0)
    complete_version = int(read_page()["completeVersion"])
    lab.require_reply(commit_node, "AddKeyspace", {"name": f"{prefix}b", "homeSite": "south", "volumeCount": 1})
    commit = make_commit(make_put(f"{prefix}b/first", 1))
    version = wait_until(lambda: lab.send_request(commit_node, "Commit", commit).body.get("version"), "commit", 20, 0)
    wait_until(lambda: read_page()["changes"], "the feed delivers the change", interval_s=0.02)
    return int(version) - complete_version


def check_complete_version():
    with Lab(LAB_OPTIONS, has_clock_shim=True) as lab:
        lab.run_cli_command("keyspace", "add", BASE_KEYSPACE, "--volumes", 1, "--site", "north").check_returncode()
        lab.commit_mutations(make_put(f"{BASE_KEYSPACE}/1", 1))
        owner = get_node_name(lab.list_volumes(BASE_KEYSPACE)[0]["ownerDisk"])
        lab.set_clock_offset(owner, 0 if IS_CONTROL else 10)
        differences = []
        for length in range(1, ROUND_COUNT + 1):
            time.sleep(2 + random.random() / 4)
            differences.append(run_round(lab, BASE_KEYSPACE[:length], owner, "south-01"))
            if differences[-1] <= 0:
                break
        print(f"commitVersion minus the earlier completeVersion, by round: expected above 0, actual {differences}")
        return differences[-1] <= 0


run_script(check_complete_version)
