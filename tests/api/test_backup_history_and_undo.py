"""`backup history` and `backup undo` after a restore, or with missing or damaged objects."""

import re
import unittest

from backup_test_case import BackupTestCase
from twinstore import Add, Put


class HistoryAndUndoTest(BackupTestCase):
    def test_history_and_undo_use_an_earlier_base_after_a_damaged_chunk(self) -> None:
        key = "north/fallback/ledger"
        self.client.commit([Put(key, 100)])
        self.write_three_bases("fallback")
        for base in sorted(self.directory.glob("fallback/base-*"))[1:3]:
            for path in base.glob("*[0-9]"):
                path.write_bytes(b"")
        version = self.client.commit([Put(key, 7)], transaction_id="reset-1").version
        self.assertRegex(self.run_backup(f"history fallback {key} --after {version}"), r"^\S+\t\(earlier\)\t100\n$")
        self.assertEqual(self.run_undo("fallback reset-"), {key: "reverted"})
        self.assertEqual(self.scan_values(key), {key: 100})

    def test_undo_refuses_the_writes_of_any_listed_restore_but_not_a_later_job(self) -> None:
        key = "north/listed/ledger"
        self.start_follower("listed north/listed/ --name listed")
        self.wait_for_backup("listed")
        # The last two have the ids of release 0.2.0.
        for restore_id, transaction_id in (
            ("chosen", "restore-chosen-1"),
            ("1" * 32, f"restore-{'a' * 32}"),
            ("2" * 32, f"restore-{'b' * 32}.1"),
        ):
            source_version = self.client.commit([Put(key, 1000)]).version
            begin_version = self.client.commit([Add(key, 50)]).version
            restore = {"id": restore_id, "prefix": key, "sourceVersion": source_version, "beginVersion": begin_version}
            # A listed restore would refuse the ids of 0.2.0.
            end_version = self.client.commit([Put(key, 1000)], transaction_id=transaction_id).version
            self.client.call_admin("BeginRestore", {"restore": restore | {"updatesOutcomes": True}})
            self.assertIn("selects a restore's writes", self.run_backup(f"undo listed {transaction_id}", exit_code=1))
            self.client.call_admin("FinishRestore", {"id": restore_id, "endVersion": end_version})
            self.assertIn("selects a restore's writes", self.run_backup(f"undo listed {transaction_id}", exit_code=1))
        self.client.commit([Add(key, 1)], transaction_id=f"restore-{'c' * 32}")
        self.assertEqual(self.run_undo("listed restore-cc"), {key: "reverted"})
        self.client.commit([Add(key, 2)], transaction_id="restore-7")
        (moment,) = re.findall(r"--after (\S+)", self.run_backup("undo listed restore-", exit_code=1))
        self.assertEqual(self.run_undo(f"listed restore- --after {moment}"), {key: "reverted"})
        self.assertEqual(self.scan_values(key), {key: 1000})

    def test_missing_segment_fails_history_but_not_undo(self) -> None:
        key = "north/missing/ledger"
        self.client.commit([Put(key, 100)])
        follower = self.start_follower("missing north/missing/ --name missing")
        self.wait_for_backup("missing")
        segment_paths = []
        for index in range(3):
            self.wait_for_backup("missing", self.client.commit([Add(key, 1)], transaction_id=f"tax-{index}").version)
            segment_paths.append(max(self.directory.glob("missing/changes-*/*[0-9]")))
        self.stop_follower(follower)
        self.assertIn("tax-2", self.run_backup(f"history missing {key}"))
        segment_paths[1].unlink()
        self.assertIn("tax-0", self.run_backup(f"history missing {key}", exit_code=1))
        self.assertEqual(self.run_undo("missing tax-"), {key: "reverted"})
        self.assertEqual(self.scan_values(key), {key: 100})


if __name__ == "__main__":
    unittest.main()
