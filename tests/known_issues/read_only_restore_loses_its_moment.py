"""Retention deletes the moment of a running restore into another cluster that cannot write its marker.

A FIFO in place of a chunk pauses the restore after it has begun. With --control it may write to the repository.
"""

import os
import subprocess

from lab_fixture import IS_CONTROL, Lab, make_put, poll_until, run_script

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"


def check_retention() -> bool:
    with Lab(LAB_OPTIONS) as source, Lab(LAB_OPTIONS) as target:
        source.commit_mutations(make_put("north/a", 1))
        source.start_continuous_backup("north/", "--partitions", 1)
        source._processes[0].kill()
        source._processes[0].wait()
        moment = source.list_restorable_periods()[0][0]
        location = source.root_directory / "continuous"
        chunk_path = location / "base-0000000001/0000-00000000"
        chunk = chunk_path.read_bytes()
        chunk_path.unlink()
        os.mkfifo(chunk_path)
        location.chmod(0o700 if IS_CONTROL else 0o500)
        # Root would ignore the directory's mode.
        launcher = ["setpriv", "--bounding-set=-dac_override", "--inh-caps=-dac_override"] if os.getuid() == 0 else []
        subprocess.run([*launcher, "true"], check=True)
        command = target.make_cli_command("backup", "restore", *source._backup_arguments, "--at", moment)
        target._processes.append(subprocess.Popen([*launcher, *command]))
        with chunk_path.open("wb") as fifo:
            chunk_path.unlink()
            os.mkfifo(chunk_path)
            fifo.write(chunk)
        with chunk_path.open("wb"):
            location.chmod(0o700)
            arguments = (*source._backup_arguments, "north/", "--base-interval-days", 0, "--retention-days", 0)
            source._processes.append(subprocess.Popen(source.make_cli_command("backup", "follow", *arguments)))
            is_deleted = bool(poll_until(lambda: not chunk_path.exists(), 40))
        print(f"the base of the running restore was deleted: {is_deleted}")
        return is_deleted


run_script(check_retention)
