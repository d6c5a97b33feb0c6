"""Retention deletes the only usable base in favor of one whose first segment is damaged.

--control damages nothing. Run in a checkout.
"""

import os

from lab_fixture import IS_CONTROL, Lab, describe_process, make_put, run_script, wait_until


def check_retention() -> bool:
    with Lab() as lab:
        location = lab.root_directory / "continuous"

        def stop_follower() -> None:
            lab._processes[-1].kill()
            lab._processes[-1].wait()

        def start_follower(*options: object) -> None:
            lab.start_process(*lab.make_cli_command("backup", "follow", *lab._backup_arguments, *options))

        def save_put(value: int) -> int:
            version = int(lab.commit_mutations(make_put("north/ledger", value))["version"])
            lab.wait_until_restorable(version)
            return version

        def is_restorable(version: int) -> bool:
            result = lab.run_backup_command("restore", "--at", version, "--existing", "replace", "--dry-run")
            print(describe_process(result))
            return result.returncode == 0

        lab.start_continuous_backup()
        first_version = save_put(1)
        stop_follower()
        start_follower("--base-interval-days", 0)
        wait_until(lambda: len(list(location.glob("base-*"))) >= 2, "the second base has begun", 60, 0.01)
        stop_follower()
        start_follower()
        for value in range(2, 8):
            save_put(value)
        stop_follower()
        first_base, second_base = sorted(location.glob("base-*"))[:2]
        if not IS_CONTROL:
            path = next(location.glob(f"changes-*/{second_base.name.removeprefix('base-')}"))
            os.truncate(path, path.stat().st_size - 1)
        assert is_restorable(first_version), f"version {first_version} is not restorable before retention"
        start_follower("--retention-days", 0)
        wait_until(lambda: not first_base.exists(), "a usable base has replaced the first one", 120)
        last_version = save_put(8)
        print(f"bases: {[path.name for path in location.glob('base-*')]}; {lab.describe_health()}")
        return not is_restorable(last_version)


run_script(check_retention)
