# ruff: noqa: ANN001, ANN201
"""B8, F2: after one node crashes, every volume must serve again within 30 s.

One Commit within the API's limits (10,000 returnValue adds, 10 MB, 8 keyspaces) is acknowledged, and then the node
that stores its outcomes is killed. With --control the adds do not set returnValue.
"""

import os
import signal
import time

from lab_support import IS_CONTROL, Lab, compute_xxh64, run_script

KEYSPACE_COUNT = 8
CRASHED_NODE = "north-01"
COORDINATOR = "south-01"


def make_volume_keys(owners):
    """Returns one key of each volume."""
    keys = {}
    for keyspace, volume_owners in owners.items():
        for tag in map(str, range(200)):
            keys.setdefault((keyspace, compute_xxh64(tag) % len(volume_owners)), f"{keyspace}/{{{tag}}}")
    return list(keys.values())


def find_unreadable_keys(lab, keys):
    return [key for key in keys if lab.send_request(COORDINATOR, "Get", {"keys": [key]}, timeout_ms=300).code != "ok"]


def wait_for_reads(lab, keys, timeout_s):
    """Returns the keys that are still unreadable after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while keys and time.monotonic() < deadline:
        keys = find_unreadable_keys(lab, keys)
    return keys


def add_keyspaces(lab):
    """Returns KEYSPACE_COUNT keyspaces whose one volume is owned by CRASHED_NODE, with the same successor."""
    by_successor = {}
    for index in range(120):
        name = f"office{index}"
        lab.run_cli_command("keyspace", "add", name, "--site", "north", "--volumes", 1).check_returncode()
        lab.require_reply(COORDINATOR, "Get", {"keys": [f"{name}/key"]})
        volume = next(volume for volume in lab.get_status(COORDINATOR)["volumes"] if volume["keyspace"] == name)
        if volume["ownerDisk"].startswith(CRASHED_NODE):
            north_disks = frozenset(replica["disk"] for replica in volume["replicas"] if replica["site"] == "north")
            by_successor.setdefault(north_disks, []).append(name)
            if len(by_successor[north_disks]) == KEYSPACE_COUNT:
                return by_successor[north_disks]
    raise RuntimeError(f"no {KEYSPACE_COUNT} keyspaces share an owner and a successor: {by_successor}")


def check_takeover():
    with Lab("--nodes-per-site", 3, "--disk-groups", 3, "--disks-per-node", 1, "--volumes", 12) as lab:
        keyspaces = add_keyspaces(lab)
        keys = make_volume_keys(lab.get_owners(COORDINATOR))
        process_id = int((lab.directory / CRASHED_NODE / "pid").read_text().split()[0])
        add = {"delta": "1", "returnValue": not IS_CONTROL}
        mutations = [
            {"key": f"{keyspaces[index % KEYSPACE_COUNT]}/{index}/".ljust(1000, "x"), "add": add}
            for index in range(10000)
        ]
        request = {"transactionId": "bulk-1", "mutations": mutations}
        outcome = lab.require_reply(COORDINATOR, "Commit", request, timeout_ms=20000)["outcome"]
        os.kill(process_id, signal.SIGKILL)
        print(f"Commit: {outcome}; {CRASHED_NODE} killed")

        blocked_keys = wait_for_reads(lab, keys, 35)
        print(f"volumes that do not serve 35 s later: expected none; actual {len(blocked_keys)}: {blocked_keys}")
        if not blocked_keys:
            return False
        print("status:", lab.describe_health(COORDINATOR))
        lab.inject_fault("start", f"node:{CRASHED_NODE}")
        blocked_keys = wait_for_reads(lab, blocked_keys, 30)
        print(f"30 s after the node has returned: expected none; actual {len(blocked_keys)}")
        print("status:", lab.describe_health(COORDINATOR))
        print(*lab.find_log_lines("dropped a message")[-2:], sep="\n")
        return True


run_script(check_takeover)
