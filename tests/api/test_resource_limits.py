"""Requests and connections beyond a node's descriptors and memory are served or refused, and stop nothing."""

import asyncio
import base64
import http.client
import json
import multiprocessing
import resource
import ssl
import subprocess
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.parse import urlsplit

from lab_test_case import LabTestCase

MEBIBYTE = 1 << 20
VALUE_BYTES = 8 * MEBIBYTE
SERVICE_PATH = "/twinstore.v1.RecordService/"


def encode_field(number: int, payload: bytes) -> bytes:
    """Returns a length-delimited protobuf field."""
    size, prefix = len(payload), bytearray([number << 3 | 2])
    while size >= 0x80:
        prefix.append(size & 0x7F | 0x80)
        size >>= 7
    return bytes(prefix) + bytes([size]) + payload


class NodeTestCase(LabTestCase):
    """Sends requests to the first node of North."""

    lab_options = "--nodes-per-site 2 --disk-groups 2 --disk-mode modelled"

    def setUp(self) -> None:
        config = json.loads(self.config_path.read_text())
        url = urlsplit(config["sites"]["north"][0])
        self.address = (str(url.hostname), int(url.port or 443))
        self.token = config["token"]
        self.tls = ssl.create_default_context(cafile=self.lab_directory / config["ca_file"])

    def start_request(self, method: str, body: object) -> http.client.HTTPSConnection:
        """`body` is protobuf if it is bytes, and otherwise is sent as JSON."""
        connection = http.client.HTTPSConnection(*self.address, context=self.tls, timeout=60)
        self.addCleanup(connection.close)
        headers = {
            "Authorization": f"Bearer {self.token}",
            "Content-Type": "application/proto" if isinstance(body, bytes) else "application/json",
            "Connect-Timeout-Ms": "60000",
        }
        connection.request(
            "POST", SERVICE_PATH + method, body if isinstance(body, bytes) else json.dumps(body), headers
        )
        return connection

    def call_method(self, method: str, body: object) -> tuple[int, bytes]:
        connection = self.start_request(method, body)
        response = connection.getresponse()
        result = response.status, response.read()
        connection.close()
        return result

    def put_value(self, key: str, value: dict[str, str]) -> None:
        status, body = self.call_method("Commit", {"transactionId": key, "mutations": [{"key": key, "put": value}]})
        self.assertEqual(status, 200, body)


class DescriptorLimitTest(NodeTestCase):
    @classmethod
    def run_lab(cls, *arguments: str) -> None:
        command = ["prlimit", "--nofile=1024", "twinstore-lab", *arguments, "--dir", str(cls.lab_directory)]
        subprocess.run(command, check=True, stdout=subprocess.DEVNULL)

    def setUp(self) -> None:
        super().setUp()
        _, hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
        resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))

    def test_idle_connections_leave_descriptors_for_disks(self) -> None:
        for _ in range(1000):
            self.start_request("GetRoutes", {}).getresponse().read()
        # These need new log segments and table files.
        for index in range(12):
            self.put_value(f"north/photo-{index}", {"text": "x" * VALUE_BYTES})
        for path in self.lab_directory.glob("*/log"):
            self.assertNotIn("Too many open files", path.read_text(errors="replace"), path)

    def test_connections_opened_at_once_are_all_answered(self) -> None:
        class HealthProtocol(asyncio.StreamReaderProtocol):
            # A later turn of this busy event loop could come after the node has closed the connection as idle.
            def connection_made(self, transport: asyncio.Transport) -> None:
                super().connection_made(transport)
                transport.write(b"GET /healthz HTTP/1.1\r\nHost: node\r\n\r\n")

        async def request_health() -> bytes:
            reader = asyncio.StreamReader()
            transport, _ = await asyncio.get_running_loop().create_connection(
                lambda: HealthProtocol(reader), *self.address, ssl=self.tls, ssl_handshake_timeout=240
            )
            line = await reader.readline()
            transport.close()
            return line

        async def request_all() -> Counter[str]:
            results = await asyncio.gather(*(request_health() for _ in range(50)), return_exceptions=True)
            return Counter(repr(result) for result in results)

        def run_client() -> None:
            barrier.wait()
            queue.put(asyncio.run(request_all()))

        # A single client process needs 10 s of CPU for the handshakes, which is the node's timeout for each.
        context = multiprocessing.get_context("fork")
        clients = [context.Process(target=run_client, daemon=True) for _ in range(40)]
        barrier, queue = context.Barrier(len(clients)), context.Queue()
        for client in clients:
            client.start()
        counts = sum((queue.get(timeout=300) for _ in clients), Counter())
        self.assertEqual(counts, {repr(b"HTTP/1.1 200 OK\r\n"): 2000}, counts)


class MemoryLimitTest(NodeTestCase):
    # The budget for large requests, the HTTP buffers, and the queues to three peers.
    MAX_PEAK_BYTES = 1536 * MEBIBYTE

    def read_node_sizes(self, file_name: str, field: str) -> list[int]:
        """Returns a field of each node's file in /proc, in bytes."""
        sizes = []
        for process in Path("/proc").glob("[0-9]*"):
            try:
                arguments = (process / "cmdline").read_text().split("\0")
                if arguments[1:3] == ["node", "run"] and str(self.directory) in " ".join(arguments):
                    sizes.append(int((process / file_name).read_text().split(f"{field}:")[1].split()[0]) << 10)
            except OSError:
                continue
        self.assertEqual(len(sizes), 4)
        return sizes

    def tearDown(self) -> None:
        self.assertLess(max(self.read_node_sizes("status", "VmHWM")), self.MAX_PEAK_BYTES)

    def test_nodes_use_no_huge_pages(self) -> None:
        self.assertEqual(self.read_node_sizes("smaps_rollup", "AnonHugePages"), [0] * 4)

    def count_statuses(self, method: str, body: object, request_count: int) -> Counter[int]:
        """Sends all requests before it reads any response body."""
        with ThreadPoolExecutor(64) as pool:
            connections = list(pool.map(lambda _: self.start_request(method, body), range(request_count)))
        responses = [connection.getresponse() for connection in connections]
        # Small requests are served while the large replies are unread.
        self.put_value(f"north/{self.id()}", {"text": ""})
        for connection in connections:
            connection.close()
        return Counter(response.status for response in responses)

    def test_unread_replies_are_bounded(self) -> None:
        self.put_value("north/photo", {"data": base64.b64encode(bytes(VALUE_BYTES)).decode()})
        self.assertEqual(self.count_statuses("Get", {"keys": ["north/photo"]}, 400).keys(), {200, 429})

    def test_replies_that_grow_in_json_are_bounded(self) -> None:
        mutation = encode_field(1, b"north/controls") + encode_field(2, encode_field(1, b"\x01" * VALUE_BYTES))
        self.assertEqual(self.call_method("Commit", encode_field(1, b"controls") + encode_field(3, mutation))[0], 200)
        self.assertEqual(self.count_statuses("Get", {"keys": ["north/controls"]}, 100).keys(), {200, 429})

    def test_scan_pages_are_bounded(self) -> None:
        self.put_value("north/{page}/1", {"text": "x" * VALUE_BYTES})
        self.assertEqual(self.count_statuses("Scan", {"prefix": "north/{page}/"}, 400).keys(), {200, 429})

    def test_nested_unknown_fields_are_counted(self) -> None:
        unknown_fields = b"\x78\x00" * (7 * MEBIBYTE)
        for padding in (unknown_fields, b"\x7b" + unknown_fields + b"\x7c"):
            mutation = encode_field(1, b"north/a") + encode_field(4, b"") + padding
            status, body = self.call_method("Commit", encode_field(1, b"unknown") + encode_field(3, mutation))
            self.assertEqual(status, 400)
            self.assertIn(b"more than 90000 elements", body)


if __name__ == "__main__":
    unittest.main()
