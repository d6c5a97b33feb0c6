"""A continuous backup whose cluster is rolled back to a copy of its data."""

import re
import shutil
import subprocess
import unittest

from backup_test_case import BackupTestCase, wait_until
from twinstore import Add, Put


class RollbackTest(BackupTestCase):
    # Modelled disks are outside the lab's directory.
    lab_options = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"

    def copy_cluster(self) -> None:
        self.run_lab("down")
        self.run_program("cp", "--archive", "lab", "copy")
        self.run_lab("up")

    def roll_back_cluster(self) -> None:
        self.run_lab("down")
        shutil.rmtree(self.lab_directory)
        (self.directory / "copy").rename(self.lab_directory)
        self.run_lab("up")

    def stop_at_first_chunk(self, follower: subprocess.Popen[bytes], location: str) -> None:
        while not any(self.directory.glob(f"{location}/base-*/*[0-9]")):
            self.assertIsNone(follower.poll())
        self.stop_follower(follower)

    def test_expired_feed_keeps_the_restores_of_its_history(self) -> None:
        key = "north/resend/balance"
        version = self.client.commit([Put(key, 100)]).version
        command = f"twinstore backup follow resend north/resend/ --key-file key --config {self.config_path}".split()
        follower = self.enterContext(subprocess.Popen(command, cwd=self.directory, stderr=subprocess.PIPE, text=True))
        self.addCleanup(follower.kill)
        self.wait_for_backup("resend", version)
        version = self.list_periods("resend")[0][1]
        self.client.commit([Add(key, 50)], transaction_id="payment")
        self.copy_cluster()
        self.run_backup(f"restore resend --at {version} --existing replace")
        self.wait_for_backup("resend", self.client.commit([Put("north/resend/later", 1)]).version)
        catalog_path = self.directory / "resend/catalog"
        catalog = catalog_path.read_bytes()
        self.roll_back_cluster()
        for notice in ("No moment after", "starting a new base"):
            self.assertTrue(any(notice in line for line in follower.stderr or ()))
        self.stop_follower(follower)
        # The new base may have been completed meanwhile.
        catalog_path.write_bytes(catalog)

        (moment,) = re.findall(r"the changes after (\S+) are not usable", self.run_backup("restore resend", 1))
        self.run_backup(f"restore resend --at {moment} --existing replace")
        self.assertEqual(self.scan_values(key), {key: 100})
        self.client.commit([Add(key, 50)], transaction_id="payment")
        self.assertEqual(self.scan_values(key), {key: 150})

    def test_base_keeps_no_discarded_write_after_lost_segments(self) -> None:
        key = "north/base/balance"
        arguments = "base north/base/ --partitions 1"
        self.client.commit([Put(key, 100)])
        self.stop_at_first_chunk(self.start_follower(arguments), "base")
        shutil.rmtree(self.directory / "base/base-0000000001")
        retained_paths = set(self.directory.glob("base/changes-*/*"))
        self.copy_cluster()
        version = self.client.commit([Add(key, 5000), Put("north/base/discarded", 1)]).version
        follower = self.start_follower(arguments)
        self.wait_for_backup("base", version)
        self.stop_follower(follower)
        for path in set(self.directory.glob("base/changes-*/*")) - retained_paths:
            path.unlink()
        self.roll_back_cluster()

        self.start_follower(arguments)
        self.wait_for_backup("base", self.client.commit([Add(key, 1)]).version)
        self.run_backup("restore base --into south")
        self.assertEqual(self.scan_values("south/base/"), {"south/base/balance": 101})

    def test_backup_continues_without_a_discarded_keyspace(self) -> None:
        self.copy_cluster()
        self.run_command("keyspace add extra --volumes 2")
        version = self.client.commit([Put("extra/kept/a", 1)]).version
        follower = self.start_follower("keyspaces")
        self.wait_for_backup("keyspaces", version)
        self.roll_back_cluster()
        wait_until(lambda: len(self.list_periods("keyspaces")) == 2 or follower.poll(), "a second base is complete")
        self.assertIsNone(follower.poll())
        self.run_backup("restore keyspaces")
        self.run_backup(f"restore keyspaces extra/kept/ --at {self.list_periods('keyspaces')[0][1]} --into south")
        self.assertEqual(self.scan_values("south/kept/"), {"south/kept/a": 1})


if __name__ == "__main__":
    unittest.main()
