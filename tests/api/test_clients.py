"""What is particular to the Python, TypeScript and Java clients, on a lab cluster."""

import dataclasses
import http.client
import multiprocessing
import shutil
import subprocess
import sys
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from unittest import mock

from client_driver import JAVA_COMMAND
from client_patches import delay_resends, rank_urls_in_order
from lab_test_case import REPOSITORY, LabTestCase
from twinstore import Add, Client, ClientConfig, Delete, Put, TwinstoreError, Value
from twinstore.connection_pool import ConnectionPool


class PythonClientTest(LabTestCase):
    def setUp(self) -> None:
        self.config = dataclasses.replace(ClientConfig.read_file(self.config_path), home_site="north")
        self.client = self.enterContext(Client(self.config, timeout=30))

    def get_value(self, key: str) -> Value | None:
        return self.client.get([key])[0].value

    def test_values_round_trip(self) -> None:
        values: dict[str, Value] = {"north/a": "Zoë 🚗", "south/b": b"\0\xff", "state/c": -(2**63), "state/d": ""}
        self.assertTrue(self.client.commit([Put(*item) for item in values.items()]).is_committed)
        self.assertEqual({record.key: record.value for record in self.client.get(list(values))}, values)
        self.assertEqual(self.client.commit([Delete("north/a")], {"state/c": 0}).conflicts[0].value, -(2**63))

    def test_transactions_reread_on_conflict(self) -> None:
        def increment_count(_: int) -> None:
            self.client.run_transaction(["state/n"], lambda records: [Put("state/n", int(records[0].value or 0) + 1)])

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(increment_count, range(40)))
        self.assertEqual(self.get_value("state/n"), 40)

    def test_forked_child_opens_its_own_connection(self) -> None:
        # Without hedges the parent has exactly one connection.
        self.enterContext(delay_resends(60))
        client = self.enterContext(
            Client(dataclasses.replace(self.config, sites={"north": self.config.sites["north"][:1]}), timeout=30)
        )
        client.commit([Put("north/fork", 1)])
        send_request = http.client.HTTPSConnection.request

        def find_first_connection() -> http.client.HTTPSConnection:
            with mock.patch("http.client.HTTPSConnection.request", autospec=True, side_effect=send_request) as request:
                self.assertEqual(client.get(["north/fork"])[0].value, 1)
            return request.call_args_list[0].args[0]

        parent_connection = find_first_connection()
        child = multiprocessing.get_context("fork").Process(
            target=lambda: self.assertIsNot(find_first_connection(), parent_connection)
        )
        child.start()
        child.join()
        self.assertEqual(child.exitcode, 0)
        self.assertEqual(client.get(["north/fork"])[0].value, 1)

    def test_scan_reads_every_page(self) -> None:
        keys = [f"south/scan/{index:02}" for index in range(25)]
        self.client.commit([Put(key, 1) for key in keys])
        self.assertEqual([record.key for record in self.client.scan("south/scan/", page_size=10)], keys)

    def test_scan_consents_to_stale_pages_only_on_request(self) -> None:
        with mock.patch.object(self.client, "_call_record_method", wraps=self.client._call_record_method) as call:
            for options in ({}, {"allow_stale_pages": True}):
                self.assertEqual(list(self.client.scan("south/absent/", **options)), [])
                self.assertEqual(call.call_args.args[1]["allowStalePages"], bool(options))

    def test_get_reply_is_bounded(self) -> None:
        self.client.commit([Put("north/large", "x" * (1 << 20))])
        self.assertEqual(len(self.client.get(["north/large"] * 15)), 15)
        with self.assertRaisesRegex(TwinstoreError, "invalid_argument.*16777216"):
            self.client.get(["north/large"] * 17)

    def test_get_returns_two_values_of_the_largest_size(self) -> None:
        for keys in (["north/{photo}/a", "north/{photo}/b"], ["north/{photo}/a", "south/photo"]):
            for key in keys:
                self.client.commit([Put(key, bytes(8 << 20))])
            self.assertEqual([record.value == bytes(8 << 20) for record in self.client.get(keys)], [True, True])

    def test_wrong_token_applies_nothing(self) -> None:
        with (
            Client(dataclasses.replace(self.config, token="wrong")) as client,
            self.assertRaises(TwinstoreError) as raised,
        ):
            client.commit([Put("north/refused", 1)])
        self.assertEqual(raised.exception.code, "unauthenticated")
        self.assertIsNone(self.get_value("north/refused"))


class FailoverTest(LabTestCase):
    def test_commits_fail_over_from_a_paused_site(self) -> None:
        config = dataclasses.replace(ClientConfig.read_file(self.config_path), home_site="north")
        client = self.enterContext(Client(config, timeout=30))
        client.commit([Add("north/sum", 1)])
        self.run_lab("fault", "pause", "site:north")
        self.assertEqual(client.commit([Add("north/sum", 1)]).durability, "DURABILITY_TWO_DISK_GROUPS")
        self.run_program("twinstore", "put", "north/cli", "text", "--home-site", "north", "--timeout", "30")
        self.run_lab("fault", "resume", "site:north")
        self.assertEqual(client.get(["north/sum"])[0].value, 2)


class SlowNodeTest(LabTestCase):
    def test_client_leaves_a_slow_node(self) -> None:
        config = ClientConfig.read_file(self.config_path)
        slow_url, other_url = config.sites["north"][:2]
        config = dataclasses.replace(config, sites={"north": [slow_url, other_url]}, home_site="north")
        self.run_lab("fault", "delay", "node:north-01", "--latency-ms", "100")
        deadline = time.monotonic() + 60
        while "NODES_SLOW" not in subprocess.getoutput(f"twinstore status --config {self.config_path}"):
            self.assertLess(time.monotonic(), deadline)
        with rank_urls_in_order():
            client = self.enterContext(Client(config, timeout=30))
            send = ConnectionPool.send_request
            with (
                mock.patch.object(ConnectionPool, "send_request", autospec=True, side_effect=send) as requests,
                delay_resends(30),
            ):
                for _ in range(20):
                    client.commit([Add("north/sum", 1)])
        urls = [call.args[1].url for call in requests.call_args_list]
        self.assertEqual((urls[0], urls[-1]), (slow_url, other_url))


class TypeScriptClientTest(LabTestCase):
    def test_node_suite(self) -> None:
        self.run_program("node", REPOSITORY / "clients/typescript/dist/test/client.test.js")


class JavaClientTest(LabTestCase):
    def test_java_suite(self) -> None:
        self.run_program(*JAVA_COMMAND, "-ea", "twinstore.client.ClientTest", self.config_path)

    def test_examples_of_the_manual(self) -> None:
        manual = (REPOSITORY / "docs/clients.md").read_text()
        shutil.copy(self.config_path, self.directory)
        (self.directory / "node_modules").mkdir()
        (self.directory / "node_modules/twinstore-client").symlink_to(REPOSITORY / "clients/typescript")
        for language, command, expected in (
            ("python", [sys.executable, "example.py"], "north/{c1}/points 2\n"),
            ("ts", ["node", "example.mjs"], "north/{c2}/license class D\n"),
            ("java", [*JAVA_COMMAND, "Example.java"], "north/{c3}/license class D\n"),
        ):
            with self.subTest(language):
                (self.directory / command[-1]).write_text(manual.split(f"```{language}\n")[1].partition("```")[0])
                self.assertEqual(self.run_program(*command), expected)


class TypeScriptBuildTest(unittest.TestCase):
    def test_builds_outside_the_checkout(self) -> None:
        source = REPOSITORY / "clients/typescript"
        copy = Path(self.enterContext(tempfile.TemporaryDirectory())) / "client"
        shutil.copytree(source, copy, ignore=shutil.ignore_patterns("node_modules", "dist"))
        (copy / "node_modules").symlink_to(source / "node_modules")
        subprocess.run(["npm", "run", "--silent", "build"], cwd=copy, check=True)
        subprocess.run(["node", "dist/src/index.js"], cwd=copy, check=True)


if __name__ == "__main__":
    unittest.main()
