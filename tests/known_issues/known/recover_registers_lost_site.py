#!/usr/bin/env python3
"""O12: `controller recover` on a site that was declared lost registers its data again, even after the other returns.

--control declares only one of South's nodes lost.
"""

from known_lab import IS_CONTROL, Lab, make_put, run_script, wait_until
from recovery_lab import recover_on_south, require_command, stop_south

KEY = "north/license"


def check_disk_state() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        lab.commit_mutations(make_put(KEY, "valid"))
        stop_south(lab)
        lab.run_confirmed_command("disk", "declare-lost", "south-02" if IS_CONTROL else "south")
        lab.commit_mutations(make_put(KEY, "revoked"))
        recover_on_south(lab)
        for node in ("north-01", "north-02"):
            lab.inject_fault("start", f"node:{node}")
        wait_until(lambda: lab.send_request("south-01", "Get", {"keys": [KEY]}).code == "ok", "the volume serves", 60)
        (row,) = [line for line in require_command(lab, "disk", "list").splitlines() if "south-02-d01" in line]
        print(f"expected a failed disk, actual: {row}")
        return "failed" not in row.lower()


run_script(check_disk_state)
