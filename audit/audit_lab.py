"""Controls a local lab, and records the interval of each fault."""

import random
import re
import subprocess
import time
from collections.abc import Iterator
from contextlib import contextmanager
from pathlib import Path
from typing import Any

from audit_client import Client, Cluster
from audit_history import Json, Transaction, Window, get_time, group_transactions, read_history
from audit_load import KEYSPACES, make_put, make_transaction_id

# Longer than STATUS_GRACE_S, so that status is checked during each fault.
FAULT_DURATION_S = 6
OPERATOR_DELAY_S = 10
HEALTH_TIMEOUT_S = 120
SITES = ("north", "south")
RESTORING_ACTIONS = {"kill": "start", "power-loss": "start", "pause": "resume"}


def run_command(*arguments: str | Path, expected_code: int = 0) -> str:
    """Returns the standard output and error. Raises RuntimeError unless the exit code is `expected_code`."""
    command = [str(argument) for argument in arguments]
    process = subprocess.run(command, capture_output=True, text=True, check=False)
    if process.returncode != expected_code:
        raise RuntimeError(f"{' '.join(command)} exited with {process.returncode}: {process.stderr[-500:]}")
    return process.stdout + process.stderr


def run_lab_command(binary: Path, directory: Path, *arguments: str) -> None:
    run_command(binary, *arguments, "--dir", directory)


def list_failed_assertions(log_directory: Path) -> list[str]:
    return [
        f"{path.name}: {line}"
        for path in log_directory.glob("*log")
        for line in path.read_text(errors="replace").splitlines()
        if re.search("invariant violated|CHECK failed|terminate called|Assertion .* failed", line)
    ]


class Lab:
    """Injects faults, and records a window for each."""

    def __init__(self, binary: Path, directory: Path, cluster: Cluster, copies_per_site: int, seed: int) -> None:
        self.copies_per_site = copies_per_site
        self.random = random.Random(seed)
        self.binary = binary
        self.cli_binary = binary.with_name("twinstore")
        self.directory = directory
        self.cluster = cluster
        # Measurements that a scenario adds to its verdict.
        self.figures: Json = {}
        self.is_loss_accepted = False
        self.has_short_logs = False
        self._destroyed_site = ""
        self._client = Client(cluster, cluster.urls)
        self._open_windows: list[Window] = []
        self.disks: list[Json] = self.wait_until_healthy()["disks"]

    def run_cli_command(self, *arguments: str | Path, expected_code: int = 0, config_name: str = "client.json") -> str:
        config = ("--config", self.directory / config_name)
        return run_command(self.cli_binary, *arguments, *config, expected_code=expected_code)

    def run_confirmed_command(self, *arguments: str, config_name: str = "client.json") -> None:
        evidence = self.run_cli_command(*arguments, expected_code=2, config_name=config_name)
        if not (match := re.search(r"--confirm (\w+)", evidence)):
            raise RuntimeError(f"{' '.join(arguments)} printed no confirmation code: {evidence[-500:]}")
        self.run_cli_command(*arguments, "--confirm", match[1], config_name=config_name)

    def get_process_id(self, name: str) -> int:
        return int((self.directory / name / "pid").read_text().split()[0])

    def list_transactions(self) -> list[Transaction]:
        return list(group_transactions(read_history(self.cluster.recorder.path)).values())

    def get_status(self) -> Json:
        return self._client.retry_request("GetStatus", {}, get_time() + HEALTH_TIMEOUT_S).response

    def run_fault_command(self, action: str, target: str, *options: str) -> None:
        start = get_time()
        run_lab_command(self.binary, self.directory, "fault", action, target, *options)
        self.cluster.recorder.append_entry(Window(f"command {action} {target}", start, get_time()))

    def open_window(self, description: str, **implications: Any) -> Window:  # noqa: ANN401
        self._open_windows.append(Window(description, get_time(), **implications))
        return self._open_windows[-1]

    def close_window(self, window: Window) -> None:
        window.end = get_time()
        self._open_windows.remove(window)
        self.cluster.recorder.append_entry(window)

    def finish_scenario(self) -> None:
        self._client.close_connections()
        while self._open_windows:
            self.close_window(self._open_windows[-1])

    def start_fault(self, action: str, target: str, *options: str) -> Window:
        self.run_fault_command(action, target, *options)
        kind, _, name = target.partition(":")
        field = {"disk": "name", "group": "diskGroup"}.get(kind, kind)
        disks = [disk for disk in self.disks if kind == "all" or disk.get(field) == name]
        is_stopped = action not in ("slow", "delay", "block")
        return self.open_window(
            f"{action} {target}",
            down_disks=[disk["name"] for disk in disks if is_stopped],
            silent_nodes=[disk["node"] for disk in disks if action == "pause"],
            is_single_site=is_stopped and kind in ("site", "link"),
            slow_node=name if action in ("delay", "block") else "",
        )

    @contextmanager
    def hold_fault(self, action: str, target: str, *options: str, duration_s: float = 0) -> Iterator[None]:
        """Injects the fault, waits for `duration_s`, runs the block, and ends the fault."""
        window = self.start_fault(action, target, *options)
        time.sleep(duration_s)
        yield
        self.close_window(window)
        self.run_fault_command(RESTORING_ACTIONS.get(action, "heal"), target)

    def apply_fault(self, action: str, target: str, duration_s: float = FAULT_DURATION_S) -> None:
        with self.hold_fault(action, target):
            time.sleep(duration_s)

    @contextmanager
    def allow_outage(self, reason: str) -> Iterator[None]:
        window = self.open_window(reason, is_outage=True)
        yield
        self.close_window(window)

    def wait_until_healthy(self) -> Json:
        """Waits until status claims that either site could fail now."""
        deadline = get_time() + HEALTH_TIMEOUT_S
        while True:
            time.sleep(1)
            status = self._client.retry_request("GetStatus", {}, deadline).response
            if status.get("health") == "HEALTH_OK" and status.get("isFailoverReady"):
                return status
            if get_time() > deadline:
                raise TimeoutError(f"not healthy after {HEALTH_TIMEOUT_S} s: {status.get('findings')}")

    def declare_destroyed_data_lost(self, group: str) -> None:
        """The operator's step for volumes that have one reopened copy left, because `group` was destroyed."""
        destroyed_disks = {disk["name"] for disk in self.disks if disk["diskGroup"] == group}
        deadline = get_time() + HEALTH_TIMEOUT_S
        waiting_seconds = 0
        while (status := self.get_status()).get("health") != "HEALTH_OK" and get_time() < deadline:
            volumes = status.get("volumes", []) + status.get("commitLogs", [])
            awaited_disks = {disk for volume in volumes for disk in volume.get("awaitedDisks", [])}
            is_up = all(disk.get("state") == "COMPONENT_STATE_UP" for disk in status.get("disks", []))
            is_waiting = is_up and awaited_disks and awaited_disks <= destroyed_disks
            waiting_seconds = waiting_seconds + 1 if is_waiting else 0
            if waiting_seconds == OPERATOR_DELAY_S:
                self.run_confirmed_command("disk", "declare-lost", *sorted(awaited_disks))
            time.sleep(1)

    def wait_for_commits(self) -> None:
        """Keeps the load running until a write to every volume commits, so that the last gap is measured in full."""
        keys = [f"{keyspace}/audit/last/{index}" for keyspace in KEYSPACES for index in range(64)]
        transaction_id = make_transaction_id()
        request = {"transactionId": transaction_id, "mutations": [make_put(key, transaction_id) for key in keys]}
        self._client.retry_request("Commit", request, get_time() + HEALTH_TIMEOUT_S)

    def destroy_site(self, site: str) -> None:
        """Tests the claim of a healthy status: the read-back that follows has only the other site."""
        self.wait_until_healthy()
        self.start_fault("power-loss", f"site:{site}")
        self.run_fault_command("wipe", f"site:{site}")
        self._destroyed_site = site
        time.sleep(FAULT_DURATION_S)

    def declare_destroyed_site_lost(self) -> None:
        """The operator's step for a feed whose position only the destroyed site's logs might have."""
        if self._destroyed_site:
            self.run_confirmed_command("disk", "declare-lost", self._destroyed_site)
            self.figures["declared_lost"], self._destroyed_site = self._destroyed_site, ""
