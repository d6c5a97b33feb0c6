"""The fixture of the tests that start this build on an archive of a released build's data."""

import hashlib
import json
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from archived_cluster import ArchivedCluster, Json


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


class ArchiveTestCase(unittest.TestCase):
    archive: Path

    def setUp(self) -> None:
        self.root = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="twinstore-upgrade-")))
        subprocess.run(["tar", "-xf", self.archive, "--no-same-owner", "-C", self.root], check=True)
        self.history: Json = json.loads((self.root / "history.json").read_text())
        self.transactions: list[Json] = self.history["transactions"]
        self.helper_runs: list[Json] = self.history.get("helperRuns", [])
        # Each run that began after the backups has one round at most.
        late_runs = self.helper_runs[self.history.get("backupHelperRunCount") :]
        self.late_rounds = [run["rounds"][0] for run in late_runs if run["rounds"]]
        self.repository_location = (self.root / "repository", "--key-file", self.root / "backup.key")
        self.cluster = self.enterContext(ArchivedCluster(self.root / "cluster"))
        client_path = self.cluster.directory / "client.json"
        client = json.loads(client_path.read_text())
        for field in client.keys() & {"ca_file", "crl_file"}:
            client[field] = str(self.cluster.directory / "ca" / Path(client[field]).name)
        client_path.write_text(json.dumps(client))
        # The archived certificates expire after two years.
        self.cluster.run_command("certificate", "renew", "--directory", self.cluster.directory)

    def start_cluster(self) -> None:
        self.cluster.start_processes()
        if (self.root / "repository").exists():
            # The archived map tracks a continuous backup, whose follower ended when the archive was made.
            self.cluster.wait_for_status(lambda status: status.get("backups") and status.get("isFailoverReady"))
            self.cluster.run_command("backup", "forget", "default")

    def start_empty_cluster(self) -> None:
        """Replaces the archived cluster, which must not be running."""
        shutil.rmtree(self.cluster.directory)
        topology = Path(__file__).with_name("topology.toml")
        subprocess.run(["twinstore", "init", topology, "--output", self.cluster.directory], check=True)
        self.cluster.start_processes()
        self.cluster.wait_until_healthy()

    def check_records(self, transaction_count: int | None = None) -> None:
        """Expects the state after the first `transaction_count` transactions, or after the whole history."""
        transactions = self.transactions[:transaction_count] + (self.late_rounds if transaction_count is None else [])
        self.check_export(self.history.get("initialRecords", {}) | compute_records(transactions))

    def check_export(self, expected: dict[str, Json]) -> None:
        actual = self.cluster.export_records()
        differences = {
            key: f"{describe_value(actual.get(key))}, expected {describe_value(expected.get(key))}"
            for key in actual.keys() | expected.keys()
            if actual.get(key) != expected.get(key)
        }
        self.assertFalse(differences)

    def check_versions_and_learn_outcomes(self) -> None:
        """An unacknowledged transaction counts as committed if its first write is present."""
        learned_count = 0
        transactions = self.transactions + self.late_rounds
        keys = [transaction["request"]["mutations"][0]["key"] for transaction in transactions]
        records = self.cluster.wait_for_reply("RecordService/Get", {"keys": keys})["records"]
        for transaction, record in zip(transactions, records, strict=True):
            version = record.get("version", "0")
            if "response" in transaction:
                self.assertEqual(
                    version, transaction["response"].get("version", "0"), transaction["request"]["transactionId"]
                )
            elif version != "0":
                transaction["response"] = {"outcome": "OUTCOME_COMMITTED", "version": version, "results": []}
                learned_count += 1
        self.assertGreater(learned_count, 0, "a transaction that every volume prepared is committed")
