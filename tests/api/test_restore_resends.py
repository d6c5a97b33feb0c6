"""A resend after a restore applies once, and its answer is true."""

import ctypes
import json
import shutil
import subprocess
import unittest
from contextlib import nullcontext
from pathlib import Path
from unittest import mock

from lab_test_case import LabTestCase
from twinstore import Add, Client, ClientConfig, Put, Record, TwinstoreError
from twinstore.records import JsonObject

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --disk-mode modelled"


class Hash128(ctypes.Structure):
    _fields_ = (("low", ctypes.c_uint64), ("high", ctypes.c_uint64))


def hash_body(body: bytes) -> str:
    compute_hash = ctypes.CDLL("libxxhash.so.0").XXH3_128bits
    compute_hash.restype = Hash128
    result = compute_hash(body, ctypes.c_size_t(len(body)))
    return f"{result.high:016x}{result.low:016x}"


class RestoreResendTest(LabTestCase):
    lab_options = LAB_OPTIONS
    new_cluster: str

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        directory = cls.directory / "new"
        cls.addClassCleanup(
            lambda: subprocess.run(["twinstore-lab", "down", "--destroy", "--dir", directory], check=True)
        )
        subprocess.run(["twinstore-lab", "up", *LAB_OPTIONS.split(), "--dir", directory], check=True)
        cls.new_cluster = f"--config {directory / 'client.json'}"

    def add(self, transaction_id: str, delta: int, *keys: str, cluster: str = "", exit_code: int = 0) -> str:
        request = {
            "transactionId": transaction_id,
            "mutations": [{"key": key, "add": {"delta": delta}} for key in keys],
        }
        return self.run_command(f"commit - --json {cluster}", stdin=json.dumps(request), exit_code=exit_code)

    def get_integer(self, key: str, cluster: str = "") -> int:
        return int(self.run_command(f"get {key} --raw {cluster}"))

    def get_outcome(self, transaction_id: str, key: str) -> str:
        config = json.loads(self.config_path.read_text())
        output = self.run_program(
            *f"curl --silent --cacert {self.config_path.parent / config['ca_file']}".split(),
            *("--header", f"Authorization: Bearer {config['token']}", "--header", "Content-Type: application/json"),
            *("--data", json.dumps({"transactionId": transaction_id, "key": key})),
            f"{config['sites']['north'][0]}/twinstore.v1.RecordService/GetTransaction",
        )
        return str(json.loads(output)["outcome"])

    def check_resends(self, name: str, cluster: str) -> None:
        """The cluster holds the transaction that added 100, and not the one that added 7."""
        key = f"north/{name}/sum"
        self.assertEqual(self.get_integer(key, cluster), 100)
        for _ in range(2):
            self.assertIn("OUTCOME_COMMITTED", self.add(f"{name}-100", 100, key, cluster=cluster))
            self.assertIn("OUTCOME_COMMITTED", self.add(f"{name}-7", 7, key, cluster=cluster))
            self.assertEqual(self.get_integer(key, cluster), 107)

    def create_backup_between_adds(self, name: str) -> None:
        self.add(f"{name}-100", 100, f"north/{name}/sum")
        self.run_command(f"backup create {name} north/{name}/")
        self.add(f"{name}-7", 7, f"north/{name}/sum")

    def test_helper_rerun_finds_a_commit_that_a_second_restore_reinstated(self) -> None:
        key = "north/reinstated/balance"
        config = ClientConfig.read_file(self.config_path)
        client = self.enterContext(Client(config, timeout=30))

        def pay_fee(payer: Client) -> None:
            payer.run_transaction(
                [key], lambda records: [Put(key, int(records[0].value or 0) - 45)], transaction_id="fee"
            )

        client.commit([Put(key, 1000)])
        self.run_command("backup create unpaid north/reinstated/")
        pay_fee(client)
        self.run_command("backup create paid north/reinstated/")
        for name in ("unpaid", "paid"):
            client.commit([Put(key, 1)])
            self.run_command(f"backup restore {name} --existing replace")
            with self.assertRaisesRegex(TwinstoreError, "already_exists") if name == "paid" else nullcontext():
                pay_fee(client)
            self.assertEqual(self.get_integer(key), 955)

    def test_helper_rerun_with_other_keys_replaces_a_reverted_commit(self) -> None:
        def put_receipt(number: int) -> None:
            with Client(ClientConfig.read_file(self.config_path), timeout=30) as client:
                mutations = [Put(f"north/receipt/{number}", "paid")]
                client.run_transaction(
                    ["north/receipt/next", "state/fee"], lambda _: mutations, transaction_id="receipt"
                )

        self.run_command("put north/receipt/next 1")
        self.run_command("backup create receipts north/receipt/")
        put_receipt(1)
        self.run_command("backup restore receipts --existing replace")
        put_receipt(2)
        self.run_command("get north/receipt/1", exit_code=2)
        with self.assertRaisesRegex(TwinstoreError, "already_exists"):
            put_receipt(1)

    def test_helper_rerun_applies_once_after_one_keyspace_is_restored_into_another_cluster(self) -> None:
        source, target = (
            self.enterContext(Client(ClientConfig.read_file(path), timeout=30))
            for path in (self.config_path, self.directory / "new/client.json")
        )
        fee = [Add("north/customer/ledger", 100)]

        def add_fee(records: list[Record]) -> list[Add]:
            """Attempts 1 to 3 fail, and only the second of them mutates `north`."""
            if records[0].value != 3:
                source.commit([Add("state/customer", 1)])
            return fee if records[0].value in (1, 3) else [Add("south/customer/ledger", 100)]

        version = source.run_transaction(["state/customer"], add_fee, transaction_id="customer").version
        self.run_command("backup create customer north/customer/")
        self.run_command(f"backup restore customer {self.new_cluster}")
        self.assertEqual(
            target.run_transaction(["state/customer"], lambda _: fee, transaction_id="customer").version, version
        )
        self.assertEqual(self.get_integer("north/customer/ledger", self.new_cluster), 100)
        with self.assertRaisesRegex(TwinstoreError, f"already_exists.*{version}"):
            target.run_transaction(["state/customer"], mock.Mock(side_effect=ValueError), transaction_id="customer")

    def convert_to_format_2(self, directory: Path) -> None:
        """Replaces the backup of north/old/ by one as release 0.1.0 wrote it, which has no outcomes."""
        manifest = json.loads(self.run_command(f"backup verify {directory} --json"))
        version = json.loads(self.add("old-100", 100, "north/old/sum"))["version"]
        shutil.rmtree(directory)
        directory.mkdir()

        def encode_message(name: str, text: str) -> bytes:
            root = Path(__file__).resolve().parents[2] / "proto"
            command = ["protoc", f"-I{root}", "twinstore/wire/backup.proto", f"--encode=twinstore.wire.{name}"]
            return subprocess.check_output(command, input=text.encode())

        bodies = {
            directory / "manifest": encode_message(
                "BackupManifest",
                f'cluster_id: "{manifest["clusterId"]}" snapshot_micros: {manifest["snapshotMicros"]} '
                'scan {prefix: "north/old/"} record_count: 1 is_complete: true partitions {chunk_count: 1}',
            ),
            directory / "chunk-000-00000000": encode_message(
                "BackupChunk", f'records {{key: "north/old/sum" version: {version} value {{integer: 100}}}}'
            ),
        }
        for path, body in bodies.items():
            path.write_bytes(f"twinstore-backup 2 {hash_body(body)}\n".encode() + body)

    def test_same_cluster(self) -> None:
        self.create_backup_between_adds("same")
        for _ in range(2):
            self.run_command("backup restore same --existing replace")
            self.assertEqual(self.get_outcome("same-100", "north/same/sum"), "OUTCOME_COMMITTED")
            self.assertEqual(self.get_outcome("same-7", "north/same/sum"), "OUTCOME_NOT_FOUND")
            self.check_resends("same", "")
            self.assertEqual(self.get_outcome("same-7", "north/same/sum"), "OUTCOME_COMMITTED")
        self.assertIn("RESTORE_FINISHED", self.run_command("events"))

    def test_new_cluster(self) -> None:
        self.add("outside", 5, "north/outside")
        self.create_backup_between_adds("moved")
        self.run_command(f"backup restore moved {self.new_cluster}")
        self.check_resends("moved", self.new_cluster)
        # The backup has this transaction's outcome, but not its record.
        for _ in range(2):
            self.add("outside", 5, "north/outside", cluster=self.new_cluster)
            self.assertEqual(self.get_integer("north/outside", self.new_cluster), 5)

    def test_longest_names(self) -> None:
        source, target = (
            self.enterContext(Client(ClientConfig.read_file(path), timeout=30))
            for path in (self.config_path, self.directory / "new/client.json")
        )
        transaction_id = "i" * 128
        keys = [f"south/long/{index}\0\0é".ljust(1023, "k") for index in range(3)]

        def commit_all(client: Client) -> list[int]:
            return [
                client.commit([Add(key, 1)], transaction_id=transaction_id, outcome_key=key).version for key in keys
            ]

        versions = commit_all(source)
        request: JsonObject = {"outcomeKeyspace": "south", "startKey": "\x01" + transaction_id, "limit": 1}
        token = source._call_record_method("Scan", request)["nextPageToken"]
        page = source._call_record_method("Scan", request | {"pageToken": token})
        self.assertEqual(page["records"][0]["key"], f"\x01{transaction_id}\0{keys[1]}")
        self.run_command("backup create long south/long/")
        self.run_command(f"backup restore long {self.new_cluster}")
        self.assertEqual(commit_all(target), versions)
        outcome = target.get_transaction(transaction_id, keys[2])
        self.assertEqual(outcome and outcome.version, versions[2])

    def test_cluster_must_have_the_keyspace_of_an_outcome_key(self) -> None:
        self.run_command("keyspace add receipts --volumes 1")
        mutations = [{"key": "north/named/fee", "add": {"delta": 5}}]
        request = json.dumps({"transactionId": "named", "outcomeKey": "receipts/1", "mutations": mutations})
        self.run_command("commit -", stdin=request)
        self.run_command("backup create named north/named/")
        restore = f"backup restore named {self.new_cluster}"
        self.assertIn("keyspace add receipts", self.run_command(restore, exit_code=1))
        self.run_command(f"{restore} --no-pending-resends --dry-run")
        self.run_command(f"keyspace add receipts --volumes 1 {self.new_cluster}")
        self.run_command(restore)
        self.run_command(f"commit - {self.new_cluster}", stdin=request)
        self.assertEqual(self.get_integer("north/named/fee", self.new_cluster), 5)

    def test_backup_after_a_restore(self) -> None:
        self.create_backup_between_adds("twice")
        self.run_command("backup restore twice --existing replace")
        self.run_command("backup create twice-again north/twice/")
        self.run_command(f"backup restore twice-again {self.new_cluster}")
        self.check_resends("twice", self.new_cluster)

    def test_later_backup_puts_a_reverted_transaction_back(self) -> None:
        self.create_backup_between_adds("back")
        self.run_command("backup create back-later north/back/")
        self.run_command("backup restore back --existing replace")
        self.run_command("backup restore back-later --existing replace")
        self.add("back-7", 7, "north/back/sum")
        self.assertEqual(self.get_integer("north/back/sum"), 107)

    def test_restore_by_prefix(self) -> None:
        self.create_backup_between_adds("part")
        self.add("part-beside", 1, "north/beside")
        self.add("part-both", 2, "north/part/sum", "south/beside")
        self.run_command("backup restore part --existing replace")
        self.add("part-beside", 1, "north/beside")
        self.assertIn("north/part/sum", self.add("part-both", 2, "north/part/sum", "south/beside", exit_code=1))
        self.assertEqual([self.get_integer("north/beside"), self.get_integer("south/beside")], [1, 2])
        self.check_resends("part", "")

    def test_kept_records_keep_their_transactions(self) -> None:
        self.create_backup_between_adds("kept")
        self.run_command("backup restore kept --existing keep")
        self.add("kept-7", 7, "north/kept/sum")
        self.assertEqual(self.get_integer("north/kept/sum"), 107)

    def test_keep_reverts_only_the_deletes_of_written_keys(self) -> None:
        def delete_record(name: str) -> None:
            request = {"transactionId": f"lift-{name}", "mutations": [{"key": f"north/hold/{name}", "delete": {}}]}
            self.run_command("commit -", stdin=json.dumps(request))

        self.add("hold-saved", 1, "north/hold/saved")
        self.run_command("backup create hold north/hold/")
        delete_record("saved")
        delete_record("later")
        self.add("hold-later", 2, "north/hold/later")
        self.run_command("backup restore hold --existing keep")
        self.assertEqual(self.get_outcome("lift-saved", "north/hold/saved"), "OUTCOME_NOT_FOUND")
        delete_record("saved")
        delete_record("later")
        self.run_command("get north/hold/saved", exit_code=2)
        self.assertEqual(self.get_integer("north/hold/later"), 2)

    def test_both_clusters_used_one_id(self) -> None:
        self.add("common-100", 3, "north/local", cluster=self.new_cluster)
        self.create_backup_between_adds("common")
        self.run_command(f"backup restore common {self.new_cluster}")
        for delta, key in ((100, "north/common/sum"), (3, "north/local")):
            self.assertIn("another commit", self.add("common-100", delta, key, cluster=self.new_cluster, exit_code=1))
            self.assertEqual(self.get_integer(key, self.new_cluster), delta)

    def test_format_2(self) -> None:
        self.create_backup_between_adds("old")
        self.convert_to_format_2(self.directory / "old")
        self.run_command("backup restore old --existing replace")
        self.check_resends("old", "")
        self.assertIn("lacks transaction outcomes", self.run_command(f"backup restore old {self.new_cluster}", 1))
        self.run_command(f"get north/old/sum {self.new_cluster}", exit_code=2)
        self.run_command(f"backup restore old --no-pending-resends {self.new_cluster}")
        self.assertEqual(self.get_integer("north/old/sum", self.new_cluster), 100)

    def test_stated_time_is_the_snapshots(self) -> None:
        """The backup waits for a paused cluster. Its time is between the writes that it has and lacks."""
        self.run_lab("fault", "pause", "node:north-01")
        command = [
            "twinstore",
            "backup",
            "create",
            "timed",
            "north/timed/",
            "--json",
            "--config",
            str(self.config_path),
        ]
        with subprocess.Popen(command, cwd=self.directory, stdout=subprocess.PIPE) as backup:
            versions: list[int] = []
            while backup.poll() is None:
                reply = self.add(f"timed-{len(versions)}", 1, f"north/timed/{len(versions)}")
                versions.append(int(json.loads(reply)["version"]))
            manifest = json.loads(backup.communicate()[0])
        self.run_lab("fault", "resume", "node:north-01")
        self.assertEqual(
            int(manifest.get("recordCount", 0)), sum(version <= int(manifest["snapshotMicros"]) for version in versions)
        )


if __name__ == "__main__":
    unittest.main()
