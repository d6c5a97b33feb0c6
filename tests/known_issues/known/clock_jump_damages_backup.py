# ruff: noqa: ANN001, ANN201
"""R13, R14: one node's wall clock is 40 days ahead for 3 s, and is then corrected.

Retention then deletes a moment that is seconds old, and `restore --at TIME` cannot restore the writes before TIME.
--hour jumps by one hour instead: no base is deleted, and `restore --at TIME` exits 0 without those writes.
--control does not change the clock. Needs `cc`.
"""

import sys
import time
from datetime import UTC, datetime

from known_lab import IS_CONTROL, Lab, describe_process, make_put, run_script

JUMP_S = 0 if IS_CONTROL else 3600 if "--hour" in sys.argv else 40 * 86400


def run_light_load(lab, duration_s):
    deadline = time.monotonic() + duration_s
    while time.monotonic() < deadline:
        for node in lab.nodes:
            lab.commit_mutations(*(make_put(f"{name}/load", 1) for name in ("north", "south", "state")), node=node)
        time.sleep(0.1)


def check_clock_jump():
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 1", has_clock_shim=True) as lab:
        # A base every 9 s stands for one every week. The retention is the default of 35 days.
        lab.start_continuous_backup("--base-interval-days", 0.0001)
        old_version = int(lab.commit_mutations(make_put("north/record/1", "before the jump"))["version"])
        lab.wait_until_restorable(old_version)
        run_light_load(lab, 15)
        lab.set_clock_offset("south-02", JUMP_S)
        run_light_load(lab, 3)
        lab.set_clock_offset("south-02", 0)
        run_light_load(lab, 3)
        version = int(lab.commit_mutations(make_put("north/record/1", "after the jump"))["version"])
        print(f"with all clocks correct, a new version is {version / 1e6 - time.time():.0f} s ahead")
        run_light_load(lab, 2)
        moment = datetime.now(UTC).strftime("%Y-%m-%dT%H:%M:%SZ")
        run_light_load(lab, 15)
        lab.wait_until_restorable(version)

        arguments = ("north/record/", "--existing", "replace", "--at")
        old_restore = lab.run_backup_command("restore", *arguments, old_version, "--dry-run")
        print(f"restore of the version before the jump: expected exit 0, actual {describe_process(old_restore)}")
        restore = lab.run_backup_command("restore", *arguments, moment)
        print(f"restore --at {moment}: expected exit 0, actual {describe_process(restore)}")
        actual = lab.get_value("north/record/1")
        print(f"north/record/1: expected 'after the jump', actual {actual!r}")
        return old_restore.returncode != 0 or (restore.returncode == 0 and actual != "after the jump")


run_script(check_clock_jump)
