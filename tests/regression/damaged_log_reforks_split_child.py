"""One inverted bit in a log segment makes a disk fork a split's child again, from the parent's present cells.

The new copy lacks the child's records and counts as healthy. The control restarts the node with its log intact.
"""

import time
from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, make_put, run_script, wait_until

# Every disk holds every volume, and two volumes on two nodes need no owner move after a split.
LAB_OPTIONS = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 2 --disk-mode modelled"
# The purge of values of 8 KiB or more flushes the parent's cells within seconds.
VALUE = "v" * 9000
FIRST_FRAME_OFFSET = 8192
SALT_OFFSET = 24
NODE = "north-02"
DISK = "north-02-d01"


def is_healthy(lab: Lab) -> bool:
    return lab.get_status()["health"] == "HEALTH_OK"


def wait_for_health(lab: Lab) -> None:
    time.sleep(3)
    wait_until(lambda: is_healthy(lab), "status is HEALTH_OK", 100)


def find_active_segment(lab: Lab, disk: str) -> Path:
    """Returns the last segment that has a frame. A later one is a spare."""
    segments = sorted((lab.get_disk_directory(disk) / "log").glob("*.segment"))
    return [path for path in segments if path.read_bytes()[FIRST_FRAME_OFFSET:].startswith(b"TWFR")][-1]


def load_records(lab: Lab, disk: str) -> list[str]:
    """Writes records until `disk` has begun its third segment, which has room for the rest of the script."""
    keys: list[str] = []
    while int(find_active_segment(lab, disk).stem) < 3:
        keys.append(f"north/record-{len(keys):03d}")
        lab.commit_mutations(make_put(keys[-1], VALUE))
    time.sleep(2)
    return keys


def has_flushed_parents(lab: Lab, disk: str, parent_ids: list[int]) -> bool:
    """A fork flushes the parent, which creates its CURRENT, and then creates the child's. A later state is of a later
    flush. The parents may split seconds apart, so each is compared with its own child.
    """

    def list_times(volume_ids: set[int], name: str) -> list[float]:
        paths = lab.get_disk_directory(disk).glob(f"cells/*/{name}")
        return [path.stat().st_mtime for path in paths if int(path.parent.name.partition("-")[0]) in volume_ids]

    fork_times = list_times({volume["id"] for volume in lab.list_volumes("north")} - set(parent_ids), "CURRENT")
    return all(
        any(
            first_flush_time <= fork_time < last_flush_time
            for first_flush_time in list_times({parent_id}, "CURRENT")
            for last_flush_time in list_times({parent_id}, "state")
            for fork_time in fork_times
        )
        for parent_id in parent_ids
    )


def split_keyspace(lab: Lab, disk: str, parent_ids: list[int]) -> None:
    lab.require_command("keyspace", "split", "north", "--volumes", 4)
    wait_until(lambda: len(lab.list_volumes("north")) == 4 and is_healthy(lab), "the split has finished")
    wait_until(lambda: has_flushed_parents(lab, disk, parent_ids), "the parents are flushed after the split", 80)
    for number in range(40):
        lab.commit_mutations(make_put(f"north/later-{number}", number))
        time.sleep(0.05)


def list_keys_missing_in_get(lab: Lab, node: str, keys: list[str]) -> list[str]:
    records = lab.require_reply(node, "Get", {"keys": keys}, retry_s=60)["records"]
    return [record["key"] for record in records if record.get("value", {}).get("text") != VALUE]


def list_keys_missing_in_scan(lab: Lab, node: str, keys: list[str]) -> list[str]:
    """A partitioned scan reads a copy in the site of `node`, other than the owner where possible."""
    request = {"prefix": "north/record-"}
    token = lab.require_reply(node, "Scan", request | {"partitionCount": 1}, "batch")["partitionTokens"][0]
    found: set[str] = set()
    while token:
        page = lab.require_reply(node, "Scan", request | {"pageToken": token}, "batch")
        found.update(record["key"] for record in page.get("records", []))
        token = page.get("nextPageToken")
    return [key for key in keys if key not in found]


def list_generations(lab: Lab) -> dict[int, int]:
    """Returns the highest generation of each volume on DISK. A fork draws it at random, and a snapshot adds 1."""
    names = (path.parent.name.split("-") for path in lab.get_disk_directory(DISK).glob("cells/*/state"))
    return dict(sorted((int(name[0]), int(name[1])) for name in names))


def check() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        keys = load_records(lab, DISK)
        segment = find_active_segment(lab, DISK)
        parent_ids = [volume["id"] for volume in lab.list_volumes("north")]
        split_keyspace(lab, DISK, parent_ids)
        lab.inject_fault("kill", f"node:{NODE}")
        time.sleep(3)
        if find_active_segment(lab, DISK) != segment:
            raise RuntimeError(f"{DISK} began a segment after {segment.name}")
        generations = list_generations(lab)
        if not IS_CONTROL:
            with segment.open("r+b") as file:
                file.seek(SALT_OFFSET)
                byte = file.read(1)[0]
                file.seek(SALT_OFFSET)
                file.write(bytes([byte ^ 1]))
            print(f"inverted one bit in the header of {segment.name} of {DISK}")
        lab.inject_fault("start", f"node:{NODE}")
        wait_for_health(lab)
        # Ownership returns to the node.
        time.sleep(6)
        missing_in_get = list_keys_missing_in_get(lab, "north-01", keys)
        missing_in_scan = list_keys_missing_in_scan(lab, "north-01", keys)
        print(lab.describe_health())
        print(f"Get lacks {len(missing_in_get)} of {len(keys)} acknowledged records: {missing_in_get[:3]}")
        print(f"Scan lacks {len(missing_in_scan)} of {len(keys)} acknowledged records: {missing_in_scan[:3]}")
        # A wrong fork answers wrongly only if the child's epochs happen to match the parent's.
        forked = [id_ for id_, number in list_generations(lab).items() if abs(number - generations.get(id_, 0)) > 100]
        print(f"volumes that were forked again: {forked}")
        return bool(missing_in_get or missing_in_scan or forked)


run_script(check)
