"""Commands that read a continuous backup while its follower deletes expired objects."""

import contextlib
import json
import os
import subprocess
import unittest
from collections.abc import Iterator
from concurrent.futures import Future, ThreadPoolExecutor

from backup_test_case import BackupTestCase, wait_until
from twinstore import Add


class RetentionTest(BackupTestCase):
    def write_two_bases(self, name: str) -> None:
        """Between the bases, transaction `name`-old adds 1 to north/`name`/old."""
        arguments = f"{name} north/{name}/ --name {name} --partitions 1"
        follower = self.start_follower(arguments)
        self.wait_for_backup(name)
        version = self.client.commit([Add(f"north/{name}/old", 1)], transaction_id=f"{name}-old").version
        self.wait_for_backup(name, version)
        self.stop_follower(follower)
        command = f"twinstore backup follow {arguments} --base-interval-days 0 --key-file key"
        with subprocess.Popen(
            [*command.split(), "--config", self.config_path], cwd=self.directory, stderr=subprocess.PIPE, text=True
        ) as process:
            next(line for line in process.stderr or () if "finished a base" in line)
            process.kill()

    @contextlib.contextmanager
    def pause_during_expiry(
        self, name: str, line: str, object_name: str = "changes-000000/0000000001", exit_code: int = 0
    ) -> Iterator[Future[str]]:
        """Blocks the backup command `line` in its read of `object_name`, and starts a follower without retention."""
        path = self.directory / name / object_name
        contents = path.read_bytes()
        path.unlink()
        os.mkfifo(path)
        with ThreadPoolExecutor() as executor:
            output = executor.submit(self.run_backup, line, exit_code)
            with path.open("wb") as fifo:
                path.unlink()
                path.write_bytes(contents)
                self.start_follower(f"{name} north/{name}/ --name {name} --retention-days 0")
                yield output
                fifo.write(contents)

    def wait_for_expiry(self, name: str) -> None:
        wait_until(lambda: not (self.directory / name / "base-0000000001").exists(), "the first base is deleted")

    def test_base_with_a_damaged_chunk_replaces_no_earlier_one(self) -> None:
        self.write_two_bases("damaged")
        arguments = "damaged north/damaged/ --name damaged"
        follower = self.start_follower(arguments)
        version = self.client.commit([Add("north/damaged/old", 1)]).version
        self.wait_for_backup("damaged", version)
        self.stop_follower(follower)
        for path in sorted(self.directory.glob("damaged/base-*/0000-00000000"))[1:]:
            path.write_bytes(b"")
        follower = self.start_follower(f"{arguments} --retention-days 0")
        self.wait_for_expiry("damaged")
        self.stop_follower(follower)
        self.run_backup("restore damaged --into south")
        self.assertEqual(self.scan_values("south/damaged/"), {"south/damaged/old": 2})

    def test_history_skips_an_expired_base(self) -> None:
        self.write_two_bases("history")
        with self.pause_during_expiry("history", "history history north/history/old") as output:
            self.wait_for_expiry("history")
        self.assertEqual([line.split("\t")[1:] for line in output.result().splitlines()], [["(earlier)", "1"]])

    def test_restore_does_not_begin_after_its_moment_has_expired(self) -> None:
        self.write_two_bases("restore")
        line = f"restore restore --at {self.list_periods('restore')[0][0]} --existing replace"
        with self.pause_during_expiry("restore", line, exit_code=1) as output:
            self.wait_for_expiry("restore")
        self.assertIn("Nothing was restored", output.result())

    def test_restore_retains_its_moment_while_it_compares(self) -> None:
        self.write_two_bases("compare")
        line = f"restore compare --at {self.list_periods('compare')[0][0]} --existing replace"
        index = int(max(self.directory.glob("compare/changes-*/*[0-9]")).name) + 10
        with self.pause_during_expiry("compare", line, "base-0000000001/0000-00000000") as output:
            wait_until((self.directory / f"compare/changes-000000/{index:010}").exists, f"segment {index} exists")
        self.assertIn("Restored", output.result())
        self.assertEqual(self.scan_values("north/compare/"), {})
        self.wait_for_expiry("compare")

    def test_dry_run_of_an_undo_skips_an_expired_base(self) -> None:
        self.write_two_bases("preview")
        with self.pause_during_expiry("preview", "undo preview preview- --dry-run") as output:
            self.wait_for_expiry("preview")
            self.client.commit([Add("north/preview/new", 1)], transaction_id="preview-new")
        self.assertIn('revertible\t"north/preview/new"', output.result())
        self.assertNotIn("north/preview/old", output.result())

    def test_refused_undo_leaves_no_marker(self) -> None:
        config = json.loads(self.config_path.read_text())
        command = f"twinstore token create auditor --role reader --config {self.config_path}"
        config["token"] = subprocess.check_output(command.split(), text=True).strip()
        reader_path = self.config_path.with_name("reader.json")
        reader_path.write_text(json.dumps(config))
        self.write_two_bases("refused")
        command = f"twinstore backup undo refused refused-old --key-file key --config {reader_path}"
        process = subprocess.run(command.split(), cwd=self.directory, capture_output=True, text=True, check=False)
        self.assertIn("Commit with mutations needs the admin or writer role", process.stderr)
        self.assertEqual(list(self.directory.glob("refused/restore-*")), [])

    def test_undo_of_no_transaction_removes_the_marker_of_an_interrupted_run(self) -> None:
        self.write_two_bases("mistyped")
        with self.pause_during_expiry("mistyped", "undo mistyped absent-", exit_code=1):
            (marker_path,) = self.directory.glob("mistyped/restore-*")
            marker = marker_path.read_bytes()
        marker_path.write_bytes(marker)
        self.assertIn("no transaction", self.run_backup("undo mistyped absent-", exit_code=1))
        self.assertFalse(marker_path.exists())

    def test_marker_of_a_restore_retains_the_base_before_its_moment(self) -> None:
        follower = self.start_follower("base north/base/ --name base --partitions 1")
        version = self.client.commit([Add("north/base/old", 1)]).version
        self.wait_for_backup("base", version)
        base_version = self.list_periods("base")[0][0]
        self.wait_for_backup("base", self.client.commit([Add("north/base/old", 1)]).version)
        self.stop_follower(follower)
        # A base that is unfinished now may get any later version.
        with self.pause_restore("base --existing replace --key-file key", min(self.directory.glob("base/base-*/*"))):
            (marker_path,) = self.directory.glob("base/restore-*")
        self.assertEqual(int(marker_path.name.split("-")[1]), base_version)

    def test_undo_delays_expiry_until_it_ends(self) -> None:
        self.write_two_bases("undo")
        self.assertIn("no transaction", self.run_backup("undo undo absent-", exit_code=1))
        # The follower plans after each segment, and an expiry takes it a few plans.
        index = int(max(self.directory.glob("undo/changes-*/*[0-9]")).name) + 10
        with self.pause_during_expiry("undo", "undo undo undo-old --json") as output:
            wait_until((self.directory / f"undo/changes-000000/{index:010}").exists, f"segment {index} exists")
        self.assertIn('"result":"reverted"', output.result())
        self.assertEqual(self.scan_values("north/undo/"), {})
        self.wait_for_expiry("undo")


if __name__ == "__main__":
    unittest.main()
