"""In a full directory, one damaged chunk of the newest base stops all retention, so `follow` never continues.

--blocks is the default. --inodes exhausts the inodes and damages the newest segment instead; `follow` then exits (B50).
With --control nothing is damaged. Run in a checkout.
"""

import base64
import contextlib
import os
import subprocess
import sys

from lab_fixture import IS_CONTROL, Lab, make_add, make_put, poll_until, run_script, wait_until

NAMESPACE_VARIABLE = "TWINSTORE_TEST_IN_NAMESPACE"
EXHAUSTS_INODES = "--inodes" in sys.argv


def check_follower() -> bool:
    options = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"
    with Lab(options) as lab, contextlib.ExitStack() as stack:
        mount_point, key_path = lab.root_directory / "mount", lab.root_directory / "backup.key"
        location = mount_point / "backup"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m,nr_inodes=300", "tmpfs", mount_point], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        subprocess.run(lab.make_cli_command("backup", "create-key", key_path)[:-2], check=True, capture_output=True)
        lab._backup_arguments = (location, "--key-file", key_path)

        @contextlib.contextmanager
        def run_follower(*arguments: object) -> subprocess.Popen:
            command = lab.make_cli_command("backup", "follow", *lab._backup_arguments, "north/", *arguments)
            with subprocess.Popen(command) as process:
                try:
                    yield process
                finally:
                    process.kill()

        def has_complete_newest_base() -> bool:
            chunk_counts = [len(list(base.glob("*[0-9]"))) for base in sorted(location.glob("base-*"))]
            return chunk_counts[-1] == chunk_counts[0]

        for index in range(20):
            lab.commit_mutations(make_put(f"north/{index}", base64.b64encode(os.urandom(30000)).decode()))
        with run_follower("--base-interval-days", 0):
            wait_until(lambda: len(list(location.glob("base-*"))) >= 4, "the fourth base has begun")
        with run_follower():
            wait_until(has_complete_newest_base, "the newest base has all its chunks")
            # The catalog has a base as unfinished until the next segment is written.
            for _ in range(3):
                lab.wait_until_restorable(int(lab.commit_mutations(make_add("north/a", 1))["version"]))
        if not IS_CONTROL:
            newest_segment = max(location.glob("changes-*/*[0-9]"))
            path = newest_segment if EXHAUSTS_INODES else min(max(location.glob("base-*")).glob("*[0-9]"))
            os.truncate(path, path.stat().st_size - 1)
        with contextlib.suppress(OSError):
            for index in range(300):
                (mount_point / f"filler{index}").write_bytes(bytes(0 if EXHAUSTS_INODES else 9 << 20))
        with run_follower("--retention-days", 0) as follower:
            version = int(lab.commit_mutations(make_add("north/a", 1))["version"])

            def is_restorable() -> bool:
                return any(last >= version for _, last in lab.list_restorable_periods())

            poll_until(lambda: follower.poll() or is_restorable(), 45)
            print(f"exit code: {follower.poll()}; bases: {sorted(path.name for path in location.glob('base-*'))}")
            return not is_restorable()


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_follower)
