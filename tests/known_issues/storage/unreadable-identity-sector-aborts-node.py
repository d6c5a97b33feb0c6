# ruff: noqa: ANN001, ANN201
"""One unreadable sector must fail at most its disk, which is then repaired (O14, O18, F2).

The sector holds `cells/IDENTITY` of one of a node's three disks. With --control it holds `cells/CURRENT`.
"""

import json
import os
import time

from storage_lab import Lab, make_put, run_main, wait_until

NODE = "north-01"
START_COUNT = 3


def run_scenario(is_control):
    with Lab("--nodes-per-site", 2, "--disks-per-node", 3, "--disk-groups", 2, "--volumes", 2) as lab:
        lab.commit_mutations([make_put(f"north/licence/{index}", b"value") for index in range(100)])
        lab.inject_fault("kill", f"node:{NODE}")
        disk_directory = lab.get_disk_directory(f"{NODE}-d01")
        damaged_path = disk_directory / "cells" / ("CURRENT" if is_control else "IDENTITY")
        # The hard link keeps the file system from giving the inode number to another file.
        os.link(damaged_path, lab.root / "damaged-file")
        disk_id = next(disk_directory.glob("cluster-*.disk-*")).name.rpartition("-")[2]
        faults = {"unreadable_inode": damaged_path.stat().st_ino, "unreadable_offset": 0}
        (lab.directory / NODE / "faults.json").write_text(json.dumps({"version": 1, "disks": {disk_id: faults}}))

        exit_count = 0
        while exit_count < START_COUNT:
            lab.inject_fault("start", f"node:{NODE}", check=False)
            time.sleep(4)
            if lab.is_running(NODE):
                break
            exit_count += 1
        is_healthy = bool(wait_until(lab.is_healthy, 5 if exit_count else 40))
        print(f"expected: {NODE} keeps running, and the cluster becomes healthy")
        print(f"actual:   {NODE} exited {exit_count} times; is_healthy={is_healthy}")
        if exit_count:
            print(lab.read_log(NODE).splitlines()[-1])
        return 0 if exit_count == 0 and is_healthy else 1


run_main(run_scenario)
