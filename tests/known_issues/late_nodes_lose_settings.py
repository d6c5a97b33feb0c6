"""South's nodes have a read log and a longer timing in their files, and start 15 s after North's in the upgrade.

docs/upgrade.md: the cluster takes the longest timing, and requires the read log if any node has one.
TWINSTORE_PREVIOUS_BIN names the programs of 160e5a6. With --control, all nodes start together.
"""

import os
import re
import signal
import subprocess
import time
from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, poll_until, run_script, wait_until

CONTROLLERS = ["north-c1", "north-c2", "south-c1", "south-c2", "witness"]
PREVIOUS_BIN = Path(os.environ["TWINSTORE_PREVIOUS_BIN"])


class PreviousReleaseLab(Lab):
    def run_lab_command(self, *arguments: str) -> None:
        if arguments[0] not in ("up", "down"):
            return super().run_lab_command(*arguments)
        command = [PREVIOUS_BIN / "twinstore-lab", *arguments, "--dir", self.directory]
        subprocess.run(command, check=True, capture_output=True, timeout=240)


def stop_processes(lab: Lab) -> None:
    process_ids = [lab.get_process_id(name) for name in lab.nodes + CONTROLLERS]
    for process_id in process_ids:
        os.kill(process_id, signal.SIGTERM)
    time.sleep(2)
    lab.inject_fault("kill", "all")


def check_adoption() -> bool:
    with PreviousReleaseLab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        lab.commit_mutations({"key": "north/person", "put": {"text": "private"}})
        stop_processes(lab)
        for node in ("south-01", "south-02"):
            with (lab.directory / node / "topology.toml").open("a") as file:
                file.write('\n[audit]\nread_log = "reads.log"\n[timing]\nlease_duration_ms = 900\n')
        for controller in CONTROLLERS:
            lab.inject_fault("start", f"controller:{controller}")
        lab.inject_fault("start", "site:north")
        time.sleep(0 if IS_CONTROL else 15)
        lab.inject_fault("start", "all")
        wait_until(lambda: lab.run_cli_command("status").returncode == 0, "status exits with 0", 90, 1)
        settings = lab.require_command("settings", "show")
        print(*re.findall(r".*(?:read_log|lease_duration).*", settings), lab.describe_health(), sep="\n")
        print([finding for finding in lab.get_status().get("findings", [])])
        lab.get_value("north/person", "north-01")
        read_log = lab.directory / "north-01/reads.log"
        is_logged = poll_until(lambda: read_log.exists() and "north/person" in read_log.read_text(), 3)
        print(f"north-01 logged the read: {bool(is_logged)}")
        return not is_logged or not re.search(r"lease_duration_ms +900", settings)


run_script(check_adoption)
