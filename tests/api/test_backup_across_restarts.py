"""A backup whose snapshot is lost, because every node restarts."""

import signal
import subprocess
import time
import unittest

from backup_test_case import WAIT_TIMEOUT_SECONDS, BackupTestCase, wait_until
from twinstore import Put

NODES = ("north-01", "north-02", "south-01", "south-02")
# kInitialSnapshotLease, for which a copy may keep a snapshot that it has replayed from its log.
INITIAL_LEASE_SECONDS = 15


class BackupAcrossRestartsTest(BackupTestCase):
    def is_healthy(self) -> bool:
        command = ["twinstore", "status", "--config", str(self.config_path)]
        return subprocess.run(command, capture_output=True, check=False).returncode == 0

    def test_backup_starts_again_with_a_new_snapshot(self) -> None:
        for batch_index in range(200):
            self.client.commit([Put(f"state/{batch_index}/{index}", bytes(100_000)) for index in range(10)])
        command = f"twinstore backup create copy state/ --partitions 1 --timeout 300 --config {self.config_path}"
        process = self.enterContext(
            subprocess.Popen(command.split(), cwd=self.directory, stderr=subprocess.PIPE, text=True)
        )
        self.addCleanup(process.kill)
        while process.poll() is None and not any(self.directory.glob("copy/base-*/0000-*")):
            pass
        process.send_signal(signal.SIGSTOP)
        self.client.commit([Put("state/0/later", 1)])
        for action in ("kill", "start"):
            for node in NODES:
                self.run_lab("fault", action, f"node:{node}")
        wait_until(self.is_healthy, "the cluster is healthy")
        time.sleep(INITIAL_LEASE_SECONDS + 1)
        process.send_signal(signal.SIGCONT)

        _, errors = process.communicate(timeout=WAIT_TIMEOUT_SECONDS)
        self.assertEqual(process.returncode, 0, errors)
        self.assertIn("starting again", errors)
        self.assertIn("2001 records", self.run_command("backup verify copy"))


if __name__ == "__main__":
    unittest.main()
