"""A disk's error names a path that is not UTF-8. The node must still report it, and its other disk."""

import os

from lab_fixture import Lab, poll_until, run_script

NODE = "north-01"


def check() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 2 --disk-groups 2 --volumes 2 --disk-mode modelled") as lab:
        lab.default_nodes = ["south-01"]
        lab.inject_fault("kill", f"node:{NODE}")
        # Recovery takes it for an obsolete file, and cannot remove it.
        name = os.fsdecode(b"000000000001.segment\xff")
        (lab.get_disk_directory(f"{NODE}-d01") / "log" / name / "entry").mkdir(parents=True)
        lab.inject_fault("start", f"node:{NODE}")

        def is_reported() -> bool:
            disks = {disk["name"]: disk for disk in lab.get_status()["disks"]}
            return "cannot remove" in str(disks[f"{NODE}-d01"]) and disks[f"{NODE}-d02"]["state"].endswith("_UP")

        has_report = poll_until(is_reported, 60)
        print(*(disk for disk in lab.get_status()["disks"] if disk["name"].startswith(NODE)), sep="\n")
        return not has_report


run_script(check)
