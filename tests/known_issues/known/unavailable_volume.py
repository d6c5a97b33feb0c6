# ruff: noqa: ANN001, ANN201
"""Makes one volume of the keyspace north unavailable, while all other volumes and all commit logs serve."""

import time

from known_lab import IS_CONTROL, generate_names, get_disk_names, make_commit, make_put

VOLUME_COUNT = 4
LAB_OPTIONS = f"--nodes-per-site 4 --disks-per-node 2 --copies-per-site 1 --volumes {VOLUME_COUNT}"


def fail_one_volume(lab):
    """Fails both disks of a volume, or one of them in the control. Returns the volume's index in its keyspace."""
    disk_sets = [get_disk_names(volume) for volume in lab.get_status()["volumes"]]
    volume_index = next(index for index in range(VOLUME_COUNT) if disk_sets.count(disk_sets[index]) == 1)
    lab.set_disk_faults(sorted(disk_sets[volume_index])[: 1 if IS_CONTROL else 2], is_failed=True)
    time.sleep(0.01)
    # A write makes the disks report their errors together. An empty volume is otherwise rebuilt in between.
    key = next(generate_names("north/probe/", volume_index, VOLUME_COUNT))
    lab.send_request("north-01", "Commit", make_commit(make_put(key, 1), transaction_id=key))
    time.sleep(8)
    status = lab.get_status()
    volumes = status["volumes"] + status["commitLogs"]
    stopped_ids = [volume["id"] for volume in volumes if volume["service"] != "SERVICE_STATE_SERVED"]
    if stopped_ids != ([] if IS_CONTROL else [volume_index + 1]):
        raise RuntimeError(f"unexpected stopped volumes {stopped_ids}")
    print(f"stopped volumes: {stopped_ids}")
    return volume_index
