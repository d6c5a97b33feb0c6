"""The rule for transaction ids, through the Python client and the command, on a lab cluster."""

import contextlib
import dataclasses
import json
import random
import re
import shlex
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from typing import Any
from unittest import mock

from lab_test_case import LabTestCase
from twinstore import Add, Client, ClientConfig, Delete, Mutation, Put, Record, TwinstoreError, Value
from twinstore.dispatcher import Dispatcher


def refuse_debit(_: list[Record]) -> list[Mutation]:
    raise LookupError("insufficient funds")


class TransactionIdTest(LabTestCase):
    def setUp(self) -> None:
        self.config = ClientConfig.read_file(self.config_path)
        self.client = self.enterContext(Client(self.config, timeout=30))

    def get_value(self, key: str) -> Value | None:
        return self.client.get([key])[0].value

    def create_writer(self, name: str, *prefixes: str) -> tuple[Client, str]:
        """Returns a client that may read everything but write only `prefixes`, and the command's option for it."""
        options = "".join(f" --prefix {prefix}" for prefix in prefixes)
        options += "".join(f" --read-prefix {keyspace}/" for keyspace in ("north", "south", "state"))
        token = json.loads(self.run_command(f"token create {name} --role writer{options} --json"))["token"]
        path = self.config_path.with_name(f"{name}.json")
        path.write_text(json.dumps(json.loads(self.config_path.read_text()) | {"token": token}))
        return self.enterContext(Client(dataclasses.replace(self.config, token=token), timeout=30)), f"--config {path}"

    @contextlib.contextmanager
    def assert_earlier_commit(self, version: int) -> Iterator[None]:
        with self.assertRaisesRegex(TwinstoreError, f"^already_exists.*{version}") as raised:
            yield
        self.assertFalse(raised.exception.is_outcome_unknown)

    def interrupt_commit(self, call: Callable[[], object]) -> tuple[TwinstoreError, Callable[[], Any]]:
        """Returns the error of `call`, whose Commit is held back, and a function that delivers that request."""
        call_method = Dispatcher.call_method
        held_calls = []

        def hold_commit(*arguments: Any, **options: Any) -> object:  # noqa: ANN401
            if arguments[1] != "RecordService/Commit":
                return call_method(*arguments, **options)
            held_calls.append(lambda: call_method(*arguments, **options))
            raise TwinstoreError("deadline_exceeded", "no reply")

        with mock.patch.object(Dispatcher, "call_method", hold_commit), self.assertRaises(TwinstoreError) as raised:
            call()
        return raised.exception, held_calls[0]

    def test_name_commits_once_whatever_the_mutations_and_the_token(self) -> None:
        name = {"transaction_id": "once", "outcome_key": "north/once/receipt"}
        narrow, _ = self.create_writer("once", "north/once/", "south/once/")
        self.assertIsNone(self.client.get_transaction(**name))
        mutations = [Add("south/once/sum", 5, True), Put("north/once/a", 1)]
        first = narrow.commit(mutations, **name)
        self.assertEqual(first.results, {"south/once/sum": 5})
        self.assertEqual(self.client.commit(mutations[::-1], {"north/once/a": 1}, attempt=9, **name), first)
        self.assertEqual(self.client.get_transaction(**name), first)
        self.assertEqual(self.client.get_transaction("once", "south/once/sum"), first)
        for other in ([mutations[0]], [Put("state/once", 1)]):
            with self.assert_earlier_commit(first.version):
                self.client.commit(other, **name)
        self.assertEqual((self.get_value("south/once/sum"), self.get_value("state/once")), (5, None))
        self.assertTrue(narrow.commit(mutations, transaction_id="once", outcome_key="north/once/other"))
        self.assertEqual(self.get_value("south/once/sum"), 10)

    def test_plain_commit_applies_once_in_each_keyspace(self) -> None:
        first = self.client.commit([Add("north/plain/a", 5)], transaction_id="plain")
        self.assertEqual(self.client.commit([Add("north/plain/a", 5)], transaction_id="plain"), first)
        self.assertEqual(self.client.get_transaction("plain", "north/plain/a"), first)
        with self.assert_earlier_commit(first.version):
            self.client.commit([Add("north/plain/b", 5)], transaction_id="plain")
        self.assertTrue(self.client.commit([Add("south/plain/a", 5)], transaction_id="plain"))

    def test_failed_condition_ends_only_its_attempt(self) -> None:
        key = "north/attempt"
        name = {"transaction_id": "attempt", "outcome_key": key}
        self.client.commit([Put(key, "taken")])
        failed = self.client.commit([Put(key, "delayed")], {key: 0}, **name)
        self.assertEqual((bool(failed), failed.conflicts[0].value, failed.next_attempt), (False, "taken", 1))
        self.client.commit([Delete(key)])
        # Its condition now holds, but its caller has seen it fail.
        self.assertFalse(self.client.commit([Put(key, "delayed")], {key: 0}, **name))
        self.assertTrue(self.client.commit([Put(key, "next")], {key: 0}, attempt=failed.next_attempt, **name))
        self.assertEqual(self.get_value(key), "next")

    def test_name_of_an_error_settles_each_kind_of_call(self) -> None:
        narrow, _ = self.create_writer("settle", "north/settle/")
        key = "north/settle/fee"
        fee = [Add(key, 1)]
        calls: list[Callable[[str], object]] = [
            lambda _: narrow.commit(fee),
            lambda _: self.client.commit(fee),
            lambda name: self.client.commit(fee, transaction_id=name),
            lambda _: narrow.run_transaction(["north/settle/license"], lambda _: fee),
            lambda name: self.client.run_transaction(["state/fee"], lambda _: fee, transaction_id=name),
            lambda _: narrow.run_transaction(["state/fee"], lambda _: fee, outcome_key=key),
        ]
        for index, call in enumerate(calls):
            error, deliver_request = self.interrupt_commit(lambda: call(f"aborted-{index}"))  # noqa: B023
            self.assertTrue(self.client.abort_transaction(error.transaction_id, error.outcome_key).is_aborted)
            self.assertEqual(deliver_request()["outcome"], "OUTCOME_ABORTED")

            error, deliver_request = self.interrupt_commit(lambda: call(f"committed-{index}"))  # noqa: B023
            name = {"transaction_id": error.transaction_id, "outcome_key": error.outcome_key}
            version = int(deliver_request()["version"])
            self.assertEqual(self.client.get_transaction(**name).version, version)
            self.assertEqual(self.client.abort_transaction(**name).version, version)
            self.assertEqual(self.client.commit(fee, **name).version, version)
            self.assertEqual(self.get_value(key), index + 1)

    def test_id_alone_never_applies_a_commit_of_the_library_again(self) -> None:
        narrow, _ = self.create_writer("alone", "north/alone/")
        fee = [Add("north/alone/fee", 1)]
        error, deliver_request = self.interrupt_commit(lambda: self.client.commit(fee))
        version = int(deliver_request()["version"])
        self.assertEqual(self.client.commit(fee, transaction_id=error.transaction_id).version, version)
        result = self.client.run_transaction(["state/fee"], lambda _: fee, transaction_id="alone")
        self.assertEqual(self.client.get_transaction("alone", fee[0].key), result)
        self.assertEqual(self.client.commit(fee, transaction_id="alone"), result)
        error, deliver_request = self.interrupt_commit(lambda: narrow.commit(fee))
        deliver_request()
        with self.assertRaisesRegex(TwinstoreError, "invalid_argument.*outcomeKey"):
            narrow.commit(fee, transaction_id=error.transaction_id)
        self.assertEqual(self.get_value(fee[0].key), 3)

    def test_rerun_returns_the_commit_whatever_the_failed_attempts_mutated(self) -> None:
        def add_fee(records: list[Record]) -> list[Add]:
            """The first attempts conflict; the very first has no mutations, and the others mutate another keyspace."""
            if records[0].value == 8:
                return [Add("south/busy-fee", 1)]
            self.client.commit([Add("state/busy", 1)])
            return [Add("north/busy-fee", 1)] if records[0].value else []

        first = self.client.run_transaction(["state/busy"], add_fee, transaction_id="busy")
        build_mutations = mock.Mock(side_effect=add_fee)
        second = self.client.run_transaction(["state/busy"], build_mutations, transaction_id="busy")
        self.assertEqual((second, build_mutations.call_count), (first, 1))
        self.assertEqual((self.get_value("south/busy-fee"), self.get_value("north/busy-fee")), (1, None))

    def test_rerun_that_changes_or_fails_reports_the_earlier_commit(self) -> None:
        narrow, _ = self.create_writer("debit", "north/debit/")
        key = "north/debit/balance"

        def debit_balance(records: list[Record]) -> list[Put]:
            return [Put(key, int(records[-1].value or 0) - 2)]

        with self.assertRaises(LookupError):
            narrow.run_transaction([key], refuse_debit, transaction_id="debit")
        version = narrow.run_transaction([key], debit_balance, transaction_id="debit").version
        for client in (narrow, self.client):
            for build_mutations in (debit_balance, refuse_debit, lambda _: [Put("south/debit", 1)]):
                with self.assert_earlier_commit(version):
                    client.run_transaction([key], build_mutations, transaction_id="debit")
                with self.assert_earlier_commit(version):
                    client.run_transaction(["state/a", key], build_mutations, transaction_id="debit", outcome_key=key)
            self.assertTrue(client.run_transaction([key], lambda _: [], transaction_id="debit"))
        self.assertEqual((self.get_value(key), self.get_value("south/debit")), (-2, None))

    def test_offices_may_share_an_id_and_a_key_that_they_only_read(self) -> None:
        for office in ("office1", "office2"):
            key = f"north/{office}/fee"
            client, _ = self.create_writer(office, f"north/{office}/")
            add_fee = mock.Mock(return_value=[Add(key, 1)])
            with self.assertRaisesRegex(TwinstoreError, "permission_denied.*outcomeKey"):
                client.run_transaction(["state/fee"], add_fee, transaction_id="receipt-1")
            for _ in range(2):
                client.run_transaction(["state/fee"], add_fee, transaction_id="receipt-1", outcome_key=key)
            self.assertEqual(self.get_value(key), 1)

    def test_exception_ends_a_transaction_only_if_its_records_are_current(self) -> None:
        def raise_value(records: list[Record]) -> list[Put]:
            if not records[0].version:
                self.client.commit([Put("north/license", "current")])
            raise LookupError(records[0].value)

        with self.assertRaisesRegex(LookupError, "current"):
            self.client.run_transaction(["north/license", "south/license"], raise_value)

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
            with self.assert_earlier_commit(version):
                self.client.run_transaction(keys, lambda _: [mutation], transaction_id=name)

        check_mutation("keyspace", Put("invalid", 1), TwinstoreError)
        check_mutation("type", Put("north/a", value=True), TypeError)
        check_mutation("surrogate", Put("north/a", "\ud800"), UnicodeEncodeError)
        self.client.commit([Put("north/invalid/text", "text")])
        check_mutation("add", Add("north/invalid/text", 1), TwinstoreError)

    def test_concurrent_runs_and_aborts_agree_on_one_outcome(self) -> None:
        """Each run mutates another key. Returns of a commit, errors and the records must all tell the same."""

        def run_or_abort(seed: int) -> tuple[int, int]:
            """Returns a transaction's number, and the version of its commit or 0 for an abort."""
            generator = random.Random(seed)
            number = seed // 6
            name = {"transaction_id": f"race-{number}", "outcome_key": "south/race/receipt"}
            if generator.random() < 0.1:
                return number, self.client.abort_transaction(**name).version
            fee = Add(f"{generator.choice(['north', 'south', 'state'])}/race/{number}", 1)
            try:
                return number, self.client.run_transaction(
                    [f"state/race-count/{number // 2}"],
                    lambda records: [fee, Add(records[0].key, 1)],
                    **name,
                ).version
            except TwinstoreError as error:
                if error.code == "already_exists":
                    return number, int(re.findall(r"\d{16}", error.message)[0])
                self.assertIn("can never commit", error.message)
                return number, 0

        with ThreadPoolExecutor(12) as executor:
            outcomes = set(executor.map(run_or_abort, range(240)))
        self.assertEqual(len(outcomes), 40)
        records = [
            record for keyspace in ("north", "south", "state") for record in self.client.scan(f"{keyspace}/race/")
        ]
        self.assertCountEqual(
            [(int(record.key.rpartition("/")[2]), record.version, record.value) for record in records],
            [(number, version, 1) for number, version in outcomes if version],
        )

    def test_command_shows_aborts_and_retries_a_transaction(self) -> None:
        name = "--transaction-id command --outcome-key north/command"
        show = "transaction show command --outcome-key north/command"
        self.assertIn("no outcome", self.run_command(show, exit_code=2))
        self.assertIn("--attempt 1", self.run_command(f"put north/command a --if-version 1 {name}", exit_code=2))
        self.assertIn("already failed", self.run_command(f"put north/command a {name}", exit_code=2))
        output = self.run_command(f"put north/command a {name} --attempt 1")
        self.assertEqual(self.run_command(show), output)
        self.assertEqual(self.run_command(show.replace("show", "abort"), exit_code=2), output)
        self.assertIn("never will", self.run_command("transaction abort never --outcome-key north/"))
        self.assertIn("never will", self.run_command("put north/command b --transaction-id never", exit_code=2))
        self.assertEqual(self.get_value("north/command"), "a")

    def test_options_that_the_command_prints_repeat_its_commit(self) -> None:
        _, config_option = self.create_writer("printed", "north/printed/")
        for key in ("north/printed/{c1} $HOME", "north/printed/O'Neil\x1b1"):
            request = shlex.quote(json.dumps({"mutations": [{"key": key, "add": {"delta": "1"}}]}))
            line = f"printf %s {request} | twinstore commit - {config_option}"
            output = self.run_program("bash", "-c", f"{line} >/dev/full", exit_code=3)
            [options] = re.findall("again with (.*); it applies", output)
            self.assertIn("committed", self.run_program("bash", "-c", f"{line} {options}"))
            self.assertEqual(self.get_value(key), 1)


if __name__ == "__main__":
    unittest.main()
