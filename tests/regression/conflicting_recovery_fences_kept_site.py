"""Each site recovers alone and declares the other lost. The runbook of MAP_CONFLICT must keep North's records (LD12).

North recovers later, with a wall clock that is behind, so all controllers adopt South's abandoned map.
A recovery from that map must not fence North's disks.
"""

import re
import subprocess
import tempfile
import time
from pathlib import Path

from lab_fixture import BINARY_DIRECTORY, Lab, make_put, poll_until, run_script, wait_until
from wall_clock_shim import WallClockShim

OPTIONS = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1 --disk-mode modelled"
CONTROLLERS = ("north-c1", "north-c2", "witness", "south-c1", "south-c2")
KEY = "state/record"
TIMEOUT_S = 120


def run_command(command: list) -> subprocess.CompletedProcess[str]:
    return subprocess.run(command, capture_output=True, text=True, timeout=90)


def try_confirmed_command(command: list) -> bool:
    code = re.search(r"--confirm (\w+)", run_command(command).stdout)
    return code is not None and run_command([*command, "--confirm", code[1]]).returncode == 0


def make_controller_command(lab: Lab, name: str, action: str) -> list:
    return [BINARY_DIRECTORY / "twinstore", "controller", action, "--config", lab.directory / name / "config.toml"]


def recover_controllers(lab: Lab, *names: str) -> None:
    commands = [make_controller_command(lab, name, "recover") for name in names]
    wait_until(lambda: any(map(try_confirmed_command, commands)), f"one of {names} recovers", TIMEOUT_S)


def declare_site_lost(lab: Lab, site: str) -> None:
    command = lab.make_cli_command("disk", "declare-lost", site)
    wait_until(lambda: try_confirmed_command(command), f"{site} is declared lost", TIMEOUT_S)


def serve_alone(lab: Lab, site: str, lost_site: str) -> None:
    recover_controllers(lab, f"{site}-c1", f"{site}-c2")
    declare_site_lost(lab, lost_site)
    lab.commit_mutations(make_put(KEY, site), node=f"{site}-01", retry_s=TIMEOUT_S)


def inject_controller_faults(lab: Lab, action: str, *names: str) -> None:
    for name in names:
        lab.inject_fault(action, f"controller:{name}")


def wait_for_followers(lab: Lab, count: int) -> None:
    command = make_controller_command(lab, "north-c1", "list")
    wait_until(lambda: run_command(command).stdout.count(" follower ") == count, f"{count} members follow", TIMEOUT_S)


def create_conflict(lab: Lab, shim: WallClockShim, south_fault: str = "kill") -> None:
    lab.inject_fault("kill", "controller:witness")
    lab.inject_fault("kill", "site:north")
    serve_alone(lab, "south", "north")
    lab.inject_fault(south_fault, "site:south")
    inject_controller_faults(lab, "kill", "south-c1", "south-c2")
    shim.set_offset(-600)
    lab.inject_fault("start", "site:north")
    serve_alone(lab, "north", "south")
    shim.set_offset(0)
    inject_controller_faults(lab, "start", "witness", "south-c1", "south-c2")
    wait_until(lambda: lab.find_log_lines("is forked from"), "South's map is refused", TIMEOUT_S)
    wait_for_followers(lab, 4)
    lab.inject_fault("resume" if south_fault == "pause" else "start", "site:south")
    wait_until(lambda: "MAP_CONFLICT" in lab.describe_health("north-01"), "status shows the conflict", TIMEOUT_S)


def follow_runbook(lab: Lab) -> None:
    inject_controller_faults(lab, "kill", *CONTROLLERS)
    for name in CONTROLLERS:
        for file_name in ("etcd", "state"):
            if (path := lab.directory / name / file_name).exists():
                path.rename(path.with_suffix(".conflict"))
    inject_controller_faults(lab, "start", "north-c1")
    recover_controllers(lab, "north-c1")
    inject_controller_faults(lab, "start", "north-c2", "witness")
    declare_site_lost(lab, "south")


def is_record_lost() -> bool:
    with tempfile.TemporaryDirectory() as directory:
        shim = WallClockShim(Path(directory))
        with shim.preload_library(), Lab(OPTIONS, retry_s=TIMEOUT_S) as lab:
            create_conflict(lab, shim)
            lab.inject_fault("kill", "site:south")

            # The operator first follows the steps for rolled-back controllers, which continue South's map.
            inject_controller_faults(lab, "kill", "witness", "north-c2")
            recover_controllers(lab, "north-c1")
            inject_controller_faults(lab, "start", "witness", "north-c2")
            wait_for_followers(lab, 2)
            # The nodes are offered the recovered map in this time.
            time.sleep(3)
            print(lab.run_cli_command("disk", "list").stdout)

            follow_runbook(lab)
            if not poll_until(lambda: lab.send_request("north-01", "Get", {"keys": [KEY]}).code == "ok", 60):
                print(lab.run_cli_command("disk", "list").stdout)
                return True
            if lab.get_value(KEY, "north-01") != "north":
                return True
            lab.commit_mutations(make_put(KEY, "kept"), node="north-01", retry_s=TIMEOUT_S)

            lab.inject_fault("wipe", "site:south")
            lab.inject_fault("kill", "site:south")
            for name in ("south-01", "south-02"):
                (lab.directory / name / "state").unlink(missing_ok=True)
            lab.inject_fault("start", "all")
            poll_until(lambda: lab.run_cli_command("status").returncode == 0, TIMEOUT_S)
            print(lab.run_cli_command("status").stdout)
            return lab.run_cli_command("status").returncode != 0 or lab.get_value(KEY, "south-01") != "kept"


if __name__ == "__main__":
    run_script(is_record_lost)
