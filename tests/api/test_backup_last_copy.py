"""A backup of a cluster that has one failure domain left."""

import json
import time
import unittest

from backup_test_case import BackupTestCase, wait_until
from twinstore import Put

FAILED_GROUPS = ("south-g1", "south-g2", "north-g2")


class LastCopyTest(BackupTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 4 --disk-mode modelled"

    def count_copies(self) -> int:
        """Returns the highest number of in-sync copies of any volume or commit log."""
        status = json.loads(self.run_program("sh", "-c", "twinstore status --json || true"))
        return max(
            sum(replica["state"] == "REPLICA_STATE_IN_SYNC" for replica in volume["replicas"])
            for volume in status["volumes"] + status["commitLogs"]
        )

    def test_backup_is_complete_and_restore_does_not_begin(self) -> None:
        keys = [f"{keyspace}/{index}" for keyspace in ("north", "south", "state") for index in range(100)]
        self.client.commit([Put(key, key) for key in keys], transaction_id="load")
        self.run_command("backup create earlier")
        self.client.commit([Put("north/later", 1)], transaction_id="later")
        # Members apply an entry once they learn that it has committed.
        time.sleep(3)
        for failed_count, group in enumerate(FAILED_GROUPS, 1):
            self.run_lab("fault", "fail", f"group:{group}")
            wait_until(lambda count=4 - failed_count: self.count_copies() == count, f"{group} is evicted")

        manifest = json.loads(self.run_command("backup create last --json"))
        self.assertEqual((int(manifest["recordCount"]), int(manifest["outcomeCount"])), (301, 4))
        self.assertIn("301 records", self.run_command("backup verify last"))
        self.assertIn("one failure domain", self.run_command("backup restore earlier --existing replace", exit_code=3))
        self.assertNotIn("RESTORE_STARTED", self.run_command("events --json"))


if __name__ == "__main__":
    unittest.main()
