"""In a full directory, `follow` deletes the moment of an unfinished restore that no segment lists.

The newest base has lost its segments, so `follow` frees space during its start. Run in a checkout.
"""

import contextlib
import datetime
import os
import subprocess
import sys

from lab_fixture import Lab, make_put, run_script, wait_until

NAMESPACE_VARIABLE = "TWINSTORE_TEST_IN_NAMESPACE"


def parse_moment(text: str) -> int:
    epoch = datetime.datetime.fromtimestamp(0, datetime.UTC)
    return (datetime.datetime.fromisoformat(text) - epoch) // datetime.timedelta(microseconds=1)


def check_retention() -> bool:
    with Lab() as lab, contextlib.ExitStack() as stack:
        mount_point, key_path = lab.root_directory / "mount", lab.root_directory / "backup.key"
        location = mount_point / "backup"
        mount_point.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", "size=8m", "tmpfs", mount_point], check=True)
        stack.callback(subprocess.run, ["umount", "--lazy", mount_point])
        subprocess.run(lab.make_cli_command("backup", "create-key", key_path)[:-2], check=True, capture_output=True)
        lab._backup_arguments = (location, "--key-file", key_path)

        def start_follower(*options: object) -> subprocess.Popen:
            command = lab.make_cli_command("backup", "follow", *lab._backup_arguments, "north/", *options)
            lab._processes.append(subprocess.Popen(command, stderr=subprocess.PIPE, text=True))
            return lab._processes[-1]

        lab.commit_mutations(make_put("north/ledger", 1))
        follower = start_follower("--base-interval-days", 0, "--partitions", 1)
        lines = (line for line in follower.stderr if "finished a base" in line)
        base_versions = [parse_moment(next(lines).split()[-1]) for _ in range(4)]
        follower.kill()
        follower.wait()
        bases = sorted(location.glob("base-*"))
        for path in location.glob("changes-*/*[0-9]"):
            if path.name >= bases[-1].name.removeprefix("base-"):
                path.unlink()
        with contextlib.suppress(OSError):
            (mount_point / "filler").write_bytes(bytes(9 << 20))

        restore = {
            "id": "a" * 32,
            "prefix": "north/",
            "updatesOutcomes": True,
            "sourceClusterId": lab.require_reply("north-01", "GetRoutes", {})["clusterId"],
            "sourceVersion": base_versions[1],
            "beginVersion": lab.commit_mutations(make_put("north/ledger", 2))["version"],
        }
        lab.require_reply("north-01", "BeginRestore", {"restore": restore})
        start_follower("--retention-days", 0)
        # Retention deletes the oldest of the expired bases last.
        wait_until(lambda: not bases[0].exists(), "the first base is deleted")
        periods = lab.list_restorable_periods()
        print(f"source version: {base_versions[1]}; restorable periods: {periods}")
        return not any(first <= base_versions[1] <= last for first, last in periods)


if NAMESPACE_VARIABLE not in os.environ:
    os.environ[NAMESPACE_VARIABLE] = "1"
    os.execvp("unshare", ["unshare", "--map-root-user", "--mount", sys.executable, *sys.argv])
run_script(check_retention)
