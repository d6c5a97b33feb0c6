"""A lab test case with the steps that the runbooks of docs/maintenance.md share."""

import atexit
import base64
import json
import os
import random
import re
import socket
import subprocess
import time
from collections.abc import Callable
from typing import Any

from lab_test_case import LabTestCase

WAIT_TIMEOUT_SECONDS = 240
Status = dict[str, Any]


def reserve_ports(count: int = 1) -> int:
    """Returns the first of `count` consecutive ports, which the kernel assigns to no socket while this process runs."""
    ports: list[int] = []
    while len(ports) < count:
        # With SO_REUSEADDR, a server may bind the port of a socket that does not listen.
        reservation = socket.socket()
        atexit.register(reservation.close)
        reservation.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
        try:
            reservation.bind(("127.0.0.1", ports[-1] + 1 if ports else 0))
        except OSError:
            if not ports:
                raise
            ports.clear()
        else:
            ports.append(reservation.getsockname()[1])
    return ports[0]


def find_free_addresses() -> list[str]:
    return [f"127.0.0.1:{reserve_ports()}" for _ in range(2)]


def make_address_options(host: str = "127.0.0.1") -> str:
    """For `controller add` and `move`."""
    ports = [reserve_ports() for _ in range(3)]
    return (
        f"--directory lab --peer-address {host}:{ports[0]} --etcd-peer-address {host}:{ports[1]} "
        f"--etcd-client-address 127.0.0.1:{ports[2]}"
    )


def has_finding(status: Status, code: str) -> bool:
    return any(finding["code"] == code for finding in status.get("findings", []))


def get_finding(status: Status, code: str) -> Status:
    finding: Status = next(finding for finding in status["findings"] if finding["code"] == code)
    return finding


def list_all_volumes(status: Status) -> list[Status]:
    return [*status["volumes"], *status["commitLogs"]]


def count_volume_copies(disk: Status) -> int:
    return int(disk["replicaCount"] - disk["commitLogReplicaCount"])


class MaintenanceTestCase(LabTestCase):
    def get_status(self) -> Status:
        status: Status = json.loads(self.run_program("bash", "-c", "twinstore status --json || true") or "{}")
        return status

    def wait_for_status(self, predicate: Callable[[Status], object]) -> Status:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not ((status := self.get_status()).get("disks") and predicate(status)):
            self.assertLess(time.monotonic(), deadline, (status.get("findings"), status.get("disks")))
            time.sleep(0.2)
        return status

    def wait_until_healthy(self) -> Status:
        return self.wait_for_status(lambda status: status.get("health") == "HEALTH_OK")

    def wait_for_disk(self, name: str, predicate: Callable[[Status], object]) -> None:
        self.wait_for_status(lambda status: any(disk["name"] == name and predicate(disk) for disk in status["disks"]))

    def wait_for_disk_state(self, name: str, state: str) -> None:
        self.wait_for_disk(name, lambda disk: disk.get("state") == f"COMPONENT_STATE_{state}")

    def write_records(self, name: str, value_bytes: int = 10) -> str:
        """Writes to every volume, and returns what read_records() must return."""
        keys = [f"{keyspace}/{name}/{index:03}" for keyspace in ("north", "south", "state") for index in range(200)]
        # Repairs compress their data, and a test that slows the link needs them to last.
        padding_length = max(0, value_bytes - len(name))
        generator = random.Random(name)  # A repeated call writes the same records.
        paddings = (base64.b64encode(generator.randbytes(padding_length)).decode()[:padding_length] for _ in keys)
        rows = "".join(f"{key},{name}{padding}\n" for key, padding in zip(keys, paddings, strict=True))
        (self.directory / "input.csv").write_text("key,value\n" + rows)
        self.run_command("import input.csv")
        records = self.read_records(name)
        self.assertEqual(len(records.splitlines()), len(keys))
        return records

    def read_records(self, name: str) -> str:
        return "".join(self.run_command(f"export {keyspace}/{name}/") for keyspace in ("north", "south", "state"))

    def confirm_command(self, line: str) -> str:
        """Returns the evidence."""
        self.assertIn("does not match", self.run_command(f"{line} --confirm 0", exit_code=1))
        for _ in range(5):
            evidence = self.run_command(line, exit_code=2)
            try:
                self.run_command(f"{line} --confirm {re.findall(r'--confirm (.+)', evidence)[0]}")
                return evidence
            except AssertionError as error:
                # A report that arrives between the two commands changes the evidence.
                if "does not match the current evidence" not in str(error):
                    raise
        self.fail(f"the evidence of `{line}` kept changing")

    def start_node(self, name: str, *options: str) -> subprocess.Popen[bytes]:
        command = ["twinstore", "node", "run", "--config", str(self.lab_directory / name / "config.toml"), *options]
        process = self.enterContext(subprocess.Popen(command, stderr=subprocess.DEVNULL))
        self.addCleanup(process.kill)
        return process

    def set_disk_capacity(self, capacity_mib: int, *nodes: str) -> None:
        """Restarts the nodes together, with that capacity for each of their disks."""
        for node in nodes:
            path = self.lab_directory / node / "topology.toml"
            topology = re.sub(r"capacity_mib = \d+\n", "", path.read_text())
            path.write_text(topology.replace("[storage]\n", f"[storage]\ncapacity_mib = {capacity_mib}\n"))
            self.inject_faults("kill", f"node:{node}")
        self.inject_faults("start", "all")

    def signal_process(self, name: str, signal_number: int) -> None:
        os.kill(int((self.lab_directory / name / "pid").read_text().split()[0]), signal_number)

    def inject_faults(self, action: str, *targets: str) -> None:
        for target in targets:
            self.run_lab("fault", action, target)
