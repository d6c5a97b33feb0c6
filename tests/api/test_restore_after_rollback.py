"""A cluster that was rolled back to a copy has lost transactions that its backup has."""

import shutil
import subprocess
import unittest

from backup_test_case import BackupTestCase
from twinstore import Add, Put, TwinstoreError


class RestoreAfterRollbackTest(BackupTestCase):
    # Modelled disks lie outside the lab's directory.
    lab_options = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"

    def send_payment(self, name: str) -> None:
        self.assertTrue(self.client.commit([Add(f"north/{name}", 50)], transaction_id=name).is_committed)

    def test_resend_is_confirmed_only_if_the_restore_brought_its_write_back(self) -> None:
        self.client.commit([Put("north/in/kept", 100), Put("north/outside", 100)])
        self.send_payment("in/survived")
        self.run_lab("down")
        subprocess.run(["cp", "-a", self.lab_directory, self.directory / "copy"], check=True)
        self.run_lab("up")
        for name in ("in/kept", "in/written", "outside"):
            self.send_payment(name)
        self.run_command("backup create monday north/in/")
        self.run_lab("down")
        shutil.rmtree(self.lab_directory)
        (self.directory / "copy").rename(self.lab_directory)
        self.run_lab("up")

        self.assertEqual(self.client.get(["north/in/kept"])[0].value, 100)
        self.run_command("backup restore monday --existing keep")
        for name in ("in/kept", "outside"):
            with self.assertRaisesRegex(TwinstoreError, "may have been lost"):
                self.send_payment(name)
        for name in ("in/survived", "in/written"):
            self.send_payment(name)
        self.run_command("backup restore monday --existing replace")
        self.send_payment("in/kept")
        expected = {"north/in/kept": 150, "north/in/survived": 50, "north/in/written": 50, "north/outside": 100}
        self.assertEqual(self.scan_values("north/"), expected)


if __name__ == "__main__":
    unittest.main()
