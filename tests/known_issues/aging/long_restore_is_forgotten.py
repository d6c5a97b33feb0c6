# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""R7, R9: a restore that takes more than a day stays recorded as unfinished, and ends with exit code 0.

performance.md gives five to ten days for a full restore, and continuous-backup.md suggests parallel restores of
disjoint prefixes. Here SIGSTOP stretches the restore of north/ to 28 hours of the cluster's clocks, and a restore of
south/ starts meanwhile. With --control it takes 20 hours.
"""

import os
import signal
import subprocess

from aging_lab import BINARY_DIRECTORY, Lab, SetupError, make_put, run_main, wait_until


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--disk-mode", "modelled", has_clock_shim=True) as lab:

        def run_backup_command(*arguments):
            if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
                raise SetupError(f"backup {arguments} exited with {process.returncode}: {process.stderr}")

        def list_unfinished_restores():
            restores = lab.call_api("AdminService/ListRestores", {})["restores"]
            return [restore["prefix"] for restore in restores if restore["endVersion"] == "0"]

        def overwrite_records():
            for index in range(0, 4000, 200):
                lab.commit_mutations([make_put(f"north/a/{index + offset}", os.urandom(2000)) for offset in range(200)])

        overwrite_records()
        run_backup_command("create", lab.root / "backup")
        overwrite_records()
        arguments = ["restore", lab.root / "backup", "north/", "--existing", "replace", "--timeout", "60"]
        command = [BINARY_DIRECTORY / "twinstore", "backup", *arguments, "--config", lab.directory / "client.json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True) as restore:
            try:
                wait_until(list_unfinished_restores, 30, 0.001)
                restore.send_signal(signal.SIGSTOP)
                if not wait_until(list_unfinished_restores, 2):
                    raise SetupError("the restore ended before it could be stopped")
                lab.advance_hours(20 if is_control else 28)
                unfinished_prefixes = list_unfinished_restores()
                run_backup_command("restore", lab.root / "backup", "south/")
                restore.send_signal(signal.SIGCONT)
                output = restore.communicate(timeout=90)[0]
            finally:
                restore.kill()
        print("expected: unfinished restores ['north/']; exit code 0")
        print(f"actual:   unfinished restores {unfinished_prefixes}; exit code {restore.returncode}\n{output}")
        return int(restore.returncode != 0 or not unfinished_prefixes)


run_main(run_scenario)
