# ruff: noqa: ANN001, ANN201
"""Makes one volume of the keyspace north unavailable, while all other volumes and all commit logs serve."""

import os
import signal
import time

from lab_fixture import IS_CONTROL, Lab, get_disk_names, wait_until

VOLUME_COUNT = 4
LAB_OPTIONS = f"--nodes-per-site 4 --disks-per-node 2 --copies-per-site 1 --volumes {VOLUME_COUNT}"


def fail_disks_together(lab: Lab, disk_names: list[str]) -> None:
    """Pauses the controllers until each disk has had an I/O error.

    They would otherwise react to the first error, and copy the volume from the memory of the other disk's node.
    """
    names = [path.parent.name for path in lab.directory.glob("*/config.toml")]
    controller_ids = [lab.get_process_id(name) for name in names if name not in lab.nodes]
    messages = [f"{lab.get_disk_directory(name)} failed" for name in disk_names]
    try:
        for process_id in controller_ids:
            os.kill(process_id, signal.SIGSTOP)
        lab.set_disk_faults(disk_names, is_failed=True)
        wait_until(lambda: all(map(lab.find_log_lines, messages)), f"{disk_names} have failed", interval_s=0.05)
    finally:
        for process_id in controller_ids:
            os.kill(process_id, signal.SIGCONT)


def fail_one_volume(lab):
    """Fails both disks of a volume, or one of them in the control. Returns the volume's index in its keyspace."""
    disk_sets = [get_disk_names(volume) for volume in lab.get_status()["volumes"]]
    volume_index = next(index for index in range(VOLUME_COUNT) if disk_sets.count(disk_sets[index]) == 1)
    fail_disks_together(lab, sorted(disk_sets[volume_index])[: 1 if IS_CONTROL else 2])
    time.sleep(8)
    status = lab.get_status()
    volumes = status["volumes"] + status["commitLogs"]
    stopped_ids = [volume["id"] for volume in volumes if volume["service"] != "SERVICE_STATE_SERVED"]
    if stopped_ids != ([] if IS_CONTROL else [volume_index + 1]):
        raise RuntimeError(f"unexpected stopped volumes {stopped_ids}")
    print(f"stopped volumes: {stopped_ids}")
    return volume_index
