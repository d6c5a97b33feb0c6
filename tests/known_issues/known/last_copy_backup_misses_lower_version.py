"""A14: a write commits with a version below that of a snapshot of the last copy, which lacks it.

A large put is synced in South and still crosses a slow link, while a later small put is acknowledged. Then all nodes
outside one disk group of North are killed, and a partitioned scan, as a backup uses, reads that group. It fails, and
the other nodes return and commit the large put. With --control the group does not fail.
"""

import os
import signal
import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import (
    IS_CONTROL,
    Lab,
    generate_names,
    get_disk_names,
    get_node_name,
    make_commit,
    make_put,
    make_random_text,
    run_script,
)

LARGE_KEY = "south/large"
LAST_GROUP = "north-g1"
VOLUME_COUNT = 8


def select_independent_paths(lab: Lab, survivors: list[str]) -> tuple[str, str, int]:
    """Returns a node of South, and a survivor and a volume index whose commit log and volume have no copy on it."""
    logs = lab.get_status()["commitLogs"]
    volumes = lab.list_volumes("north")
    return next(
        (node, log["homeNode"], index)
        for node in lab.nodes
        if node.startswith("south")
        for log in logs
        if log["homeNode"] in survivors and f"{node}-d01" not in get_disk_names(log)
        for index, volume in enumerate(volumes)
        if get_node_name(volume["ownerDisk"]) in survivors and f"{node}-d01" not in get_disk_names(volume)
    )


def interrupt_large_put(lab: Lab, survivors: list[str]) -> None:
    south_node, north_node, volume_index = select_independent_paths(lab, survivors)
    tag = next(generate_names("small", volume_index, VOLUME_COUNT))
    request = make_commit(make_put(LARGE_KEY, make_random_text(3 << 20)))
    with ThreadPoolExecutor(1) as executor:
        large_put = executor.submit(lab.send_request, south_node, "Commit", request, timeout_ms=10000)
        time.sleep(1.2)
        lab.commit_mutations(make_put(f"north/{{{tag}}}", 1), transaction_id=tag, node=north_node)
        time.sleep(0.7)
        for node in set(lab.nodes) - set(survivors):
            os.kill(lab.get_process_id(node), signal.SIGKILL)
        print(f"large put: {large_put.result()}")


def read_snapshot(lab: Lab, node: str) -> tuple[int, list[str]]:
    """Returns its version and its keys."""
    snapshot = lab.require_reply(node, "Scan", {"partitionCount": 1})
    (token,) = snapshot["partitionTokens"]
    keys = []
    while token:
        page = lab.require_reply(node, "Scan", {"pageToken": token})
        keys += [record["key"] for record in page.get("records", [])]
        token = page.get("nextPageToken")
    return int(snapshot["snapshotVersion"]), keys


def check_snapshot() -> bool:
    options = f"--disks-per-node 1 --disk-groups 2 --volumes {VOLUME_COUNT} --disk-mode modelled"
    with Lab(f"{options} --link-mbit 5 --link-buffer-ms 20") as lab:
        survivors = [
            get_node_name(disk["name"]) for disk in lab.get_status()["disks"] if disk["diskGroup"] == LAST_GROUP
        ]
        interrupt_large_put(lab, survivors)
        time.sleep(4)
        snapshot_version, keys = read_snapshot(lab, survivors[0])
        print(f"snapshot {snapshot_version} has the keys {keys}")
        if not IS_CONTROL:
            lab.inject_fault("fail", f"group:{LAST_GROUP}")
            time.sleep(2)
        lab.inject_fault("start", "all")
        (record,) = lab.require_reply("south-01", "Get", {"keys": [LARGE_KEY]}, timeout_ms=30000)["records"]
        version = int(record.get("version", 0))
        print(f"version of {LARGE_KEY}: expected 0 or above the snapshot's, actual {version}")
        return LARGE_KEY not in keys and 0 < version <= snapshot_version


run_script(check_snapshot)
