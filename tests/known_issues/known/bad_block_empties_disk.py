# ruff: noqa: ANN001, ANN201
"""O18: one damaged byte in one volume's value file empties every volume of a disk that is 60% full.

The other nodes are stopped, so that no rebuild hides the result. --control fills the disks to 35%.
"""

import itertools
import json
import subprocess
import time

from known_lab import BINARY_DIRECTORY, IS_CONTROL, Lab, make_put, make_random_text, run_script, wait_until

CAPACITY_BYTES = 200 << 20
TARGET_FRACTION = 0.35 if IS_CONTROL else 0.6
DISK = "north-01-d01"
KEYSPACES = ("north", "south", "state")


def list_stored_volumes(lab):
    command = [BINARY_DIRECTORY / "twinstore", "inspect", lab.get_disk_directory(DISK), "--json"]
    volumes = json.loads(subprocess.run(command, capture_output=True, text=True).stdout)["volumes"]
    return [volume["id"] for volume in volumes if volume["id"] < 100_000 and volume["appliedIndex"] > 0]


def get_used_fraction(lab):
    disk = next(disk for disk in lab.get_status()["disks"] if disk["name"] == DISK)
    return int(disk.get("usedBytes", 0)) / CAPACITY_BYTES


def check_damaged_disk():
    options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4"
    with Lab(f"{options} --log-retention-mib 8 --write-buffer-mib 8 --scrub-interval-s 10") as lab:
        lab.set_disk_faults([f"{node}-d01" for node in lab.nodes], capacity_bytes=CAPACITY_BYTES)
        keys = (f"{KEYSPACES[index % 3]}/photo/{index}" for index in itertools.count())
        while get_used_fraction(lab) < TARGET_FRACTION:
            while get_used_fraction(lab) < TARGET_FRACTION:
                lab.commit_mutations(*(make_put(next(keys), make_random_text(20_000)) for _ in range(50)))
                time.sleep(0.1)
            time.sleep(3)
        print(f"{DISK} is {get_used_fraction(lab):.0%} full")
        lab.inject_fault("kill", "all")
        expected = list_stored_volumes(lab)
        path = max((lab.get_disk_directory(DISK) / "cells/values").iterdir(), key=lambda path: path.stat().st_size)
        with open(path, "r+b") as file:
            file.seek(1000)
            file.write(b"\xff")
        for name in ("north-c1", "north-c2", "south-c1", "south-c2", "witness"):
            lab.inject_fault("start", f"controller:{name}")
        lab.inject_fault("start", "node:north-01")
        if "capacity_bytes" not in (lab.directory / "north-01/faults.json").read_text():
            raise RuntimeError("the restart removed capacity_bytes from the fault plan")
        wait_until(lambda: (lab.get_disk_directory(DISK) / "quarantine").exists(), "the damage is found")
        time.sleep(3)
        lab.inject_fault("kill", "all")
        actual = list_stored_volumes(lab)
        print(*lab.find_log_lines("readable"), sep="\n")
        print(
            f"volumes kept after damage to {path.name}: expected {len(expected) - 1} of {len(expected)}, actual "
            f"{len(actual)}"
        )
        return len(actual) < len(expected) - 1


run_script(check_damaged_disk)
