"""In a full directory, a follower with a feed backlog deletes the moment of an interrupted restore.

--control omits the backlog. Run in a checkout.
"""

import contextlib
import os
import subprocess
import sys
from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, describe_process, make_put, run_script, wait_until

NAMESPACE_VARIABLE = "TWINSTORE_TEST_IN_NAMESPACE"
KEYS = [f"north/r/{index:03}" for index in range(400)]


def interrupt_restore(lab: Lab, arguments: tuple[object, ...], chunk_path: Path) -> None:
    """Kills the restore in its second read of `chunk_path`. The first read only verifies the chunk."""
    chunk = chunk_path.read_bytes()

    def create_fifo() -> None:
        chunk_path.unlink()
        os.mkfifo(chunk_path)

    create_fifo()
    restore = lab.start_process(*lab.make_cli_command("backup", "restore", *lab._backup_arguments, *arguments))
    with chunk_path.open("wb") as fifo:
        create_fifo()
        fifo.write(chunk)
    with chunk_path.open("wb"):
        restore.kill()
        restore.wait()
    chunk_path.unlink()
    chunk_path.write_bytes(chunk)
    wait_until(lambda: "RESTORE_UNFINISHED" in lab.describe_health(), "the restore is unfinished")


def check_retention() -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 100") as lab, contextlib.ExitStack() as stack:
        mount_point, key_path = lab.root_directory / "mount", lab.root_directory / "backup.key"
        location = mount_point / "backup"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mount_point], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        subprocess.run(lab.make_cli_command("backup", "create-key", key_path)[:-2], check=True, capture_output=True)
        lab._backup_arguments = (location, "--key-file", key_path)
        follow_command = lab.make_cli_command("backup", "follow", *lab._backup_arguments, "north/")

        # The first base may expire, the second has the restored moment, and two later ones could replace both.
        lab.put_records("old", KEYS, "old")
        follower = lab.start_process(*follow_command, "--base-interval-days", 0, stderr=subprocess.PIPE)
        base_moments = (line.split()[-1] for line in follower.stderr if "finished a base" in line)
        moment = [next(base_moments) for _ in range(4)][1]
        lab.put_records("new", KEYS, "new")
        follower.kill()
        follower.wait()
        bases = sorted(location.glob("base-*"))

        restore_arguments = ("north/r/", "--at", moment, "--existing", "replace")
        interrupt_restore(lab, restore_arguments, min(bases[1].glob("*[0-9]")))
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(65 << 20))
        for index in range(0 if IS_CONTROL else 1600):
            lab.commit_mutations(make_put(f"north/document/{index}", os.urandom(30000).hex()))

        follower = lab.start_process(*follow_command, "--retention-days", 0)
        # Retention deletes the oldest of the expired bases last.
        wait_until(lambda: not bases[0].exists(), "the first base is deleted", 120)
        follower.kill()
        follower.wait()
        # The rerun writes a marker.
        (mount_point / "filler").unlink()
        rerun = lab.run_backup_command("restore", *restore_arguments)
        print(f"second base exists: {bases[1].exists()}; rerun: {describe_process(rerun)}")
        records = lab.require_reply(None, "Get", {"keys": KEYS})["records"]
        return rerun.returncode != 0 or any(record["value"]["text"] != "old" for record in records)


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_retention)
