"""North returns alone from a blackout, rolled back to before an acknowledged write (LD6).

When South returns, its disks with that write must be reported, and must stay unchanged across a restart.
"""

import time

from lab_fixture import Lab, get_disk_names, make_put, poll_until, run_script, wait_until

OPTIONS = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1 --disk-mode modelled"
CONTROLLERS = ("witness", "north-c1", "north-c2", "south-c1", "south-c2")
KEY = "north/record"


def list_diverged_disks(lab: Lab) -> set[str]:
    disks = lab.get_status("north-01")["disks"]
    return {disk["name"] for disk in disks if "holds acknowledged writes" in disk.get("reason", "")}


def list_files(lab: Lab, disks: set[str]) -> set[tuple[str, int]]:
    paths = [path for disk in disks for path in lab.get_disk_directory(disk).rglob("*.sst")]
    paths += [path for disk in disks for path in lab.get_disk_directory(disk).glob("log/*")]
    assert paths, "the disks have no files"
    return {(str(path), path.stat().st_mtime_ns) for path in paths}


def check_rollback() -> bool:
    with Lab(OPTIONS) as lab:
        lab.commit_mutations(make_put(KEY, "old"))
        south_disks = {disk for disk in get_disk_names(lab.list_volumes("north")[0]) if disk.startswith("south")}
        # The controllers would notice a rollback by the disks' write counters.
        for name in CONTROLLERS:
            lab.inject_fault("kill", f"controller:{name}")
        north_nodes = [node for node in lab.nodes if node.startswith("north")]
        for node in north_nodes:
            lab.inject_fault("snapshot", f"node:{node}")
        lab.commit_mutations(make_put(KEY, "new"))
        for index in range(5):
            time.sleep(0.2)
            lab.commit_mutations(make_put("north/other", index))
        lab.inject_fault("kill", "all")
        for node in north_nodes:
            lab.inject_fault("rollback", f"node:{node}")
        for target in [f"controller:{name}" for name in CONTROLLERS] + [f"node:{node}" for node in north_nodes]:
            lab.inject_fault("start", target)
        wait_until(lambda: lab.send_request("north-01", "Get", {"keys": [KEY]}).code == "ok", "North serves alone")
        assert lab.get_value(KEY, "north-01") != "new", "North was not rolled back"

        lab.inject_fault("start", "site:south")
        if not poll_until(lambda: list_diverged_disks(lab) == south_disks, 40):
            return True
        lab.inject_fault("kill", "site:south")
        files = list_files(lab, south_disks)
        lab.inject_fault("start", "site:south")
        time.sleep(5)
        lab.commit_mutations(make_put(KEY, "later"))
        events = lab.require_command("events", "--limit", 1000)
        return (
            list_files(lab, south_disks) != files
            or list_diverged_disks(lab) != south_disks
            or "DISKS_DIVERGED" not in events
        )


run_script(check_rollback)
