# ruff: noqa: ANN001, ANN201
"""Damage to three disks must not leave a single copy unreported (B13, M2).

One bit of RocksDB's MANIFEST is inverted on three of four open disks. After three scrub intervals, every copy that
status counts as healthy must pass `twinstore inspect`. With --control the bit is in a value file.
"""

import os
import subprocess
import time

from storage_lab import BINARY_DIRECTORY, Lab, make_put, run_main

SCRUB_INTERVAL_S = 6
DISKS = ["north-01-d01", "north-02-d01", "south-01-d01", "south-02-d01"]


def invert_bit(path, offset):
    with path.open("r+b") as file:
        file.seek(offset)
        original = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([original ^ 1]))


def is_disk_intact(lab, disk):
    command = [BINARY_DIRECTORY / "twinstore", "inspect", lab.get_disk_directory(disk)]
    return subprocess.run(command, capture_output=True, check=False).returncode == 0


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--log-retention-mib", 2, "--scrub-interval-s", SCRUB_INTERVAL_S) as lab:
        for index in range(100):
            lab.commit_mutations([make_put(f"north/photo/{index}", os.urandom(50_000))])
        time.sleep(3)
        for disk in DISKS[:3]:
            pattern = "cells/values/*.values" if is_control else "cells/MANIFEST-*"
            invert_bit(max(lab.get_disk_directory(disk).glob(pattern)), offset=20)
        time.sleep(3 * SCRUB_INTERVAL_S)
        status = lab.get_status()
        reported_count = status["volumes"][0]["healthyCopies"]
        lab.run_lab_command("down")
        intact_count = sum(is_disk_intact(lab, disk) for disk in DISKS)
        print(f"expected: status counts at most the {intact_count} intact copies")
        print(f"actual:   {status['health']}, {reported_count} healthy copies")
        return 0 if reported_count <= intact_count else 1


run_main(run_scenario)
