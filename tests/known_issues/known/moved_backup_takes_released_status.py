#!/usr/bin/env python3
"""R20: a repository that is moved to another path takes the status row of a stopped backup that 0.2.0 followed.

With --control this build followed the stopped backup.
"""

import os
import subprocess
from pathlib import Path

from known_lab import IS_CONTROL, Lab, make_put, run_script, wait_until

# The programs of 0.2.0.
RELEASED_BINARY_DIRECTORY = Path(os.environ["TWINSTORE_RELEASED_BIN"])


def check_status() -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2") as lab:
        key_path = lab.root_directory / "backup.key"
        subprocess.run(lab.make_cli_command("backup", "create-key", key_path)[:-2], check=True, capture_output=True)

        def get_versions() -> dict[str, int]:
            return {row["name"]: int(row.get("restorableVersion", 0)) for row in lab.get_status().get("backups", [])}

        def follow_until_current(name: str, *, is_released: bool) -> None:
            command = lab.make_cli_command("backup", "follow", lab.root_directory / name, "--key-file", key_path)
            if is_released:
                command[0] = RELEASED_BINARY_DIRECTORY / "twinstore"
            version = int(lab.commit_mutations(make_put("north/a", 1))["version"])
            lab._processes.append(process := subprocess.Popen(command, stderr=subprocess.DEVNULL))
            wait_until(lambda: max(get_versions().values(), default=0) >= version, f"{name} is current")
            process.kill()
            process.wait()
            print(f"after following {name}: {get_versions()}")

        follow_until_current("stopped", is_released=not IS_CONTROL)
        ((stopped_name, stopped_version),) = get_versions().items()
        follow_until_current("second", is_released=False)
        (lab.root_directory / "second").rename(lab.root_directory / "moved")
        follow_until_current("moved", is_released=False)
        return get_versions().get(stopped_name) != stopped_version


run_script(check_status)
