"""The documented `controller recover` procedure, and the commands that precede it."""

import re
import subprocess
import time

from known_lab import BINARY_DIRECTORY, Lab, describe_process, wait_until


def require_command(lab: Lab, *arguments: object) -> str:
    if (process := lab.run_cli_command(*arguments)).returncode != 0:
        raise RuntimeError(f"twinstore {arguments}: {describe_process(process)}")
    return process.stdout


def stop_south(lab: Lab) -> None:
    """Powers off South once its controllers have persisted the revision that its nodes have applied."""
    for node in lab.nodes:
        if node.startswith("south"):
            lab.inject_fault("power-loss", f"node:{node}")
    time.sleep(2)
    # etcd persists a revision's commit index with a later entry.
    require_command(lab, "token", "create", "spare", "--role", "reader")
    time.sleep(0.5)
    lab.inject_fault("power-loss", "site:south")
    time.sleep(3)


def confirm_recovery(lab: Lab) -> bool:
    for name in ("south-c1", "south-c2"):
        config_path = lab.directory / name / "config.toml"
        command = [BINARY_DIRECTORY / "twinstore", "controller", "recover", "--config", config_path]
        process = subprocess.run(command, capture_output=True, text=True)
        match = re.search(r"--confirm ([0-9a-f]+)", process.stdout + process.stderr)
        if match and subprocess.run([*command, "--confirm", match[1]], capture_output=True).returncode == 0:
            return True
    return False


def recover_on_south(lab: Lab) -> None:
    """South must be down. Powers off North and the witness, starts South, and recovers its controllers."""
    lab.inject_fault("power-loss", "site:north")
    lab.inject_fault("power-loss", "controller:witness")
    lab.inject_fault("start", "site:south")
    time.sleep(4)
    wait_until(lambda: confirm_recovery(lab), "controller recover is confirmed", 20, 1)
    log_paths = [lab.directory / name / "log" for name in ("south-c1", "south-c2")]
    wait_until(lambda: any("forced recovery finished" in path.read_text() for path in log_paths), "recovery ends", 15)
    time.sleep(2)
    lab.reset_connections()
