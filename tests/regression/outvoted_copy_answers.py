"""A copy with an altered record answers although a scrub has compared it.

--cut-off       The volume splits during the scrub, and the link is cut. The copy answers the child's scan for good.
--owner-change  The owner dies before the controllers have its verdict. The outvoted copy becomes the owner.
--rebuilt       The opposite (S5): the copy is wiped and rebuilt, and as the last one answers nothing.
--returned      Still open (WA32): the altered disk is put back after that rebuild, and answers.
"""

import ctypes
import ctypes.util
import sys
import time
from pathlib import Path

from lab_fixture import Json, Lab, generate_names, make_put, poll_until, run_script, wait_until

LAB_OPTIONS = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1 --disk-mode modelled --link-rtt-ms 20"
# It takes over when North loses one of its two nodes.
NODE = "south-01"
CONTROLLERS = ("north-c1", "north-c2", "south-c1", "south-c2", "witness")
# It is in volume 1 after the first split, and in that volume's child after the second.
PREFIX = f"north/{{{next(generate_names('tag', 2, 4))}}}/"
KEY = PREFIX + "altered"
# A scrub then takes a few seconds.
FILLER_COUNT = 160_000
# That of docs/disks.md, and time for the last heartbeat.
BOUND_S = 20 + 2


def alter_record(directory: Path) -> None:
    """Changes the value of KEY from "right" to "wrong" with valid checksums, as faulty memory would."""
    rocksdb = ctypes.CDLL(ctypes.util.find_library("rocksdb"))
    error, size = ctypes.c_char_p(), ctypes.c_size_t()

    def call_function(name: str, *arguments: object) -> ctypes.c_void_p:
        function = getattr(rocksdb, f"rocksdb_{name}")
        function.restype = ctypes.c_void_p
        result = ctypes.c_void_p(function(*arguments))
        if error.value:
            raise RuntimeError(f"rocksdb_{name}: {error.value!r}")
        return result

    database = call_function("open", call_function("options_create"), bytes(directory), ctypes.byref(error))
    # docs/formats.md has the tag of a record's row.
    key = b"c" + KEY.encode()
    row = (key, ctypes.c_size_t(len(key)))
    found = call_function(
        "get", database, call_function("readoptions_create"), *row, ctypes.byref(size), ctypes.byref(error)
    )
    value = ctypes.string_at(found, size.value)
    if not value.endswith(b"right"):
        raise RuntimeError(f"{directory} has {value!r} for {KEY}")
    cell = (value[:-5] + b"wrong", ctypes.c_size_t(len(value)))
    call_function("put", database, call_function("writeoptions_create"), *row, *cell, ctypes.byref(error))
    call_function("close", database)


def wait_for_health(lab: Lab) -> Json:
    """Returns volume 1, once no split is in progress and North owns it."""

    def is_settled() -> bool:
        status = lab.get_status()
        codes = [finding["code"] for finding in status.get("findings", [])]
        is_home = status["volumes"][0].get("ownerSite") == "north"
        return status["health"] == "HEALTH_OK" and "KEYSPACES_SPLITTING" not in codes and is_home

    wait_until(is_settled, "the cluster is healthy", 120)
    return lab.list_volumes("north")[0]


def start_with_altered_copy(lab: Lab) -> Json:
    """Alters the copy of NODE. Returns volume 1 when a scrub of it has begun."""
    lab.commit_mutations(make_put(KEY, "right"), make_put(PREFIX + "next-page", "right"))
    lab.put_records("filler", [f"north/filler-{number}" for number in range(FILLER_COUNT)])
    # The fork flushes the record.
    lab.require_command("keyspace", "split", "north", "--volumes", 2)
    wait_until(lambda: len(lab.list_volumes("north")) == 2, "the keyspace is split")
    wait_for_health(lab)
    lab.inject_fault("kill", f"node:{NODE}")
    alter_record(next(lab.get_disk_directory(f"{NODE}-d01").glob("cells/1-*")))
    lab.inject_fault("start", f"node:{NODE}")
    time.sleep(3)
    volume = wait_for_health(lab)
    lab.require_command("settings", "set", "storage.scrub_interval_s=1")
    wait_until(lambda: lab.find_log_lines("comparing the copies of volume 1"), "the scrub has begun", 60, 0.05)
    return volume


def check_cut_off() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        start_with_altered_copy(lab)
        lab.require_command("settings", "set", "storage.scrub_interval_s=604800")
        lab.require_command("keyspace", "split", "north", "--volumes", 4)
        # If the scrub was faster, its recorded result prevents the split.
        wait_until(lambda: len(lab.list_volumes("north")) == 4 or "MISMATCH" in lab.describe_health(), "the split")
        request = {"prefix": PREFIX, "limit": 1}
        token = lab.require_reply(NODE, "Scan", request | {"partitionCount": 1})["partitionTokens"][0]
        # South would get the next map from the witness.
        for name in CONTROLLERS:
            lab.inject_fault("kill", f"controller:{name}")
        lab.inject_fault("cut", "link")
        cut_time = time.monotonic()
        # The other copy in South is right.
        lab.inject_fault("kill", "node:south-02")
        wrong_times = []
        while (elapsed_s := time.monotonic() - cut_time) < BOUND_S + 6:
            if "wrong" in str(lab.send_request(NODE, "Scan", request | {"pageToken": token}, timeout_ms=1000).body):
                wrong_times.append(round(elapsed_s))
            time.sleep(1)
        print(f"seconds after the cut at which {NODE} answered with the altered record: {wrong_times}")
        return any(seconds > BOUND_S for seconds in wrong_times)


def check_owner_change() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        volume = start_with_altered_copy(lab)
        for name in CONTROLLERS:
            lab.inject_fault("kill", f"controller:{name}")
        poll_until(lambda: lab.find_log_lines("the copies of volume 1 differ"), 30)
        time.sleep(2)
        lab.inject_fault("kill", f"node:{volume['ownerDisk'][:-4]}")
        for name in CONTROLLERS:
            lab.inject_fault("start", f"controller:{name}")
        record = lab.require_reply("south-01", "Get", {"keys": [KEY]}, timeout_ms=500, retry_s=90)["records"][0]
        print(f"the first read after the owner's death returned {record['value']}")
        wait_until(lambda: "REPLICA_MISMATCH" in lab.describe_health("south-01"), "the map has the verdict")
        return bool(record["value"]["text"] != "right")


def restart_with_faults(lab: Lab, *actions: str) -> None:
    """Applies `actions` to the disk of NODE while it is stopped, and waits until its copy is in sync again."""

    def is_in_sync() -> bool:
        replicas = lab.list_volumes("north", "south-02")[0]["replicas"]
        return any(row["disk"] == f"{NODE}-d01" and row["state"] == "REPLICA_STATE_IN_SYNC" for row in replicas)

    lab.inject_fault("kill", f"node:{NODE}")
    wait_until(lambda: not is_in_sync(), "the copy is evicted")
    for action in actions:
        lab.inject_fault(action, f"disk:{NODE}-d01")
    lab.inject_fault("start", f"node:{NODE}")
    wait_until(is_in_sync, "the copy is in sync", 120, 0.05)


def check_returned() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        start_with_altered_copy(lab)
        wait_until(lambda: "REPLICA_MISMATCH" in lab.describe_health(), "the map has the verdict")
        lab.require_command("settings", "set", "storage.scrub_interval_s=604800")
        restart_with_faults(lab, "snapshot", "wipe")
        wait_until(lambda: "REPLICA_MISMATCH" not in lab.describe_health(), "the verdict has ended")
        time.sleep(3)
        restart_with_faults(lab, "rollback")
        time.sleep(8)
        lab.inject_fault("kill", "site:north")
        record = lab.require_reply(NODE, "Get", {"keys": [KEY]}, timeout_ms=500, retry_s=30)["records"][0]
        print(f"after North's loss, a read returned {record['value']}")
        return bool(record["value"]["text"] != "right")


def check_rebuilt() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        start_with_altered_copy(lab)
        wait_until(lambda: "REPLICA_MISMATCH" in lab.describe_health(), "the map has the verdict")
        lab.inject_fault("kill", "site:north")
        lab.commit_mutations(make_put(PREFIX + "outage", "right"), node="south-02", retry_s=60)
        restart_with_faults(lab, "wipe")
        lab.inject_fault("fail", "disk:south-02-d01")
        poll_until(lambda: lab.send_request(NODE, "Get", {"keys": [KEY]}).code == "ok", 40)
        reply = lab.send_request(NODE, "Get", {"keys": [KEY]})
        print(f"the last copy answers: {reply}")
        return reply.code != "ok" or reply.body["records"][0]["value"]["text"] != "right"


CHECKS = {
    "--cut-off": check_cut_off,
    "--owner-change": check_owner_change,
    "--rebuilt": check_rebuilt,
    "--returned": check_returned,
}
run_script(CHECKS[sys.argv[1]])
