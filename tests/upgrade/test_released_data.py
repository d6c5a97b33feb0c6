"""Starts this build on everything that a released build stored until a power loss. See generate_archive.py."""

import hashlib
import json
import subprocess
import tempfile
import unittest
from pathlib import Path

from archived_cluster import CONTROLLERS, NODES, ArchivedCluster, CallError, Json


def is_committed(transaction: Json) -> bool:
    return bool(transaction.get("response", {}).get("outcome") == "OUTCOME_COMMITTED")


def compute_records(transactions: list[Json]) -> dict[str, Json]:
    """Applies the committed transactions in the order of their versions."""
    records: dict[str, Json] = {}
    for transaction in sorted(filter(is_committed, transactions), key=lambda item: int(item["response"]["version"])):
        for mutation in transaction["request"]["mutations"]:
            key = mutation["key"]
            if "put" in mutation:
                records[key] = mutation["put"]
            elif "add" in mutation:
                records[key] = {
                    "integer": str(int(records.get(key, {}).get("integer", 0)) + int(mutation["add"]["delta"]))
                }
            else:
                records.pop(key, None)
    return records


def describe_value(value: Json | None) -> str:
    text = json.dumps(value)
    return text if len(text) < 100 else hashlib.sha256(text.encode()).hexdigest()


class ReleasedDataTest(unittest.TestCase):
    archive = Path(__file__).with_name("format-2.tar.xz")

    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="twinstore-upgrade-")))
        subprocess.run(["tar", "-xf", self.archive, "--no-same-owner", "-C", self.root], check=True)
        self.history: Json = json.loads((self.root / "history.json").read_text())
        self.transactions: list[Json] = self.history["transactions"]
        self.cluster = self.enterContext(ArchivedCluster(self.root / "cluster"))
        client_path = self.cluster.directory / "client.json"
        client = json.loads(client_path.read_text())
        for field in client.keys() & {"ca_file", "crl_file"}:
            client[field] = str(self.cluster.directory / "ca" / Path(client[field]).name)
        client_path.write_text(json.dumps(client))
        # The archived certificates expire after two years.
        self.cluster.run_command("certificate", "renew", "--directory", self.cluster.directory)

    def check_records(self, transactions: list[Json]) -> None:
        actual = self.cluster.export_records()
        expected = compute_records(transactions)
        differences = {
            key: f"{describe_value(actual.get(key))}, expected {describe_value(expected.get(key))}"
            for key in actual.keys() | expected.keys()
            if actual.get(key) != expected.get(key)
        }
        self.assertFalse(differences)

    def read_first_version(self, transaction: Json) -> str:
        request = {"keys": [transaction["request"]["mutations"][0]["key"]]}
        return str(self.cluster.wait_for_reply("RecordService/Get", request)["records"][0].get("version", "0"))

    def check_versions_and_learn_outcomes(self) -> None:
        """An unacknowledged transaction counts as committed if its first write is present."""
        learned_count = 0
        for transaction in self.transactions:
            version = self.read_first_version(transaction)
            if "response" in transaction:
                self.assertEqual(
                    version, transaction["response"].get("version", "0"), transaction["request"]["transactionId"]
                )
            elif version != "0":
                transaction["response"] = {"outcome": "OUTCOME_COMMITTED", "version": version, "results": []}
                learned_count += 1
        self.assertGreater(learned_count, 0, "a transaction that every volume prepared is committed")

    def resend_transactions(self) -> None:
        for transaction in self.transactions:
            response = self.cluster.commit_request(transaction["request"])
            expected = transaction.setdefault("response", {**response, "outcome": "OUTCOME_COMMITTED"})
            for field in ("outcome", "version", "results"):
                self.assertEqual(response.get(field), expected.get(field), transaction["request"]["transactionId"])

    def check_south_copies(self) -> None:
        self.cluster.run_command("site", "drain", "north")
        self.cluster.wait_for_status(lambda status: all(row.get("ownerSite") == "south" for row in status["volumes"]))
        self.check_records(self.transactions)
        self.cluster.run_command("site", "undrain", "north")

    def start_cluster(self) -> None:
        self.cluster.start_processes()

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
        self.check_records(self.transactions)

    def test_changed_request_is_expected_to_apply_under_an_id_of_format_2(self) -> None:
        """Known issue E7: format 2 stored an outcome only in the volume of the first mutation."""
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
        # Later formats detect every changed request.
        if self.archive != ReleasedDataTest.archive:
            self.assertEqual(applied_count, 0)
            return
        self.assertGreater(applied_count, 0, "the bug is fixed: require applied_count == 0 for every format")
        self.skipTest(f"expected failure: {applied_count} changed requests committed under used ids")

    def test_cluster_and_backup_open_whole(self) -> None:
        self.start_cluster()
        self.assertEqual(self.cluster.wait_until_healthy()["clusterId"], self.history["clusterId"])
        self.assertIn("office-17", self.cluster.run_command("token", "list"))
        self.assertNotIn("DISKS_RESET", self.cluster.run_command("events"))
        self.check_versions_and_learn_outcomes()
        self.check_records(self.transactions)
        self.check_south_copies()

        # What the first start migrated must also survive a crash.
        self.cluster.kill_processes(*CONTROLLERS, *NODES)
        self.cluster.start_processes()
        self.cluster.wait_until_healthy()
        self.check_records(self.transactions)
        self.assertTrue(any("response" not in transaction for transaction in self.transactions))
        self.resend_transactions()
        self.check_records(self.transactions)

        self.cluster.run_command("backup", "verify", self.root / "backup")
        self.cluster.run_command("backup", "restore", self.root / "backup", "--existing", "replace")
        self.check_records(self.transactions[: self.history["backupTransactionCount"]])


class Format3DataTest(ReleasedDataTest):
    archive = Path(__file__).with_name("format-3.tar.xz")

    def start_cluster(self) -> None:
        """The archived map tracks a continuous backup, whose follower ended when the archive was made."""
        super().start_cluster()
        self.cluster.wait_for_status(lambda status: "BACKUP_BEHIND" in json.dumps(status) and status["isFailoverReady"])
        self.cluster.run_command("backup", "forget", "default")

    def test_repository_restores_its_moments(self) -> None:
        self.start_cluster()
        self.cluster.wait_until_healthy()
        location = (self.root / "repository", "--key-file", self.root / "backup.key")
        self.cluster.run_command("backup", "verify", *location)
        for count in (self.history["repositoryTransactionCount"], self.history["backupTransactionCount"]):
            transactions = self.transactions[:count]
            version = transactions[-1]["response"]["version"]
            self.cluster.run_command("backup", "restore", *location, "--at", version, "--existing", "replace")
            self.check_records(transactions)


if __name__ == "__main__":
    unittest.main()
