"""A followed copy of a repository at the same path on another machine hides that the original has stopped.

A rename of the original stands for the other machine. With --control the copy has another path.
"""

import shutil
import subprocess

from known_lab import IS_CONTROL, Lab, make_put, run_script, wait_until


def check_status() -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2") as lab:

        def list_versions() -> list[int]:
            return [int(backup["restorableVersion"]) for backup in lab.get_status()["backups"]]

        lab.start_continuous_backup()
        wait_until(lambda: any(list_versions()), "the status has the original")
        lab._processes[0].kill()
        lab._processes[0].wait()
        location, *key_arguments = lab._backup_arguments
        original = location.rename(lab.root_directory / "original")
        copy = shutil.copytree(original, lab.root_directory / "copy" if IS_CONTROL else location)
        version = int(lab.commit_mutations(make_put("north/a", 1))["version"])
        lab._processes.append(subprocess.Popen(lab.make_cli_command("backup", "follow", copy, *key_arguments)))
        wait_until(lambda: max(list_versions()) >= version, "the status has the copy")
        print(f"restorable versions: {list_versions()}")
        return min(list_versions()) >= version


run_script(check_status)
