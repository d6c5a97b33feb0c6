"""The Python and TypeScript clients and the example application, on a lab cluster."""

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

from lab_test_case import REPOSITORY, LabTestCase
from twinstore import Add, Client, ClientConfig, Delete, Put, Record, TwinstoreError, Value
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

    def test_resend_applies_once(self) -> None:
        self.assertIsNone(self.client.get_transaction("resend", "north/sum"))
        results = [self.client.commit([Add("north/sum", 5, True)], transaction_id="resend") for _ in range(2)]
        self.assertEqual(results[0].results, {"north/sum": 5})
        self.assertEqual(results, [self.client.get_transaction("resend", "north/sum")] * 2)

    def test_transactions_reread_on_conflict(self) -> None:
        def increment_count(_: int) -> None:
            self.client.run_transaction(["state/n"], lambda records: [Put("state/n", int(records[0].value or 0) + 1)])

        with ThreadPoolExecutor(8) as executor:
            list(executor.map(increment_count, range(40)))
        self.assertEqual(self.get_value("state/n"), 40)

    def test_second_run_of_a_transaction_returns_the_commit_of_the_first(self) -> None:
        mutations = [Add("state/rerun", 1)]

        def build_with_conflicts(records: list[Record]) -> list[Add]:
            """The first two rounds conflict, and the first has no mutations."""
            if records[0].value != 2:
                self.client.commit(mutations)
            return mutations if records[0].value else []

        first = self.client.run_transaction(["state/rerun"], build_with_conflicts, transaction_id="rerun")
        second = self.client.run_transaction(["state/rerun"], lambda _: mutations, transaction_id="rerun")
        self.assertEqual((second.version, self.get_value("state/rerun")), (first.version, 3))

    def test_second_run_with_other_mutations_fails(self) -> None:
        def run_put(client: Client, *mutations: Put) -> int:
            return client.run_transaction(["state/reuse"], lambda _: mutations, transaction_id="reuse").version

        first, second = Put("state/reuse", "first"), Put("state/reuse", "second")
        version = run_put(self.client, first)
        for client in (self.client, self.enterContext(Client(self.config, timeout=30))):
            for mutations in ([second], [first, Put("state/reuse-extra", 1)]):
                with self.assertRaisesRegex(TwinstoreError, f"already_exists.*reuse.1 at version {version}") as raised:
                    run_put(client, *mutations)
                self.assertFalse(raised.exception.is_outcome_unknown)
            self.assertEqual(run_put(client, first), version)
        self.assertEqual((self.get_value("state/reuse"), self.get_value("state/reuse-extra")), ("first", None))

    def test_rerun_builds_from_the_records_that_the_first_run_read(self) -> None:
        def increment_count(records: list[Record]) -> list[Put]:
            return [Put("state/once", int(records[0].value or 0) + 1)]

        results = [self.client.run_transaction(["state/once"], increment_count, transaction_id="once") for _ in "12"]
        self.assertEqual((results[1].version, self.get_value("state/once")), (results[0].version, 1))

    def test_rerun_skips_a_failed_round_that_mutated_another_keyspace(self) -> None:
        self.client.commit([Put("state/moved", "north")])

        def add_fee(records: list[Record]) -> list[Add]:
            if records[0].value == "north":
                self.client.commit([Put("state/moved", "south")])
            return [Add(f"{records[0].value}/moved-fee", 1)]

        for client in (self.client, self.enterContext(Client(self.config, timeout=30))):
            client.run_transaction(["state/moved"], add_fee, transaction_id="moved")
        self.assertEqual(self.get_value("south/moved-fee"), 1)

    def test_rerun_that_mutates_other_keyspaces_finds_the_earlier_commit(self) -> None:
        self.client.run_transaction(["north/permit"], lambda _: [Put("north/permit", 1)], transaction_id="permit")
        for mutations in ([Delete("state/permit"), Put("north/permit", 1)], [Put("south/permit", 1)]):
            with self.assertRaisesRegex(TwinstoreError, "already_exists.*permit.1 at version"):
                self.client.run_transaction(
                    ["north/permit"], mock.Mock(return_value=mutations), transaction_id="permit"
                )

    def test_rerun_skips_to_the_last_stored_round(self) -> None:
        def add_fee(records: list[Record]) -> list[Add]:
            if records[0].value != 12:
                self.client.commit([Add("state/busy", 1)])
            return [Add("north/busy-fee", 1)]

        first = self.client.run_transaction(["state/busy"], add_fee, transaction_id="busy")
        build_mutations = mock.Mock(side_effect=add_fee)
        with Client(self.config, timeout=30) as client:
            second = client.run_transaction(["state/busy"], build_mutations, transaction_id="busy")
        self.assertEqual((second.version, build_mutations.call_count), (first.version, 2))

    def test_exception_ends_a_transaction_only_if_its_records_are_current(self) -> None:
        def raise_value(records: list[Record]) -> list[Put]:
            if not records[0].version:
                self.client.commit([Put("north/license", "current")])
            raise LookupError(records[0].value)

        with self.assertRaisesRegex(LookupError, "current"):
            self.client.run_transaction(["north/license", "south/license"], raise_value)

    def test_rerun_whose_function_raises_reports_the_earlier_commit(self) -> None:
        def add_fee(records: list[Record]) -> list[Add]:
            if records[0].value != 2:
                self.client.commit([Add("state/debit", 1)])
            return [Add("north/debit-fee", 1)]

        version = self.client.run_transaction(["state/debit"], add_fee, transaction_id="debit").version
        with Client(self.config, timeout=30) as client:
            with self.assertRaisesRegex(TwinstoreError, f"already_exists.*debit.3 at version {version}") as raised:
                client.run_transaction(["state/debit"], mock.Mock(side_effect=ValueError), transaction_id="debit")
            self.assertEqual(raised.exception.transaction_id, "debit.3")
            self.assertTrue(client.run_transaction(["state/debit"], lambda _: [], transaction_id="debit").is_committed)

    def test_invalid_mutations_are_validated_like_an_exception(self) -> None:
        def check_mutation(name: str, mutation: Put, error_type: type[Exception]) -> None:
            keys = [f"north/invalid/{name}", f"south/invalid/{name}"]

            def build_mutations(records: list[Record]) -> list[Put]:
                if records[0].version:
                    return [Put(keys[1], 1)]
                self.client.commit([Put(keys[0], 1)])
                return [mutation]

            with self.assertRaises(error_type):
                self.client.run_transaction(keys, lambda _: [mutation], transaction_id=name)
            version = self.client.run_transaction(keys, build_mutations, transaction_id=name).version
            with self.assertRaisesRegex(TwinstoreError, f"already_exists.*{name}.1 at version {version}"):
                self.client.run_transaction(keys, lambda _: [mutation], transaction_id=name)

        check_mutation("keyspace", Put("invalid", 1), TwinstoreError)
        check_mutation("type", Put("north/a", value=True), TypeError)
        check_mutation("surrogate", Put("north/a", "\ud800"), UnicodeEncodeError)

    def test_exception_on_one_record_is_validated_only_if_that_is_cached(self) -> None:
        def raise_value(records: list[Record]) -> list[Put]:
            self.client.commit([Add("north/cached", 1)])
            raise LookupError(records[0].value)

        with self.assertRaisesRegex(TwinstoreError, "invalid_argument"):
            self.client.run_transaction(["north/cached"], lambda _: [Put("invalid", 1)], transaction_id="cached")
        with self.assertRaisesRegex(LookupError, "^1$"):
            self.client.run_transaction(["north/cached"], raise_value, transaction_id="cached")

    def test_forked_child_opens_its_own_connection(self) -> None:
        # Without hedges the parent has exactly one connection.
        self.enterContext(mock.patch("twinstore.dispatcher.MIN_HEDGE_DELAY_SECONDS", 60))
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

    def test_example_application(self) -> None:
        command = [
            sys.executable,
            str(REPOSITORY / "clients/python/register_vehicle.py"),
            "--config",
            "lab/client.json",
        ]
        for _ in range(2):
            self.run_program(*command, "north", "office17", "VIN1", "7ABC123")
        self.assertIn("another vehicle", self.run_program(*command, "south", "office9", "VIN2", "7ABC123", exit_code=1))
        self.assertEqual(self.get_value("north/ledger/office17"), 4500)
        refused_path = self.config_path.with_name("refused.json")
        refused_path.write_text(self.config_path.read_text().replace(self.config.token, "wrong"))
        rerun = self.run_program(*command[:-1], refused_path, "north", "office17", "VIN1", "7ABC123", exit_code=1)
        self.assertIn("an earlier one may have", rerun)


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
        with mock.patch("random.randrange", side_effect=lambda *bounds: len(bounds) - 1):
            client = self.enterContext(Client(config, timeout=30))
            send = ConnectionPool.send_request
            with (
                mock.patch.object(ConnectionPool, "send_request", autospec=True, side_effect=send) as requests,
                mock.patch("twinstore.dispatcher.MIN_HEDGE_DELAY_SECONDS", 30),
            ):
                for _ in range(20):
                    client.commit([Add("north/sum", 1)])
        urls = [call.args[1] for call in requests.call_args_list]
        self.assertEqual((urls[0], urls[-1]), (slow_url, other_url))


class TypeScriptClientTest(LabTestCase):
    def test_node_suite(self) -> None:
        self.run_program("node", REPOSITORY / "clients/typescript/dist/test/client.test.js")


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
