"""twinstore backup create, verify and restore."""

import json
import shutil
import signal
import subprocess
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from lab_test_case import LabTestCase

FINAL_SNAPSHOT_LEASE_SECONDS = 60


class BackupTest(LabTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --disk-mode modelled"

    def import_records(self, prefix: str, record_count: int, value_bytes: int) -> None:
        rows = (
            json.dumps({"key": f"{prefix}{index:06}", "value": {"text": f"é{index}".ljust(value_bytes, "x")}})
            for index in range(record_count)
        )
        (self.directory / "input.jsonl").write_text("\n".join(rows))
        self.run_command("import input.jsonl")

    def export_values(self, prefix: str) -> dict[str, object]:
        rows = map(json.loads, self.run_command(f"export {prefix}").splitlines())
        return {row["key"]: row["value"] for row in rows}

    def interrupt_command(self, line: str, is_due: Callable[[], bool]) -> None:
        command = ["twinstore", *line.split(), "--config", str(self.config_path)]
        with subprocess.Popen(command, cwd=self.directory) as process:
            while process.poll() is None and not is_due():
                time.sleep(0.001)
            process.kill()
        self.assertEqual(process.returncode, -signal.SIGKILL)

    def test_existing_directory_becomes_private(self) -> None:
        location = self.directory / "public"
        location.mkdir()
        location.chmod(0o755)
        self.run_command("backup create public north/public/")
        self.assertEqual(location.stat().st_mode & 0o777, 0o700)

    def test_restore_handles_existing_records(self) -> None:
        self.import_records("north/existing/", 1500, 20)
        expected = self.export_values("north/existing/")
        self.assertIn("1500 records", self.run_command("backup create existing north/existing/"))
        self.assertIn("complete backup", self.run_command("backup create existing north/existing/", exit_code=1))
        self.assertEqual((self.directory / "existing").stat().st_mode & 0o777, 0o700)
        for path in (self.directory / "existing").rglob("*"):
            self.assertEqual(path.stat().st_mode & 0o777, 0o700 if path.is_dir() else 0o600, path)

        self.run_command("delete north/existing/000001")
        version = int(json.loads(self.run_command("put north/existing/000002 edited --json"))["version"])
        self.run_command("put north/existing/extra new")
        self.run_command("put north/outside kept")
        self.assertIn("north/existing/000002", self.run_command("backup restore existing", exit_code=2))
        self.run_command("backup restore existing --existing replace --dry-run")
        self.run_command("get north/existing/000001", exit_code=2)

        counts = json.loads(self.run_command("backup restore existing --existing keep --json"))
        self.assertEqual(counts, {"missingCount": 1, "equalCount": 1498, "differentCount": 1, "extraCount": 1})
        self.assertEqual(self.run_command("get north/existing/000002 --raw"), "edited")
        self.run_command("backup restore existing --existing replace")
        self.assertTrue(self.export_values("north/existing/") == expected)
        self.assertGreater(int(self.run_command("get north/existing/000002").split("\t")[1]), version)
        self.assertEqual(self.run_command("get north/outside --raw"), "kept")

    def test_damaged_backup_is_refused(self) -> None:
        self.import_records("south/damaged/", 10, 20)
        self.run_command("backup create damaged south/damaged/ --partitions 2")
        self.run_command("backup create other south/damaged/ --partitions 2")
        self.run_command("delete south/damaged/000001")
        chunk = self.directory / "damaged/base-0000000001/0000-00000000"
        original = chunk.read_bytes()
        for contents, message in [
            (original[:-1] + bytes([original[-1] ^ 1]), "is damaged"),
            (original[:-5], "is damaged"),
            (original.replace(b"repository 1", b"repository 2", 1), "repository format 1"),
            ((self.directory / "other/base-0000000001/0000-00000000").read_bytes(), "under another name"),
            (chunk.with_name("0001-00000000").read_bytes(), "under another name"),
        ]:
            chunk.write_bytes(contents)
            self.assertIn(message, self.run_command("backup verify damaged", exit_code=1))
            self.assertIn(message, self.run_command("backup restore damaged", exit_code=1))
        chunk.unlink()
        self.assertIn("0000-00000000", self.run_command("backup verify damaged", exit_code=1))
        self.run_command("get south/damaged/000001", exit_code=2)
        self.assertIn("holds no backup", self.run_command("backup create .", exit_code=1))

    def test_backup_with_a_key_is_encrypted(self) -> None:
        secret = "078-05-1120"
        self.run_command(f"put north/encrypted/ssn {secret}")
        for name in ("key", "other-key"):
            self.run_command(f"backup create-key {name}")
        self.assertIn("1 records", self.run_command("backup create encrypted north/encrypted/ --key-file key"))
        self.run_command("backup create plain north/encrypted/")
        for path in (self.directory / "encrypted").rglob("*"):
            self.assertNotRegex(b"" if path.is_dir() else path.read_bytes(), b"078-05|north/")
        self.run_command("delete north/encrypted/ssn")
        for line, message in (
            ("restore encrypted", "needs --key-file"),
            ("restore encrypted --key-file other-key", "another key"),
            # Whoever can write the location could otherwise replace an encrypted backup.
            ("restore plain --key-file key", "another key"),
            ("restore encrypted --key-file key --at 1", "single snapshot"),
            ("follow encrypted north/encrypted/ --key-file key", "single snapshot"),
            ("create s3://backups", "needs --key-file"),
        ):
            self.assertIn(message, self.run_command(f"backup {line}", exit_code=1))
        self.assertIn("1 records", self.run_command("backup verify encrypted --key-file key"))
        self.run_command("backup restore encrypted --key-file key")
        self.assertEqual(self.run_command("get north/encrypted/ssn --raw"), secret)

    def test_interrupted_backup_and_restore_resume(self) -> None:
        self.assertIn("0 records", self.run_command("backup create empty state/resumed/"))
        self.import_records("state/resumed/", 2000, 100_000)
        expected = self.export_values("state/resumed/")
        chunk = self.directory / "resumed/base-0000000001/0000-00000000"
        self.interrupt_command("backup create resumed state/resumed/ --partitions 2", chunk.exists)
        shutil.copytree(self.directory / "resumed", self.directory / "expired")
        self.assertIn("incomplete", self.run_command("backup verify resumed", exit_code=1))
        self.assertIn("another cluster or key range", self.run_command("backup create resumed north/", exit_code=1))
        self.run_command("put state/resumed/later not-in-the-snapshot")
        self.assertIn("2000 records", self.run_command("backup create resumed state/resumed/"))
        # tests/sim/partitioned_scan_test.cc covers the expiry of a paused scan.
        time.sleep(FINAL_SNAPSHOT_LEASE_SECONDS + 2)
        self.assertIn("2001 records", self.run_command("backup create expired state/resumed/"))
        self.assertIn("2001 records", self.run_command("backup verify expired"))
        self.assertEqual([path.name for path in self.directory.glob("expired/base-*/*0-00000000")], [chunk.name])

        self.run_command("backup restore empty --existing replace")
        self.assertEqual(self.export_values("state/resumed/"), {})
        self.interrupt_command(
            "backup restore resumed", lambda: bool(self.run_command("scan state/resumed/ --limit 1"))
        )
        self.assertGreater(json.loads(self.run_command("backup restore resumed --json"))["equalCount"], 0)
        self.assertTrue(self.export_values("state/resumed/") == expected)

    def test_backup_is_one_snapshot(self) -> None:
        """Transfers keep the sum of the first and the last key at 0, with several pages between them."""
        self.import_records("state/ledger/m", 100, 100_000)
        keys = {"state/ledger/a": "-1", "state/ledger/z": "1"}
        request = json.dumps({"mutations": [{"key": key, "add": {"delta": delta}} for key, delta in keys.items()]})
        self.run_command("commit -", stdin=request)
        with ThreadPoolExecutor(1) as executor:
            backups = [executor.submit(self.run_command, f"backup create ledger{n} state/ledger/") for n in range(4)]
            while not backups[-1].done():
                self.run_command("commit -", stdin=request)
        for index, backup in enumerate(backups):
            backup.result()
            self.run_command(f"backup restore ledger{index} --existing replace")
            self.assertEqual(sum(int(self.run_command(f"get {key} --raw")) for key in keys), 0)


if __name__ == "__main__":
    unittest.main()
