"""No transaction of the format 4 archive applies again. See generate_format4_archive.py for its history."""

import dataclasses
import time
import unittest
from collections.abc import Callable
from pathlib import Path

from archive_test_case import ArchiveTestCase, is_committed
from archived_cluster import TRANSIENT_CODES, WAIT_TIMEOUT_SECONDS, Json
from twinstore import Add, Client, ClientConfig, Mutation, Put, TwinstoreError

REFUSAL_CODES = ("already_exists", "failed_precondition", "invalid_argument", "permission_denied")


def summarize_reply(reply: Json) -> Json:
    return {field: reply[field] for field in ("code", "outcome", "version", "results") if reply.get(field)}


def has_committed(run: Json) -> bool:
    """A round without mutations only validates what a failed function has read."""
    return any(is_committed(item) and item["request"]["mutations"] for item in run["rounds"])


def list_mutations(run: Json) -> list[Mutation]:
    return [Add(run["feeKey"], 1), *(Put(key, "text") for key in run["plateKeys"])]


def list_other_plates(run: Json) -> list[Mutation]:
    return [Add(run["feeKey"], 1), *(Put(f"{key}-other", "text") for key in reversed(run["plateKeys"]))]


def list_mutations_in_one_keyspace(run: Json, keyspace: str) -> list[Mutation]:
    return [Add(f"{keyspace}/{run['feeKey'].partition('/')[2]}-moved", 1)]


class ReleasedOutcomeTest(ArchiveTestCase):
    archive = Path(__file__).with_name("format-4.tar.xz")

    def setUp(self) -> None:
        super().setUp()
        self.secrets = {name: token["secret"] for name, token in self.history["tokens"].items()}

    def open_archive(self) -> None:
        self.start_cluster()
        self.cluster.wait_until_healthy()
        self.check_versions_and_learn_outcomes()
        self.check_records()

    def list_plain_commits(self, *restore_effects: str) -> list[Json]:
        commits = [commit for commit in self.history["plainCommits"] if commit["restoreEffect"] in restore_effects]
        self.assertTrue(commits)
        return commits

    def resend_commit(self, commit: Json) -> Json:
        return summarize_reply(self.cluster.settle_request(commit["request"], self.secrets[commit["token"]]))

    def check_stored_reply_or_refusal(self, commit: Json) -> None:
        reply = self.resend_commit(commit)
        if reply.get("code") not in REFUSAL_CODES:
            self.assertEqual(reply, summarize_reply(commit["response"]), commit["request"])

    def rerun_helper(self, client: Client, run: Json, mutations: list[Mutation]) -> int | None:
        """Returns the version of the commit that the helper reports, or None for a refusal."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while True:
            try:
                return client.run_transaction(
                    run["keys"], lambda _: mutations, transaction_id=run["transactionId"]
                ).version
            except TwinstoreError as error:
                if error.code in REFUSAL_CODES:
                    return None
                if error.code not in TRANSIENT_CODES or time.monotonic() > deadline:
                    raise

    def connect_clients(self) -> dict[str, Client]:
        config = ClientConfig.read_file(self.cluster.directory / "client.json")
        return {
            name: self.enterContext(Client(dataclasses.replace(config, token=secret), timeout=30))
            for name, secret in self.secrets.items()
        }

    def rerun_committed_helpers(self, runs: list[Json], build_mutations: Callable[[Json], list[Mutation]]) -> None:
        clients = self.connect_clients()
        committed_runs = [run for run in runs if has_committed(run)]
        self.assertGreater(len(committed_runs), 50)
        for run in committed_runs:
            version = self.rerun_helper(clients[run["token"]], run, build_mutations(run))
            if version is not None:
                self.assertEqual(
                    build_mutations(run), list_mutations(run), "other mutations were reported as committed"
                )
                self.assertEqual(str(version), run["rounds"][-1]["response"]["version"], run["transactionId"])

    def test_plain_resend_gets_the_stored_reply(self) -> None:
        self.open_archive()
        for commit in self.list_plain_commits("none"):
            self.assertEqual(self.resend_commit(commit), summarize_reply(commit["response"]), commit["request"])
        for commit in self.list_plain_commits("kept"):
            self.check_stored_reply_or_refusal(commit)
        for commit in self.list_plain_commits("partlyReverted"):
            self.assertIn(self.resend_commit(commit).get("code"), REFUSAL_CODES, commit["request"])
        self.check_records()

        # A reverted transaction may run again, once, and is never reported as committed without its write.
        for commit in self.list_plain_commits("reverted"):
            reply = self.resend_commit(commit)
            self.assertEqual(self.resend_commit(commit), reply)
            key = commit["request"]["mutations"][0]["key"]
            record = self.cluster.wait_for_reply("RecordService/Get", {"keys": [key]})["records"][0]
            self.assertEqual(record.get("value"), None if "code" in reply else {"integer": "1"}, key)
            self.assertEqual(record.get("version", "0"), reply.get("version", "0"), key)

    def test_delayed_round_of_a_released_helper_applies_nothing(self) -> None:
        self.open_archive()
        for run in self.helper_runs:
            for item in run["rounds"]:
                if "response" not in item or not item["request"]["mutations"]:
                    continue
                reply = self.resend_commit(item | {"token": run["token"]})
                if reply.get("code") not in REFUSAL_CODES:
                    for field in ("outcome", "version"):
                        self.assertEqual(reply.get(field, "0"), item["response"].get(field, "0"), item["request"])
        self.check_records()

    def test_rerun_of_a_committed_helper_applies_nothing(self) -> None:
        self.open_archive()
        self.rerun_committed_helpers(self.helper_runs, list_mutations)
        self.rerun_committed_helpers(self.helper_runs, list_other_plates)
        for keyspace in ("north", "south", "state"):
            self.rerun_committed_helpers(
                self.helper_runs, lambda run, name=keyspace: list_mutations_in_one_keyspace(run, name)
            )
        # The office's token has been replaced by a wider one.
        self.rerun_committed_helpers([run | {"token": "office-17"} for run in self.helper_runs], list_mutations)
        self.check_records()

    def test_rerun_of_an_uncommitted_helper_applies_at_most_once(self) -> None:
        self.open_archive()
        clients = self.connect_clients()
        runs = [run for run in self.helper_runs if not has_committed(run)]
        self.assertTrue(runs)
        for run in runs:
            client = clients[run["token"]]
            version = self.rerun_helper(client, run, list_mutations(run))
            self.assertEqual(self.rerun_helper(client, run, list_mutations(run)), version, run["transactionId"])
            (fee,) = client.get([run["feeKey"]])
            self.assertEqual((fee.version, fee.value), (version, 1) if version else (0, None), run["transactionId"])

    def check_restore_into_another_cluster(self, transaction_count: int, *arguments: str | Path) -> None:
        self.start_empty_cluster()
        self.cluster.run_command("backup", "restore", *arguments)
        self.check_records(transaction_count)
        self.secrets = {
            name: self.cluster.create_token(f"new-{name}", *token["options"])
            for name, token in self.history["tokens"].items()
        }
        for transaction in self.transactions[:transaction_count]:
            if is_committed(transaction):
                self.check_stored_reply_or_refusal(transaction | {"token": "admin"})
        for commit in self.list_plain_commits("none", "kept", "partlyReverted"):
            if is_committed(commit):
                self.check_stored_reply_or_refusal(commit)
        self.rerun_committed_helpers(self.helper_runs[: self.history["backupHelperRunCount"]], list_mutations)
        self.check_records(transaction_count)

    def test_backup_brings_its_outcomes_into_another_cluster(self) -> None:
        self.check_restore_into_another_cluster(self.history["backupTransactionCount"], self.root / "backup")

    def test_repository_brings_its_outcomes_into_another_cluster(self) -> None:
        self.check_restore_into_another_cluster(self.history["repositoryTransactionCount"], *self.repository_location)


if __name__ == "__main__":
    unittest.main()
