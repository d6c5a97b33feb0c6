"""A cluster that was rolled back to a copy has lost transactions that its backup has."""

import shutil
import subprocess
import unittest

from backup_test_case import BackupTestCase
from twinstore import Add, Client, ClientConfig, Delete, Put


class RestoreAfterRollbackTest(BackupTestCase):
    # Modelled disks lie outside the lab's directory.
    lab_options = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"

    def send_payment(self, name: str) -> None:
        self.assertTrue(self.client.commit([Add(f"north/{name}", 50)], transaction_id=name).is_committed)

    def check_payment_runs_once(self, client: Client, transaction_id: str, key: str, balance: int = 0) -> None:
        """The payment's write is not in effect, so no resend may confirm it without applying it."""
        self.assertIsNone(client.get_transaction(transaction_id, key))
        for _ in range(2):
            self.assertTrue(client.commit([Add(key, 50)], transaction_id=transaction_id).is_committed)
            self.assertEqual(client.get([key])[0].value, balance + 50)

    def create_copy(self) -> None:
        self.run_lab("down")
        subprocess.run(["cp", "-a", self.lab_directory, self.directory / "copy"], check=True)
        self.run_lab("up")

    def restore_copy(self) -> None:
        self.run_lab("down")
        shutil.rmtree(self.lab_directory)
        (self.directory / "copy").rename(self.lab_directory)
        self.run_lab("up")

    def test_concurrent_restores_do_not_confirm_a_discarded_commit(self) -> None:
        config_path = self.start_other_cluster()
        other = self.enterContext(Client(ClientConfig.read_file(config_path), timeout=30))
        for paused, running in (("before", "after"), ("after", "before")):
            with self.subTest(paused=paused):
                intact_id, discarded_id = f"{paused}/after/intact", f"{paused}/after/discarded"
                self.send_payment(intact_id)
                self.create_copy()
                self.send_payment(discarded_id)
                self.run_command(f"backup create {paused}-before north/{paused}/before/")
                self.restore_copy()
                self.run_command(f"backup create {paused}-after north/{paused}/after/")
                self.client.commit([Delete(f"north/{intact_id}")])

                outcome_chunk_path = max(self.directory.glob(f"{paused}-{paused}/base-*/*"))
                with self.pause_restore(f"{paused}-{paused} --config {config_path}", outcome_chunk_path):
                    self.run_command(f"backup restore {paused}-{running} --config {config_path}")
                self.assertTrue(other.commit([Add(f"north/{intact_id}", 50)], transaction_id=intact_id).is_committed)
                self.assertEqual(other.get([f"north/{intact_id}"])[0].value, 50)
                self.check_payment_runs_once(other, discarded_id, f"north/{discarded_id}")

    def test_backup_during_a_restore_without_changes_does_not_confirm_a_discarded_commit(self) -> None:
        self.create_copy()
        self.send_payment("unchanged/{after}/discarded")
        self.run_command("backup create unchanged-before north/unchanged/before/")
        self.restore_copy()
        self.run_command("backup create unchanged-after north/unchanged/{after}/")

        second_path, third_path = map(self.start_other_cluster, ("second", "third"))
        self.run_command(f"backup restore unchanged-before --config {second_path}")
        outcome_chunk_path = max(self.directory.glob("unchanged-after/base-*/*"))
        with self.pause_restore(f"unchanged-after --config {second_path}", outcome_chunk_path):
            self.run_command(f"backup create unchanged-north north/ --config {second_path}")
        self.run_command(f"backup create unchanged-south south/ --config {second_path}")
        for name in ("unchanged-north", "unchanged-south"):
            self.run_command(f"backup restore {name} --config {third_path}")
        third = self.enterContext(Client(ClientConfig.read_file(third_path), timeout=30))
        self.check_payment_runs_once(third, "unchanged/{after}/discarded", "north/unchanged/{after}/discarded")

    def test_backup_during_another_restore_does_not_refuse_its_resends(self) -> None:
        self.send_payment("imported/payment")
        self.run_command("backup create imported north/imported/")
        self.client.commit([Delete("north/imported/payment")])

        second_path, third_path = map(self.start_other_cluster, ("second", "third"))
        with self.pause_restore(f"imported --config {second_path}", max(self.directory.glob("imported/base-*/*"))):
            self.run_command(f"backup create during-import north/local/ --config {second_path}")
        self.run_command(f"backup create after-import north/ --config {second_path}")
        for name in ("during-import", "after-import"):
            self.run_command(f"backup restore {name} --config {third_path}")
        third = self.enterContext(Client(ClientConfig.read_file(third_path), timeout=30))
        resend = third.commit([Add("north/imported/payment", 50)], transaction_id="imported/payment")
        self.assertTrue(resend.is_committed)
        self.assertEqual(third.get(["north/imported/payment"])[0].value, 50)

    def test_other_cluster_does_not_confirm_a_discarded_commit(self) -> None:
        self.send_payment("sum/m")
        self.create_copy()
        # These ids come before and after all those of the surviving backup.
        discarded_ids = ("a", "z")
        for transaction_id in discarded_ids:
            self.client.commit([Add("north/sum/m", 7)], transaction_id=transaction_id)
        self.run_command("backup create discarded north/sum/")
        self.restore_copy()
        self.run_command("backup create surviving north/sum/")
        self.client.commit([Delete("north/sum/m")])

        config_path = self.start_other_cluster()
        other = self.enterContext(Client(ClientConfig.read_file(config_path), timeout=30))
        for name, expected in (("discarded", 64), ("surviving", 50), ("discarded", 64)):
            self.run_command(f"backup restore {name} --existing replace --config {config_path}")
            self.assertTrue(other.commit([Add("north/sum/m", 50)], transaction_id="sum/m").is_committed)
            self.assertEqual(other.get(["north/sum/m"])[0].value, expected)
            for transaction_id in discarded_ids:
                self.assertTrue(other.commit([Add("north/sum/m", 7)], transaction_id=transaction_id).is_committed)
            self.assertEqual(other.get(["north/sum/m"])[0].value, 64)

    def test_resend_is_confirmed_only_if_the_restore_brought_its_write_back(self) -> None:
        self.client.commit([Put("north/in/kept", 100), Put("north/outside", 100)])
        self.send_payment("in/survived")
        self.create_copy()
        for name in ("in/kept", "in/written", "outside"):
            self.send_payment(name)
        self.run_command("backup create monday north/in/")
        self.restore_copy()

        self.assertEqual(self.client.get(["north/in/kept"])[0].value, 100)
        self.run_command("backup restore monday --existing keep")
        for name in ("in/kept", "outside"):
            self.check_payment_runs_once(self.client, name, f"north/{name}", 100)
        for name in ("in/survived", "in/written"):
            self.send_payment(name)
        self.run_command("backup restore monday --existing replace")
        self.send_payment("in/kept")
        expected = {"north/in/kept": 150, "north/in/survived": 50, "north/in/written": 50, "north/outside": 150}
        self.assertEqual(self.scan_values("north/"), expected)

    def test_second_own_backup_confirms_its_commit(self) -> None:
        self.addCleanup(self.client.commit, [Delete("north/own/payment")])
        self.create_copy()
        self.send_payment("own/payment")
        names = ("own-first", "own-second")
        for name in names:
            self.run_command(f"backup create {name} north/own/")
        self.restore_copy()
        self.run_command("backup create own-without north/own/")
        for name in names:
            self.run_command(f"backup restore {name} --existing replace")
            self.send_payment("own/payment")
        self.assertEqual(self.scan_values("north/own/"), {"north/own/payment": 50})
        self.run_command("backup restore own-without --existing replace")
        self.check_payment_runs_once(self.client, "own/payment", "north/own/payment")


if __name__ == "__main__":
    unittest.main()
