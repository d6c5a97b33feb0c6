"""The change feed, a restore to a moment and an undo, on a loaded cluster that loses a site."""

import itertools
import random
import threading
import unittest
from collections.abc import Iterable, Sequence
from concurrent.futures import ThreadPoolExecutor

from backup_test_case import BackupTestCase, wait_until
from twinstore import Add, Change, Delete, Mutation, Put, TwinstoreError, Value

KEYSPACES = ("north", "south", "state")
ACCOUNTS = [f"{keyspace}/account/{index}" for keyspace in KEYSPACES for index in range(10)]
LICENSES = [f"{keyspace}/license/{index}" for keyspace in KEYSPACES for index in range(400)]
COUNTER_COUNT = 8

Records = dict[str, Value | None]
Transaction = tuple[int, str, Sequence[Mutation]]


def apply_transactions(transactions: Iterable[Transaction]) -> Records:
    records: Records = {}
    for _, _, mutations in sorted(transactions, key=lambda transaction: transaction[0]):
        for mutation in mutations:
            match mutation:
                case Put(key, value):
                    records[key] = value
                case Add(key, delta):
                    records[key] = int(records.get(key) or 0) + delta
                case Delete(key):
                    records.pop(key, None)
    return records


class BackupUnderFailureTest(BackupTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 2 --disk-mode modelled"

    def setUp(self) -> None:
        self.history: list[Transaction] = []
        self.changes: list[Change] = []
        self.complete_version = 0
        self.is_load_stopped = threading.Event()
        self.is_feed_stopped = threading.Event()

    def commit(self, transaction_id: str, mutations: Sequence[Mutation]) -> int:
        """Resends until the transaction has committed, so the history is exact."""
        while True:
            try:
                version = self.client.commit(mutations, transaction_id=transaction_id).version
            except TwinstoreError as error:
                if error.code not in ("unavailable", "resource_exhausted") and not error.is_outcome_unknown:
                    raise
                continue
            self.history.append((version, transaction_id, mutations))
            return version

    def run_counter(self, counter_index: int) -> None:
        generator = random.Random(counter_index)
        for index in itertools.takewhile(lambda _: not self.is_load_stopped.is_set(), itertools.count()):
            transaction_id = f"counter{counter_index}-{index}"
            # The first accounts are far busier than the rest.
            source = ACCOUNTS[int(generator.random() ** 3 * len(ACCOUNTS))]
            target = generator.choice([account for account in ACCOUNTS if account != source])
            amount = generator.randint(1, 500)
            key = generator.choice(LICENSES[::2])
            write: Mutation = Delete(key) if generator.random() < 0.2 else Put(key, transaction_id)
            self.commit(transaction_id, [Add(source, -amount), Add(target, amount), write])

    def read_feed(self, token: str) -> None:
        for page in self.client.follow_changes("", token):
            late_changes = [change for change in page.changes if change.commit_version <= self.complete_version]
            self.assertEqual(late_changes, [])
            self.changes += page.changes
            self.complete_version = page.complete_version
            if self.is_feed_stopped.is_set():
                return

    def wait_for_commits(self, count: int) -> None:
        expected_count = len(self.history) + count
        wait_until(lambda: len(self.history) >= expected_count, f"{count} more transactions have committed")

    def run_bad_job(self) -> None:
        for index, account in enumerate(ACCOUNTS):
            keys = LICENSES[40 * index : 40 * index + 40]
            writes: list[Mutation] = [Delete(key) if key.endswith("3") else Put(key, "suspended") for key in keys]
            self.commit(f"renewal-{index}", [Add(account, 1_000_000), Put(f"state/notice/{index}", b"\0"), *writes])

    def check_feed(self) -> None:
        rebuilt = {change.record.key: change.record for change in self.changes}
        existing = sorted((record for record in rebuilt.values() if record.version), key=lambda record: record.key)
        self.assertTrue(existing == list(self.client.scan()))
        delivered = sorted((change.commit_version, change.transaction_id, change.record.key) for change in self.changes)
        expected = sorted(
            (version, transaction_id, mutation.key)
            for version, transaction_id, mutations in self.history
            for mutation in mutations
        )
        self.assertTrue([change for change in delivered if not change[1].startswith("undo:")] == expected)

    def check_undo(self, results: dict[str, str]) -> None:
        """A license that a counter wrote after the job has that write; everything else is as if no job had run."""
        expected = apply_transactions(entry for entry in self.history if not entry[1].startswith("renewal-"))
        self.assertTrue(self.scan_values("") == expected)
        self.assertEqual({results[key] for key in ACCOUNTS + LICENSES[1::2]}, {"reverted"})
        self.assertIn("changed", results.values())
        self.assertLessEqual({key for key, result in results.items() if result == "changed"}, set(LICENSES[::2]))

    def check_restore(self, version: int) -> None:
        self.run_backup(f"restore repository --at {version} --existing replace")
        expected = apply_transactions(entry for entry in self.history if entry[0] <= version)
        restored = self.scan_values("")
        self.assertTrue(restored == expected, f"at version {version}")
        job_count = sum(entry[0] <= version and entry[1].startswith("renewal-") for entry in self.history)
        self.assertEqual(sum(int(restored.get(key) or 0) for key in ACCOUNTS), job_count * 1_000_000)

    def test_feed_restore_and_undo(self) -> None:
        token = self.client.read_changes().next_token
        self.commit("setup", [Put(key, "valid") for key in LICENSES])
        with ThreadPoolExecutor(COUNTER_COUNT + 1) as executor:
            try:
                feed = executor.submit(self.read_feed, token)
                counters = [executor.submit(self.run_counter, index) for index in range(COUNTER_COUNT)]
                self.wait_for_commits(200)
                # New bases keep being copied throughout.
                follower = self.start_follower("repository --base-interval-days 0.0001")
                self.wait_for_backup("repository")
                self.wait_for_commits(500)
                self.run_lab("fault", "power-loss", "site:north")
                self.wait_for_commits(500)
                self.stop_follower(follower)
                self.run_bad_job()
                self.wait_for_commits(300)
                self.start_follower("repository --base-interval-days 0.0001")
                self.run_lab("fault", "start", "site:north")
                self.wait_for_commits(500)
                undo_version = self.commit("before-undo", [Put("state/marker", 1)])
                results = self.run_undo("repository renewal-", exit_code=2)
                self.wait_for_commits(200)
                self.is_load_stopped.set()
                for counter in counters:
                    counter.result()
                last_version = self.commit("last", [Put("state/marker", 2)])
                wait_until(lambda: self.complete_version >= last_version or feed.done(), "the feed is complete")
            finally:
                self.is_load_stopped.set()
                self.is_feed_stopped.set()
            feed.result()
        self.check_feed()
        self.check_undo(results)

        self.wait_for_backup("repository", last_version)
        [(first_version, _)] = self.list_periods("repository")
        job_versions = [entry[0] for entry in self.history if entry[1].startswith("renewal-")]
        generator = random.Random(1)
        for version in (first_version, job_versions[10], *generator.sample(range(first_version, undo_version), 4)):
            self.check_restore(version)


if __name__ == "__main__":
    unittest.main()
