"""A further run of a restore command keeps the writes that followed the earlier runs."""

import subprocess
import unittest

from backup_test_case import BackupTestCase
from test_parallel_restore import block_read
from twinstore import Put


class RestoreRerunTest(BackupTestCase):
    def interrupt_restore(self, line: str, location: str) -> None:
        """Kills the restore before it writes keyspace state. The backup at `location` has --partitions 1."""
        command = f"twinstore backup {line} --key-file key --config {self.config_path}".split()
        # The partitions are the records and the outcomes of north, south and state.
        chunk_path = next(self.directory.glob(f"{location}/base-*/0004-00000000"))
        with block_read(chunk_path) as wait_for_reader, subprocess.Popen(command, cwd=self.directory) as process:
            wait_for_reader()
            process.kill()

    def test_only_a_command_that_has_reported_its_success_is_repeated(self) -> None:
        key = "south/reported/license"
        self.client.commit([Put(key, "saved")])
        self.run_backup("create reported")
        restore = "restore reported --existing replace"

        def run_after_write(line: str, exit_code: int) -> object:
            self.client.commit([Put(key, "renewed")])
            self.run_backup(line, exit_code)
            return self.scan_values(key)[key]

        self.assertEqual([run_after_write(restore, 0) for _ in range(2)], ["saved", "saved"])
        # This run finishes every keyspace, and then fails.
        output = self.run_program("sh", "-c", f"twinstore backup {restore} --key-file key >/dev/full", exit_code=3)
        self.assertIn("Run it again", output)
        self.run_backup(restore)
        self.assertEqual(run_after_write(restore, 2), "renewed")
        self.assertEqual(run_after_write(f"{restore} --job-name second", 0), "saved")

    def test_rerun_without_a_moment_keeps_finished_keyspaces_and_ranges(self) -> None:
        self.client.commit([Put("south/moment", "saved"), Put("state/a", bytes(100_000)), Put("state/m", "saved")])
        follower = self.start_follower("moment --partitions 1")
        self.wait_for_backup("moment")
        self.stop_follower(follower)
        restore = "restore moment --existing replace"
        self.interrupt_restore(restore, "moment")
        self.run_backup(f"{restore} --start state/m --end state/n")
        renewed = self.client.commit([Put("south/moment", "renewed"), Put("state/m", "renewed")])
        self.start_follower("moment --partitions 1")
        self.wait_for_backup("moment", renewed.version)
        self.client.commit([Put("south/moment", "latest"), Put("state/m", "latest")])

        self.run_backup(restore)
        self.client.commit([Put("state/a", "latest"), Put("state/z", "latest")])
        self.assertIn("--job-name", self.run_backup(restore, 2))
        values = self.scan_values("south/moment") | self.scan_values("state/")
        self.assertEqual(values, dict.fromkeys(("south/moment", "state/a", "state/m", "state/z"), "latest"))
        self.assertEqual(list(self.directory.glob("moment/restore-*")), [])

    def test_restore_of_another_backup_does_not_take_the_moment_of_an_interrupted_one(self) -> None:
        key = "state/a"
        self.client.commit([Put(key, "first")])
        followers = {}
        for location in ("outdated", "current"):
            followers[location] = self.start_follower(f"{location} --name {location} --partitions 1")
            self.wait_for_backup(location)
        for location, follower in followers.items():
            self.wait_for_backup(location, self.client.commit([Put(key, location)]).version)
            self.stop_follower(follower)
        self.interrupt_restore("restore outdated --existing replace", "outdated")
        self.run_backup("restore current --existing replace")
        self.assertEqual(self.scan_values(key), {key: "current"})

    def test_rerun_reports_the_keys_that_another_restore_has_released_with_other_records(self) -> None:
        keys = ("state/a", "state/m", "state/z")
        self.client.commit([Put(key, "saved") for key in keys])
        follower = self.start_follower("omitted --name omitted --partitions 1")
        self.wait_for_backup("omitted")
        self.stop_follower(follower)
        for name, prefix, values, exit_code in (
            ("differing", "state/m", ("saved", "faulty", "saved"), 2),
            ("equal", "state/n", ("saved", "saved", "saved"), 0),
        ):
            with self.subTest(name):
                self.client.commit([Put(key, "faulty") for key in keys])
                restore = f"restore omitted --existing replace --job-name {name}"
                self.interrupt_restore(restore, "omitted")
                self.run_backup(f"create {name}-part {prefix}")
                self.run_backup(f"restore {name}-part")

                dry_run = f"twinstore backup {restore} --key-file key --dry-run 2>&1"
                outputs = [self.run_program("sh", "-c", dry_run), self.run_backup(restore, exit_code)]
                self.assertEqual(["1 in keyspace state" in output for output in outputs], [exit_code != 0] * 2)
                self.assertEqual(self.scan_values("state/"), dict(zip(keys, values, strict=True)))
                self.run_backup(f"{restore}-2")
                self.assertEqual(self.scan_values("state/"), dict.fromkeys(keys, "saved"))


if __name__ == "__main__":
    unittest.main()
