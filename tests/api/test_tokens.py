"""Tokens with prefixes and an expiry, and the read log, on a lab cluster."""

import dataclasses
import datetime
import json
import time
import unittest
from collections.abc import Callable
from unittest import mock

from lab_test_case import LabTestCase
from twinstore import Add, Client, ClientConfig, Delete, Put, TwinstoreError
from twinstore.records import JsonObject


class TokenTestCase(LabTestCase):
    def setUp(self) -> None:
        self.config = ClientConfig.read_file(self.config_path)
        self.admin = self.enterContext(Client(self.config, timeout=30))

    def create_client(self, name: str, options: str) -> Client:
        """Writes NAME.json, and returns once every node knows the token."""
        token = self.run_command(f"token create {name} {options}").strip()
        config = dataclasses.replace(self.config, token=token)
        (self.directory / f"{name}.json").write_text(json.dumps(dataclasses.asdict(config) | {"crl_file": ""}))
        deadline = time.monotonic() + 30
        for url in (url for urls in config.sites.values() for url in urls):
            with Client(dataclasses.replace(config, sites={"any": [url]}, home_site=""), timeout=30) as client:
                while self.get_error_code(lambda: client.call_admin("GetStatus")) and time.monotonic() < deadline:
                    time.sleep(0.05)
        return self.enterContext(Client(config, timeout=30))

    @staticmethod
    def get_error_code(call: Callable[[], object]) -> str | None:
        try:
            call()
        except TwinstoreError as error:
            return error.code
        return None


class TokenTest(TokenTestCase):
    def test_ranges_and_snapshots_stay_within_the_prefixes(self) -> None:
        self.admin.commit([Put("north/{r1}/fee", 7), Put("south/{r1}/fee", 8), Put("north/{r2}/secret", 9)])
        office = self.create_client("ranges", "--role writer --prefix north/{r1}/ --prefix south/{r1}/")
        lines = self.run_command("aggregate north/{r1}/ south/{r1}/ --config ranges.json").splitlines()
        self.assertEqual([line.split()[1:] for line in lines[1:]], [["1", "1", "7"], ["1", "1", "8"]])
        for arguments in ("aggregate north/", "aggregate north/{r1}/ north/{r2}/"):
            self.assertIn("not within one prefix", self.run_command(f"{arguments} --config ranges.json", 1))
        put = "put north/{r1}/license x --config ranges.json --if-empty"
        self.assertIn("outside the prefixes", self.run_command(put + " north/{r2}/", 1))
        self.assertIn("south/{r1}/fee", self.run_command(put + " south/{r1}/", 2))
        self.run_command(put + " north/{r1}/hold/")
        with self.admin.open_snapshot(["north/"]) as snapshot:
            request = {"prefix": "north/{r2}/", "aggregate": True, **snapshot._position}
            self.assertEqual(self.get_error_code(lambda: office._scan_page(request)), "permission_denied")

    def test_helpers_of_two_keyspaces_may_share_an_id(self) -> None:
        for site in ("north", "south"):
            office = self.create_client(f"{site}-fees", f"--role writer --prefix {site}/fees/ --read-prefix state/")
            mutations = [Add(f"{site}/fees/ledger", 4500)]
            for _ in range(2):
                office.run_transaction(
                    ["state/fee"],
                    lambda _, result=mutations: result,
                    transaction_id="receipt-1",
                    outcome_key=f"{site}/fees/ledger",
                )
            self.assertEqual(office.get([f"{site}/fees/ledger"])[0].value, 4500)

    def test_rerun_with_a_forbidden_mutation_reports_the_earlier_commit(self) -> None:
        office = self.create_client("mover", "--role writer --prefix north/mover/")

        def run_put(key: str) -> str | None:
            return self.get_error_code(
                lambda: office.run_transaction(["north/mover/a"], lambda _: [Put(key, 1)], transaction_id="move")
            )

        codes = [run_put(key) for key in ("north/other", "north/mover/a", "north/other")]
        self.assertEqual(codes, ["permission_denied", None, "already_exists"])

    def test_helper_whose_function_raises_reports_only_the_commit_of_its_own_office(self) -> None:
        payer, other = (
            self.create_client(name, f"--role writer --prefix north/{name}/ --read-prefix state/")
            for name in ("payer", "neighbour")
        )
        mutations = [Add("north/payer/fee", 1)]
        with self.assertRaisesRegex(TwinstoreError, "permission_denied.*outcomeKey"):
            payer.run_transaction(["state/fee"], lambda _: mutations, transaction_id="debit")
        payer.run_transaction(["state/fee"], lambda _: mutations, transaction_id="debit", outcome_key="north/payer/fee")
        refuse_debit = mock.Mock(side_effect=ValueError)
        with self.assertRaisesRegex(TwinstoreError, "already_exists"):
            payer.run_transaction(["state/fee"], refuse_debit, transaction_id="debit", outcome_key="north/payer/fee")
        with self.assertRaises(ValueError):
            other.run_transaction(
                ["state/fee"], refuse_debit, transaction_id="debit", outcome_key="north/neighbour/fee"
            )

    def test_prefixes_limit_every_request(self) -> None:
        self.admin.commit([Put(key, 1) for key in ("north/own/a", "north/own/b", "north/owner", "north/x", "state/y")])
        office = self.create_client("office", "--role writer --prefix north/own/ --read-prefix state/")

        def scan(request: JsonObject) -> JsonObject:
            return office._call_record_method("Scan", request)

        self.assertTrue(office.commit([Put("north/own/c", 1)], {"state/absent": 0}).is_committed)
        self.assertEqual([record.value for record in office.get(["north/own/a", "state/y"])], [1, 1])
        self.assertEqual(len(list(office.scan("north/own/", page_size=1))), 3)
        self.assertEqual(len(office.search(start_key="north/own/b", end_key="north/own/c").records), 1)
        self.assertTrue(office.read_changes("north/own/").next_token)
        page_token = self.admin._call_record_method("Scan", {"prefix": "north/", "limit": 1})["nextPageToken"]
        denied_calls: dict[str, Callable[[], object]] = {
            "get": lambda: office.get(["north/own/a", "north/owner"]),
            "put": lambda: office.commit([Put("north/own/a", 2), Put("north/x", 2)]),
            "write to a read prefix": lambda: office.commit([Delete("state/y")]),
            "condition": lambda: office.commit([Put("north/own/a", 2)], {"north/x": 0}),
            "conditions only": lambda: office.commit([], {"north/x": 0}),
            "outcome": lambda: office.get_transaction("id", "north/x"),
            "outcome key": lambda: office.commit([Put("north/own/a", 2)], transaction_id="id", outcome_key="state/y"),
            "keyspace name": lambda: office.commit([Put("north/own/a", 2)], transaction_id="id", outcome_key="north/"),
            "lookup by outcome key": lambda: office.get_transaction("id", outcome_key="north/x"),
            "abort under a read prefix": lambda: office.abort_transaction("id", "state/y"),
            "shorter prefix": lambda: office.search("north/own"),
            "open range": lambda: office.search(start_key="north/own/"),
            "page token": lambda: scan({"prefix": "north/", "pageToken": page_token}),
            "partitions": lambda: scan({"partitionCount": 2}),
            "stored outcomes": lambda: scan({"outcomeKeyspace": "state"}),
            "feed": lambda: office.read_changes("north/"),
            "feed of outcomes": lambda: office._call_record_method(
                "ReadChanges", {"prefix": "north/own/", "includesOutcomes": True}
            ),
            "token list": lambda: office.call_admin("ListTokens"),
        }
        for name, call in denied_calls.items():
            self.assertEqual(self.get_error_code(call), "permission_denied", name)
        foreign_page = {"prefix": "north/own/", "pageToken": page_token}
        self.assertEqual(self.get_error_code(lambda: scan(foreign_page)), "invalid_argument")
        self.assertEqual([record.value for record in self.admin.get(["north/own/a", "north/x", "state/y"])], [1] * 3)
        self.assertIn('"north/own/" "state/" (read)', self.run_command("token list"))

    def test_outcome_of_another_token_shows_no_key_outside_the_prefixes(self) -> None:
        self.admin.commit([Put("south/secret", "text")])
        self.admin.commit([Put("south/own/a", 1)], {"south/secret": 0}, transaction_id="conflict")
        self.admin.commit([Add("south/own/n", 1, True), Add("south/sum", 7, True)], transaction_id="sums")
        failing_adds = [Add("south/secret", 1), Add("south/own/a", 1)]
        self.get_error_code(lambda: self.admin.commit(failing_adds, transaction_id="type-error"))
        office = self.create_client("outcomes", "--role reader --prefix south/own/")
        conflict, sums = (
            office.get_transaction("conflict", "south/own/a"),
            office.get_transaction("sums", "south/own/n"),
        )
        assert conflict is not None and sums is not None
        self.assertEqual((conflict.is_committed, conflict.conflicts, sums.results), (False, [], {"south/own/n": 1}))
        with self.assertRaisesRegex(TwinstoreError, "invalid_argument") as raised:
            office.get_transaction("type-error", "south/own/a")
        self.assertNotIn("secret", raised.exception.message)
        self.assertEqual(
            self.get_error_code(lambda: office.abort_transaction("id", "south/own/a")), "permission_denied"
        )

    def test_token_uses_an_id_only_for_its_own_prefixes(self) -> None:
        offices = [f"north/office{number}/" for number in range(3)]
        clients = [
            self.create_client(f"ids{index}", f"--role writer --prefix {prefix} --prefix state/ids/")
            for index, prefix in enumerate(offices)
        ]
        versions = []
        for client, prefix in zip(clients, offices, strict=True):
            self.assertIsNone(client.get_transaction("shared-id", prefix + "fee"))
            versions.append(
                client.commit(
                    [Add(prefix + "fee", 1), Add("state/ids/sum", 1)],
                    transaction_id="shared-id",
                    outcome_key=prefix + "fee",
                )
            )
        for client, prefix, first in zip(clients, offices, versions, strict=True):
            mutations = [Add(prefix + "fee", 1), Add("state/ids/sum", 1)]
            for sender in (client, self.admin):
                self.assertEqual(
                    sender.commit(mutations, transaction_id="shared-id", outcome_key=prefix + "fee"), first
                )
                self.assertEqual(sender.get_transaction("shared-id", prefix + "fee"), first)
                with self.assertRaisesRegex(TwinstoreError, "already_exists"):
                    sender.commit([Add(prefix + "other", 1)], transaction_id="shared-id", outcome_key=prefix + "fee")
            self.assertEqual(client.get_transaction("shared-id", outcome_key=prefix + "fee"), first)
        self.assertEqual(self.admin.get(["state/ids/sum"])[0].value, len(offices))
        with self.assertRaisesRegex(TwinstoreError, "failed_precondition"):
            self.admin.get_transaction("shared-id", "state/ids/sum")

    def test_rerun_with_a_wider_token_applies_nothing(self) -> None:
        narrow = self.create_client("narrow", "--role writer --prefix north/narrow/")
        wide = self.create_client("wide", "--role writer --prefix north/narrow/ --prefix north/wide/")
        keys = ["north/narrow/sum", "north/wide/sum"]
        narrow.run_transaction(keys[:1], lambda _: [Add(keys[0], 1)], transaction_id="widened")
        for client in (wide, self.admin):
            with self.assertRaisesRegex(TwinstoreError, "already_exists"):
                client.run_transaction(keys[:1], lambda _: [Add(key, 1) for key in keys], transaction_id="widened")
        self.assertEqual([record.value for record in self.admin.get(keys)], [1, None])

    def test_lookup_returns_the_outcome_of_the_token_that_mutated_its_key(self) -> None:
        office = self.create_client("lookup", "--role writer --prefix north/lookup/")
        office_key, central_key = "north/lookup/a", "north/lookup/b"
        for office_version, central_version in ((1, 0), (0, 1), (0, 0)):
            transaction_id = f"lookup-{office_version}-{central_version}"
            first = office.commit(
                [Put(office_key, 1)],
                {"north/lookup/absent": office_version},
                transaction_id=transaction_id,
                outcome_key=office_key,
            )
            second = self.admin.commit(
                [Put(central_key, 1), Put("north/renewal", 1)],
                {"north/lookup/absent": central_version},
                transaction_id=transaction_id,
            )
            for client in (office, self.admin):
                self.assertEqual(client.get_transaction(transaction_id, office_key), first)
            self.assertEqual(self.admin.get_transaction(transaction_id, central_key), second)

    def test_lookup_ignores_an_earlier_token_that_did_not_mutate_its_key(self) -> None:
        first, second = (
            self.create_client(name, f"--role writer --prefix north/common/ --prefix north/{name}/")
            for name in ("first", "second")
        )
        commit = first.commit([Put("north/common/a", 1)], transaction_id="common", outcome_key="north/first/a")
        failure = second.commit(
            [Put("north/common/b", 1), Put("north/second/b", 1)],
            {"north/common/absent": 1},
            transaction_id="common",
            outcome_key="north/second/b",
        )
        self.assertEqual((commit.is_committed, failure.is_committed), (True, False))
        self.assertEqual(self.admin.get_transaction("common", "north/common/a"), commit)
        self.assertEqual(self.admin.get_transaction("common", "north/common/b"), failure)

    def test_writer_cannot_restore(self) -> None:
        self.admin.commit([Put("state/restored", "old")])
        self.run_command("backup create backup")
        self.admin.commit([Put("state/restored", "new")])
        self.create_client("writer", "--role writer")
        self.assertIn(
            "admin", self.run_command("backup restore backup --existing replace --config writer.json", exit_code=1)
        )
        self.assertEqual(self.admin.get(["state/restored"])[0].value, "new")

    def test_token_expires(self) -> None:
        lasting = self.create_client("lasting", "--role admin --expires 2099-01-01")
        self.assertIsNone(self.get_error_code(lambda: lasting.get(["north/a"])))
        self.assertIn("last admin token", self.run_command("token revoke admin", exit_code=1))
        expiry = datetime.datetime.now(datetime.UTC) + datetime.timedelta(seconds=10)
        token = self.run_command(f"token create brief --role reader --expires {expiry:%Y-%m-%dT%H:%M:%SZ}").strip()
        time.sleep(max(0, expiry.timestamp() - time.time()))
        with (
            Client(dataclasses.replace(self.config, token=token), timeout=30) as brief,
            self.assertRaisesRegex(TwinstoreError, f"unauthenticated.*expired at {expiry:%F %T} UTC"),
        ):
            brief.get(["north/a"])

    def test_invalid_limits_are_refused(self) -> None:
        for options, message in {
            "--role admin --prefix north/": "admin token cannot have prefixes",
            "--role reader --prefix north": "does not start with a keyspace",
            "--role reader --prefix north/" + "x" * 251: "257 bytes",
            "--role reader --expires 2001-01-01": "in the past",
            "--role reader --expires tomorrow": "not a time",
        }.items():
            self.assertIn(message, self.run_command(f"token create invalid {options}", exit_code=1))


class ReadLogTest(TokenTestCase):
    lab_options = '--extra-topology audit.read_log="reads.log"'

    def test_reads_are_logged_before_their_replies(self) -> None:
        page_keys = [f"north/page/{index:03}" for index in range(101)]
        page_version = self.admin.commit([Put(key, 1) for key in page_keys], transaction_id="page").version
        clerk = self.create_client("clerk", "--role writer")
        clerk.get(['north/"quoted"\n'])
        clerk.search("north/page/", limit=2)
        clerk.search("north/page/", limit=101)
        clerk.search("north/nobody/")
        clerk.search(start_key="north/x", end_key="north/y")
        clerk.commit([Put("north/a", 1)], {"north/page/007": 0}, transaction_id="failed")
        clerk.commit([], {"north/absent": 0}, transaction_id="held")
        clerk.get_transaction("unknown", "north/a")
        token = clerk.read_changes("north/fed").next_token
        version = clerk.commit([Put("north/unread", 1), Put("north/fed", 1)], transaction_id="blind").version
        next(page for page in clerk.follow_changes("north/fed", token) if page.changes)
        paths = list(self.lab_directory.glob("**/reads.log"))
        entries = [json.loads(line) for path in paths for line in path.read_text().splitlines()]
        # A hedged request is logged by each node that answers it.
        expected_entries: list[JsonObject] = [
            {"method": "Get", "keys": ['north/"quoted"\n']},
            {"method": "Scan", "prefix": "north/page/", "keys": ["north/page/000", "north/page/001"]},
            {
                "method": "Scan",
                "prefix": "north/page/",
                "first_key": "north/page/000",
                "last_key": "north/page/100",
                "count": 101,
            },
            {"method": "Scan", "prefix": "north/nobody/", "keys": []},
            {"method": "Scan", "prefix": "", "start_key": "north/x", "end_key": "north/y", "keys": []},
            {"method": "ReadChanges", "prefix": "north/fed", "keys": []},
            {"method": "ReadChanges", "prefix": "north/fed", "keys": ["north/fed"]},
            {"method": "Commit", "transaction_id": "failed", "keys": ["north/page/007"]},
            {"method": "Commit", "transaction_id": "held", "keys": ["north/absent"]},
            {"method": "GetTransaction", "transaction_id": "unknown", "key": "north/a", "keys": []},
            {"token": "admin", "transaction_id": "page", "changed_keys": page_keys, "version": str(page_version)},
            {"transaction_id": "blind", "changed_keys": ["north/unread", "north/fed"], "version": str(version)},
        ]
        varying = {"time": None, "request_id": None}
        defaults = {"token": "clerk", "address": "127.0.0.1", "method": "Commit", "keys": []}
        for fields in expected_entries:
            fields.update({name: value for name, value in defaults.items() if name not in fields})
            if "count" in fields:
                del fields["keys"]
        self.assertEqual(
            {json.dumps(entry | varying, sort_keys=True) for entry in entries},
            {json.dumps(fields | varying, sort_keys=True) for fields in expected_entries},
        )

        for path in paths:
            path.rename(path.with_suffix(".1"))
            path.mkdir()
        with self.assertRaisesRegex(TwinstoreError, "cannot write its read log"):
            clerk.get(["north/page/000"], timeout=5)
        for path in paths:
            path.rmdir()
        clerk.get(["north/page/001"])
        self.assertIn("north/page/001", "".join(path.read_text() for path in paths if path.exists()))


if __name__ == "__main__":
    unittest.main()
