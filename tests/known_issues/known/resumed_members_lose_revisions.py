# ruff: noqa: ANN001, ANN002, ANN201
"""F20, M8: three etcd members resume although one is rolled back and the other two missed the latest revisions.

South's controllers are paused while a token is revoked. North's controllers crash. The three other etcd processes
restart under their running controllers, the witness's on an earlier image. Then North's controllers return.
Status reports HEALTH_OK and isFailoverReady, but the loss of North has no failover.
--control restarts the witness's etcd on its current data.
"""

import os
import shutil
import signal
import time
from pathlib import Path

from known_lab import IS_CONTROL, Lab, make_commit, make_put, poll_until, run_script

SOUTH_CONTROLLERS = ("south-c1", "south-c2")
NORTH_CONTROLLERS = ("north-c1", "north-c2")


def inject_controller_faults(lab, action, *names):
    for name in names:
        lab.inject_fault(action, f"controller:{name}")


def kill_etcd(lab, controller):
    tasks = Path(f"/proc/{lab.get_process_id(controller)}/task")
    (process_id,) = (int(child) for path in tasks.glob("*/children") for child in path.read_text().split())
    os.kill(process_id, signal.SIGKILL)


def check_single_rollback():
    with Lab() as lab:
        lab.run_cli_command("token", "create", "office17", "--role", "reader").check_returncode()
        etcd_directory = lab.directory / "witness/etcd/etcd"
        image_directory = lab.root_directory / "image"
        inject_controller_faults(lab, "pause", "witness")
        shutil.copytree(etcd_directory, image_directory)
        inject_controller_faults(lab, "resume", "witness")
        time.sleep(3)
        inject_controller_faults(lab, "pause", *SOUTH_CONTROLLERS)
        for name in SOUTH_CONTROLLERS:
            kill_etcd(lab, name)
        time.sleep(2)
        lab.run_cli_command("token", "revoke", "office17").check_returncode()
        inject_controller_faults(lab, "kill", *NORTH_CONTROLLERS)
        inject_controller_faults(lab, "pause", "witness")
        kill_etcd(lab, "witness")
        time.sleep(2)
        if not IS_CONTROL:
            shutil.rmtree(etcd_directory)
            shutil.copytree(image_directory, etcd_directory)
        inject_controller_faults(lab, "resume", "witness", *SOUTH_CONTROLLERS)
        time.sleep(15)
        print(f"with three controllers: {lab.describe_health()}")
        inject_controller_faults(lab, "start", *NORTH_CONTROLLERS)
        time.sleep(15)
        status = lab.get_status()
        print(f"with five controllers:  {lab.describe_health()}, isFailoverReady={status.get('isFailoverReady')}")
        process = lab.run_cli_command("token", "create", "later", "--role", "reader")
        print(f"token create: expected exit 0, actual exit {process.returncode} {process.stderr.strip()}")
        lab.inject_fault("power-loss", "site:north")
        request = make_commit(make_put("north/record", 1))
        is_served = poll_until(lambda: lab.send_request("south-01", "Commit", request).code == "ok", 35)
        print("expected: a commit within 35 s of the loss of North")
        print(f"actual:   {lab.send_request('south-01', 'Commit', request)}; {lab.describe_health('south-01')}")
        return not is_served


run_script(check_single_rollback)
