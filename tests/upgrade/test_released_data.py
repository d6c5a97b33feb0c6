"""Starts this build on everything that a released build stored until a power loss. See generate_archive.py."""

import unittest
from collections import Counter
from pathlib import Path

from archive_test_case import ArchiveTestCase, is_committed
from archived_cluster import CONTROLLERS, NODES, CallError


class ReleasedDataTest(ArchiveTestCase):
    archive = Path(__file__).with_name("format-2.tar.xz")

    def resend_transactions(self) -> None:
        for transaction in self.transactions:
            response = self.cluster.commit_request(transaction["request"])
            expected = transaction.setdefault("response", {**response, "outcome": "OUTCOME_COMMITTED"})
            for field in ("outcome", "version", "results"):
                self.assertEqual(response.get(field), expected.get(field), transaction["request"]["transactionId"])

    def check_south_copies(self) -> None:
        self.cluster.run_command("site", "drain", "north")
        self.cluster.wait_for_status(lambda status: all(row.get("ownerSite") == "south" for row in status["volumes"]))
        self.check_records()
        self.cluster.run_command("site", "undrain", "north")

    def test_outcomes_are_found_through_every_mutation(self) -> None:
        self.start_cluster()
        self.cluster.wait_until_healthy()
        self.check_versions_and_learn_outcomes()
        for transaction in filter(is_committed, self.transactions[:50]):
            request = transaction["request"]
            lookup = {"transactionId": request["transactionId"], "key": request["mutations"][-1]["key"]}
            outcome = self.cluster.wait_for_reply("RecordService/GetTransaction", lookup)
            self.assertEqual(outcome.get("version"), transaction["response"]["version"], lookup)
            if len(request["mutations"]) > 1:
                with self.assertRaisesRegex(CallError, "already_exists"):
                    self.cluster.call_api("RecordService/Commit", request | {"mutations": request["mutations"][::-1]})
        self.check_records()

    def test_changed_request_applies_nothing(self) -> None:
        """Format 2 stored an outcome only in the volume of the first mutation, which a changed request may not use."""
        self.start_cluster()
        self.cluster.wait_until_healthy()
        self.check_versions_and_learn_outcomes()
        applied_count = 0
        for index, transaction in enumerate(filter(is_committed, self.transactions)):
            request = transaction["request"]
            keyspace = request["mutations"][0]["key"].split("/")[0]
            mutation = {"key": f"{keyspace}/changed/{index}", "put": {"text": "changed"}}
            changed = {"transactionId": request["transactionId"], "mutations": [mutation]}
            try:
                response = self.cluster.call_api("RecordService/Commit", changed)
                applied_count += response["outcome"] == "OUTCOME_COMMITTED"
            except CallError as error:
                self.assertRegex(str(error), "already_exists|unavailable|resource_exhausted|deadline_exceeded|unknown")
        self.assertEqual(applied_count, 0)

    def test_keyspaces_can_be_split(self) -> None:
        """The splits wait for the migration and for undecided transactions. Old outcomes are still found."""
        self.start_cluster()
        volumes = self.cluster.wait_for_status(lambda status: status.get("isFailoverReady"))["volumes"]
        for keyspace, count in Counter(volume["keyspace"] for volume in volumes).items():
            self.cluster.run_command("keyspace", "split", keyspace, "--volumes", str(2 * count))
        self.cluster.wait_for_status(lambda status: len(status["volumes"]) == 2 * len(volumes))
        self.cluster.wait_until_healthy()
        self.check_versions_and_learn_outcomes()
        self.check_records()
        self.resend_transactions()
        self.check_south_copies()

    def test_cluster_and_backup_open_whole(self) -> None:
        self.start_cluster()
        self.assertEqual(self.cluster.wait_until_healthy()["clusterId"], self.history["clusterId"])
        self.assertIn("office-17", self.cluster.run_command("token", "list"))
        self.assertNotIn("DISKS_RESET", self.cluster.run_command("events"))
        self.check_versions_and_learn_outcomes()
        self.check_records()
        self.check_south_copies()

        # What the first start migrated must also survive a crash.
        self.cluster.kill_processes(*CONTROLLERS, *NODES)
        self.cluster.start_processes()
        self.cluster.wait_until_healthy()
        self.check_records()
        self.assertTrue(any("response" not in transaction for transaction in self.transactions))
        self.resend_transactions()
        self.check_records()

        self.cluster.run_command("backup", "verify", self.root / "backup")
        self.cluster.run_command("backup", "restore", self.root / "backup", "--existing", "replace")
        self.check_records(self.history["backupTransactionCount"])


class Format3DataTest(ReleasedDataTest):
    archive = Path(__file__).with_name("format-3.tar.xz")
    has_unchecked_base = True

    def test_repository_restores_its_moments(self) -> None:
        self.start_cluster()
        self.cluster.wait_until_healthy()
        location: tuple[Path | str, ...] = self.repository_location
        self.cluster.run_command("backup", "verify", *location)
        if self.has_unchecked_base:
            location += ("--accept-unchecked-base",)
        for count in (self.history["repositoryTransactionCount"], self.history["backupTransactionCount"]):
            version = self.transactions[count - 1]["response"]["version"]
            self.cluster.run_command("backup", "restore", *location, "--at", version, "--existing", "replace")
            self.check_records(count)


class Format4DataTest(Format3DataTest):
    archive = Path(__file__).with_name("format-4.tar.xz")
    has_unchecked_base = False

    def test_tokens_keep_their_prefixes(self) -> None:
        self.start_cluster()
        self.cluster.wait_until_healthy()
        secret = self.history["tokens"]["one-keyspace"]["secret"]
        for key in ("north/o1/a", "state/o1/a"):
            self.cluster.call_api("RecordService/Get", {"keys": [key]}, token=secret)
        with self.assertRaisesRegex(CallError, "permission_denied"):
            self.cluster.call_api("RecordService/Get", {"keys": ["north/o2/a"]}, token=secret)
        request = {"transactionId": "outside", "mutations": [{"key": "state/o1/a", "delete": {}}]}
        self.assertEqual(self.cluster.settle_request(request, secret).get("code"), "permission_denied")


class Format5DataTest(Format3DataTest):
    archive = Path(__file__).with_name("format-5.tar.xz")
    has_unchecked_base = False

    def test_outcomes_are_found_through_every_mutation(self) -> None:
        """Since format 5, the order of a resend's mutations does not matter."""
        self.start_cluster()
        self.cluster.wait_until_healthy()
        self.check_versions_and_learn_outcomes()
        for transaction in filter(is_committed, self.transactions[:50]):
            request, version = transaction["request"], transaction["response"]["version"]
            lookup = {"transactionId": request["transactionId"], "key": request["mutations"][-1]["key"]}
            self.assertEqual(self.cluster.wait_for_reply("RecordService/GetTransaction", lookup)["version"], version)
            resend = request | {"mutations": request["mutations"][::-1]}
            self.assertEqual(self.cluster.commit_request(resend)["version"], version)
        self.check_records()

    def test_named_outcomes_and_settings_are_kept(self) -> None:
        self.start_cluster()
        settings = {row["name"]: row["value"] for row in self.cluster.wait_until_healthy()["settings"]}
        self.assertEqual(settings["storage.outcome_retention_h"], "200")
        outcomes = []
        for call in self.history["namedCalls"]:
            # A new commit would succeed, so only a stored outcome explains the replies.
            name = {field: call["request"][field] for field in ("transactionId", "outcomeKey")}
            response = self.cluster.commit_request(name | {"mutations": [{"key": "south/named/absent", "delete": {}}]})
            for field in ("version", "nextAttempt"):
                self.assertEqual(response.get(field), call["response"].get(field), name)
            outcomes.append(response["outcome"])
        self.assertEqual(outcomes, ["OUTCOME_COMMITTED", "OUTCOME_CONDITION_FAILED", "OUTCOME_ABORTED"])


if __name__ == "__main__":
    unittest.main()
