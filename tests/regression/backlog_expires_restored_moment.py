"""In a full directory, `follow` deletes the moment of an interrupted restore of its own cluster.

The default trigger is a feed backlog. With --damaged-chunk it is a damaged chunk of an unfinished base.
--control leaves the trigger out. Run in a checkout.
"""

import contextlib
import os
import subprocess
import sys
from collections.abc import Iterator

from lab_fixture import IS_CONTROL, Lab, describe_process, make_put, poll_until, run_script, wait_until

NAMESPACE_VARIABLE = "TWINSTORE_TEST_IN_NAMESPACE"
DAMAGES_CHUNK = "--damaged-chunk" in sys.argv
RECORD_COUNT = 60000


def check_retention() -> bool:
    options = f"--nodes-per-site 2 --disk-groups 2 --volumes {2 if DAMAGES_CHUNK else 100}"
    with Lab(options) as lab, contextlib.ExitStack() as stack:
        mount_point, key_path = lab.root_directory / "mount", lab.root_directory / "backup.key"
        location = mount_point / "backup"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=64m", "tmpfs", mount_point], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        subprocess.run(lab.make_cli_command("backup", "create-key", key_path)[:-2], check=True, capture_output=True)
        lab._backup_arguments = (location, "--key-file", key_path)

        @contextlib.contextmanager
        def run_command(name: str, *arguments: object) -> Iterator[subprocess.Popen]:
            command = lab.make_cli_command("backup", name, *lab._backup_arguments, *arguments)
            with subprocess.Popen(command, cwd=lab.root_directory) as process:
                try:
                    yield process
                finally:
                    process.kill()

        def put_records(value: int) -> int:
            for start in range(0, RECORD_COUNT, 500):
                reply = lab.commit_mutations(*(make_put(f"north/r/{i:06}", value) for i in range(start, start + 500)))
            return int(reply["version"])

        def list_bases() -> list:
            return sorted(location.glob("base-*"))

        def has_partial_base() -> bool:
            counts = [len(list(base.glob("*[0-9]"))) for base in list_bases()]
            return 0 < counts[-1] < counts[0]

        with run_command("follow"):
            lab.wait_until_restorable(0)
            moment = put_records(1)
            lab.wait_until_restorable(put_records(2))
        with run_command("follow", "--base-interval-days", 0, "--partitions", 1):
            wait_until(lambda: len(list_bases()) >= 3 and has_partial_base(), "the third base is partial", 90, 0.002)
        if DAMAGES_CHUNK and not IS_CONTROL:
            path = min(list_bases()[-1].glob("*[0-9]"))
            os.truncate(path, path.stat().st_size - 1)
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(65 << 20))
        if not DAMAGES_CHUNK and not IS_CONTROL:
            for index in range(1600):
                lab.commit_mutations(make_put(f"north/document/{index}", os.urandom(30000).hex()))

        restore_arguments = ("north/r/", "--at", moment, "--existing", "replace")

        def count_restored_samples() -> int:
            keys = [f"north/r/{index:06}" for index in range(0, RECORD_COUNT, 600)]
            records = lab.require_reply("north-01", "Get", {"keys": keys})["records"]
            return sum(record["value"]["integer"] == "1" for record in records)

        with run_command("restore", *restore_arguments):
            wait_until(count_restored_samples, "the restore has written a record", 60, 0.002)
        assert count_restored_samples() < 100, "the restore finished before SIGKILL"
        first_base = list_bases()[0]
        with run_command("follow", "--retention-days", 0):
            poll_until(lambda: not first_base.exists(), 15)
        rerun = lab.run_backup_command("restore", *restore_arguments)
        print(f"first base exists: {first_base.exists()}; rerun: {describe_process(rerun)}")
        print(f"{count_restored_samples()} of 100 sampled records are restored")
        return rerun.returncode != 0


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_retention)
