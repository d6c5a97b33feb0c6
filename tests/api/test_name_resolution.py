"""A cluster whose topology has DNS names, in namespaces with their own loopback network and name servers."""

import json
import os
import re
import socket
import struct
import subprocess
import sys
import tempfile
import threading
import time
import unittest
from pathlib import Path

from lab_test_case import REPOSITORY

NAMESPACE_VARIABLE = "TWINSTORE_TEST_NAMESPACE"
NODES = ("north-01", "north-02", "south-01", "south-02")
CONTROLLERS = ("north-c1", "north-c2", "south-c1", "south-c2", "witness")
HOST_ADDRESSES = ("127.0.0.1", "127.0.0.4")
TIMEOUT_SECONDS = 180


class NameServer:
    """Resolves every name to HOST_ADDRESSES while `is_answering`, and otherwise drops the query."""

    def __init__(self, address: str, is_answering: bool) -> None:
        self.is_answering = is_answering
        self.socket = socket.socket(type=socket.SOCK_DGRAM)
        self.socket.bind((address, 53))
        threading.Thread(target=self.serve_queries, daemon=True).start()

    def serve_queries(self) -> None:
        while True:
            query, client = self.socket.recvfrom(512)
            question = query[12 : query.index(0, 12) + 5]
            addresses = HOST_ADDRESSES if question.endswith(struct.pack("!HH", 1, 1)) else ()
            header = query[:2] + struct.pack("!5H", 0x8580, 1, len(addresses), 0, 0)
            records = (struct.pack("!3HIH", 0xC00C, 1, 1, 0, 4) + socket.inet_aton(address) for address in addresses)
            if self.is_answering:
                self.socket.sendto(header + question + b"".join(records), client)


class NameResolutionTest(unittest.TestCase):
    servers: list[NameServer]

    @classmethod
    def setUpClass(cls) -> None:
        subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
        cls.servers = [NameServer(address, is_answering=False) for address in ("127.0.0.2", "127.0.0.3")]

    def setUp(self) -> None:
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="twinstore-dns-")))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        (self.directory / "resolv.conf").write_text("nameserver 127.0.0.2\nnameserver 127.0.0.3\n")
        subprocess.run(["mount", "--bind", self.directory / "resolv.conf", "/etc/resolv.conf"], check=True)
        self.addCleanup(subprocess.run, ["umount", "/etc/resolv.conf"], check=True)
        self.servers[0].is_answering = False
        self.servers[1].is_answering = True
        topology = (REPOSITORY / "deploy/single-machine.toml").read_text()
        topology = re.sub(r'peer_address = "127.0.0.1:(\d+)', r'peer_address = "host-\1.twinstore.test:\1', topology)
        topology_path = self.directory / "topology.toml"
        topology_path.write_text(topology)
        self.wait_for_command("init", str(topology_path), "--output", str(self.directory / "cluster"))

    def start_processes(self, *names: str) -> None:
        for name in names:
            directory = self.directory / "cluster" / name
            kind = "node" if name in NODES else "controller"
            command = ["twinstore", kind, "run", "--config", directory / "config.toml"]
            with (directory / "log").open("a") as log:
                self.processes[name] = self.enterContext(subprocess.Popen(command, stderr=log))
            self.addCleanup(self.processes[name].kill)

    def kill_processes(self, *names: str) -> None:
        for name in names:
            self.processes[name].kill()
            self.processes[name].wait()

    def wait_for_command(self, *arguments: str) -> str:
        """Repeats the command until it succeeds, and returns its output."""
        environment = {**os.environ, "TWINSTORE_CONFIG": str(self.directory / "cluster/client.json")}
        deadline = time.monotonic() + TIMEOUT_SECONDS
        command = ["twinstore", *arguments]
        while True:
            result = subprocess.run(command, capture_output=True, text=True, env=environment, check=False)
            if result.returncode == 0:
                return result.stdout
            self.assertLess(time.monotonic(), deadline, result.stdout + result.stderr)
            time.sleep(0.2)

    def test_cluster_starts_without_its_first_name_server_and_fails_over_without_any(self) -> None:
        self.start_processes(*NODES, *CONTROLLERS)
        self.wait_for_command("status")
        for address in HOST_ADDRESSES:
            socket.create_connection((address, 7051)).close()
        self.wait_for_command("put", "north/before", "1")

        self.servers[1].is_answering = False
        self.kill_processes("north-01", "north-02", "north-c1", "north-c2")
        self.wait_for_command("put", "north/during", "2")
        self.kill_processes("south-01")
        self.start_processes("south-01", "north-01", "north-02")
        self.wait_for_command("put", "north/after", "3")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while {volume.get("healthyCopies") for volume in self.list_volumes()} != {4}:
            self.assertLess(time.monotonic(), deadline, "the volumes were not rebuilt")
            time.sleep(0.2)
        self.assertEqual(self.wait_for_command("get", "north/during").split()[-1], '"2"')

    def test_controller_rejoins_without_any_name_server(self) -> None:
        self.start_processes(*NODES, *CONTROLLERS)
        self.wait_for_command("put", "north/before", "1")
        self.wait_for_command("status")
        self.servers[1].is_answering = False
        self.kill_processes("witness")
        self.start_processes("witness")
        config_path = str(self.directory / "cluster/witness/config.toml")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while not re.search(
            r"witness +(leader|follower)", self.wait_for_command("controller", "list", "--config", config_path)
        ):
            self.assertLess(time.monotonic(), deadline, "the witness did not rejoin")
            time.sleep(0.2)
        self.kill_processes("north-01", "north-02", "north-c1", "north-c2")
        self.wait_for_command("put", "north/after", "2")

    def test_start_neither_waits_for_a_cached_name_nor_ignores_sigterm(self) -> None:
        self.servers[1].is_answering = False
        # A lookup now outlasts TIMEOUT_SECONDS.
        with (self.directory / "resolv.conf").open("a") as file:
            file.write("nameserver 127.0.0.2\noptions timeout:30 attempts:5\n")
        (self.directory / "cluster/north-01/hosts").write_text("127.0.0.1 host-7051.twinstore.test\n")
        self.start_processes("north-02", "north-01")
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while "serves https" not in (self.directory / "cluster/north-01/log").read_text() or not any(
            path.name != str(self.processes["north-02"].pid)
            for path in Path(f"/proc/{self.processes['north-02'].pid}/task").iterdir()
        ):
            self.assertLess(time.monotonic(), deadline, "north-01 does not serve, or north-02 has no lookup thread")
            time.sleep(0.2)
        self.processes["north-02"].terminate()
        self.assertEqual(self.processes["north-02"].wait(TIMEOUT_SECONDS), 0)

    def list_volumes(self) -> list[dict[str, object]]:
        volumes: list[dict[str, object]] = json.loads(self.wait_for_command("volume", "list", "--json"))["volumes"]
        return volumes


if __name__ == "__main__":
    if NAMESPACE_VARIABLE not in os.environ:
        os.environ[NAMESPACE_VARIABLE] = "1"
        os.execvp("unshare", ["unshare", "--map-root-user", "--mount", "--net", sys.executable, *sys.argv])
    unittest.main()
