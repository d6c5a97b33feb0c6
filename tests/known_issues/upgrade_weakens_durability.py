"""G2: after the upgrade from 0.2.0, resends of the last commits report a weaker durability if one site starts first.

No fault is injected. --control uses this build throughout. TWINSTORE_RELEASED_BIN has the programs of 0.2.0.
"""

import collections
import os
import subprocess
import threading
import time
import uuid
from pathlib import Path

from lab_fixture import BINARY_DIRECTORY, IS_CONTROL, Lab, make_commit, make_put, run_script

CONTROLLERS = ("north-c1", "north-c2", "south-c1", "south-c2", "witness")


class UpgradedLab(Lab):
    binary_directory = BINARY_DIRECTORY if IS_CONTROL else Path(os.environ["TWINSTORE_RELEASED_BIN"])

    def run_lab_command(self, *arguments: str) -> None:
        command = [self.binary_directory / "twinstore-lab", *arguments, "--dir", self.directory]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL, timeout=120)


def commit_until_stopped(lab: Lab, node: str, stop_event: threading.Event, commits: list[tuple[dict, dict]]) -> None:
    while not stop_event.wait(0.005):
        request = make_commit(make_put(f"north/{uuid.uuid4().hex}", 1))
        if (reply := lab.send_request(node, "Commit", request)).code == "ok":
            commits.append((request, reply.body))


def check_durability() -> bool:
    with UpgradedLab("--nodes-per-site 2 --disk-groups 2 --volumes 2 --disk-mode modelled --bypass-link") as lab:
        commits: list[tuple[dict, dict]] = []
        stop_event = threading.Event()
        for node in lab.nodes * 2:
            threading.Thread(target=commit_until_stopped, args=(lab, node, stop_event, commits), daemon=True).start()
        time.sleep(3)
        lab.run_lab_command("down")
        stop_event.set()
        lab.binary_directory = BINARY_DIRECTORY
        for controller in CONTROLLERS:
            lab.inject_fault("start", f"controller:{controller}")
        lab.inject_fault("start", "site:north")
        time.sleep(15)
        lab.run_lab_command("up")
        counts = collections.Counter(
            (expected["durability"], lab.require_reply("north-01", "Commit", request)["durability"])
            for request, expected in commits[-500:]
        )
        print(f"(expected, actual) durabilities: {dict(counts)}")
        return any(expected != actual for expected, actual in counts)


run_script(check_durability)
