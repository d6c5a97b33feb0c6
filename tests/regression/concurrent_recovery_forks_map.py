"""Three controllers are destroyed, and `controller recover` is confirmed on the survivor of each site at once.

The survivors must form one etcd cluster. After a later link cut, only one site may commit on a record's version.
"""

import re
import subprocess

from lab_fixture import BINARY_DIRECTORY, Lab, make_commit, make_put, poll_until, run_script, wait_until

SURVIVORS = ("north-c1", "south-c1")
KEY = "state/plate"


def make_command(lab: Lab, controller: str, *arguments: str) -> list[str]:
    config_path = lab.directory / controller / "config.toml"
    return [str(BINARY_DIRECTORY / "twinstore"), "controller", *arguments, "--config", str(config_path)]


def read_output(lab: Lab, controller: str, command: str) -> str:
    process = subprocess.run(make_command(lab, controller, command), capture_output=True, text=True, timeout=90)
    return process.stdout


def recover_concurrently(lab: Lab) -> bool:
    """Returns whether a recovery succeeded. A survivor with an earlier log offers no confirmation code."""
    codes = {name: re.search(r"--confirm (\w+)", read_output(lab, name, "recover")) for name in SURVIVORS}
    processes = [
        lab.start_process(*make_command(lab, name, "recover", "--confirm", code[1]), stdout=subprocess.DEVNULL)
        for name, code in codes.items()
        if code
    ]
    return 0 in [process.wait(90) for process in processes]


def has_one_quorum(lab: Lab) -> bool:
    members = read_output(lab, SURVIVORS[0], "list")
    return members.count(" leader ") == 1 and members.count(" follower ") == 1


def count_committing_sites(lab: Lab, version: str) -> int:
    site_count = 0
    for site in ("north", "south"):
        request = make_commit(make_put(KEY, f"issued in {site}")) | {"conditions": [{"key": KEY, "version": version}]}

        def try_commit(site: str = site, request: dict = request) -> bool:
            return lab.send_request(f"{site}-01", "Commit", request).body.get("outcome") == "OUTCOME_COMMITTED"

        site_count += bool(poll_until(try_commit, 5))
    return site_count


def has_two_histories() -> bool:
    with Lab("--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --volumes 2 --link-rtt-ms 100") as lab:
        lab.commit_mutations(make_put(KEY, "valid"), retry_s=120)
        for name in ("north-c2", "south-c2", "witness"):
            lab.inject_fault("kill", f"controller:{name}")
        wait_until(lambda: recover_concurrently(lab), "a recovery succeeds", 120, 0.5)
        if not poll_until(lambda: has_one_quorum(lab), 90, 0.5):
            print(read_output(lab, SURVIVORS[0], "list"))
            return True
        version = lab.commit_mutations(make_put(KEY, "free"), retry_s=120)["version"]
        lab.inject_fault("cut", "link")
        return count_committing_sites(lab, version) > 1


run_script(has_two_histories)
