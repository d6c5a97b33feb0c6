"""`twinstore keyspace split`, and splits without an operator."""

import os
import subprocess
import unittest

from backup_test_case import BackupTestCase
from maintenance_test_case import MaintenanceTestCase, Status, has_finding
from twinstore import Add, Delete, Put


def count_volumes(status: Status, keyspace: str) -> int:
    return sum(volume["keyspace"] == keyspace for volume in status.get("volumes", []))


class SplitTestCase(BackupTestCase, MaintenanceTestCase):
    def wait_for_volumes(self, keyspace: str, count: int) -> None:
        self.wait_for_status(lambda status: count_volumes(status, keyspace) == count)


class SplitUnderLoadTest(SplitTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --disk-mode modelled --volumes 3"

    def test_history_is_valid_across_splits_and_a_power_loss(self) -> None:
        count = count_volumes(self.wait_until_healthy(), "north")
        command = f"twinstore-lab workload --config {self.config_path} --history history --duration-s 12"
        command += " --rate 100 --lookup-rate 100 --preload-mb 5"
        workload = subprocess.Popen(command.split(), cwd=self.directory, stderr=subprocess.PIPE, text=True)
        self.enterContext(workload)
        self.addCleanup(workload.kill)
        assert workload.stderr
        self.assertTrue(any("running for" in line for line in workload.stderr))
        self.assertIn("times a power of two", self.run_command(f"keyspace split north --volumes {3 * count}", 1))
        for keyspace in ("north", "south", "state"):
            self.run_command(f"keyspace split {keyspace} --volumes {4 * count}")
        self.wait_for_status(lambda status: count_volumes(status, "north") > count)
        self.inject_faults("power-loss", "site:north")
        self.wait_for_status(lambda status: status.get("winnerSite") == "south")
        self.assertTrue(has_finding(self.get_status(), "KEYSPACES_SPLITTING"))
        self.inject_faults("start", "all")
        self.wait_for_volumes("state", 4 * count)
        log = workload.communicate()[1]
        self.assertEqual(workload.returncode, 0, log)
        self.run_program("twinstore-lab", "check", "history")


class SplitBackupTest(SplitTestCase):
    def test_follower_needs_no_new_base(self) -> None:
        self.run_command("keyspace add cars --volumes 2")
        keys = [f"cars/{index}" for index in range(200)]
        self.client.commit([Put(key, os.urandom(40_000 if key.endswith("7") else 10)) for key in keys])
        follower = self.start_follower("cars cars/ --name cars")
        self.wait_for_backup("cars")
        # The follower first reads through a split, and then returns after one.
        for count in (4, 8):
            self.client.commit([Add(f"{key}/fee", count) for key in keys])
            self.run_command(f"keyspace split cars --volumes {count}")
            self.wait_for_volumes("cars", count)
            version = self.client.commit([Add(f"{key}/fee", 1) for key in keys] + [Delete(keys[count])]).version
            if count == 4:
                self.wait_for_backup("cars", version)
                self.stop_follower(follower)
        expected = self.scan_values("cars/")
        self.assertEqual({expected[f"{key}/fee"] for key in keys}, {14})
        self.start_follower("cars cars/ --name cars")
        self.wait_for_backup("cars", version)
        self.assertEqual(len(list((self.directory / "cars").glob("base-*"))), 1)
        self.run_command("keyspace add copy --volumes 3")
        self.run_backup("restore cars cars/ --into copy")
        self.assertTrue({"cars" + key[4:]: value for key, value in self.scan_values("copy/").items()} == expected)


class AutomaticSplitTest(SplitTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --copies-per-site 1 --disk-mode modelled"
    lab_options += " --volumes 3 --log-retention-mib 4"

    def test_growing_keyspace_doubles(self) -> None:
        self.set_disk_capacity(200, *(node["name"] for node in self.wait_until_healthy()["nodes"]))
        self.wait_until_healthy()
        self.run_command("keyspace add photos --volumes 1")
        photos = {f"photos/{index}": os.urandom(400_000) for index in range(150)}
        for key, photo in photos.items():
            self.client.commit([Put(key, photo)])
        self.wait_for_volumes("photos", 2)
        status = self.wait_for_status(lambda status: not has_finding(status, "VOLUMES_LARGE"))
        self.assertEqual(count_volumes(status, "photos"), 2)
        self.assertTrue(self.scan_values("photos/") == photos)


class FullVolumeSplitTest(SplitTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --copies-per-site 1 --disk-mode modelled"
    lab_options += " --volumes 1 --log-retention-mib 4"

    def test_large_values_need_no_room(self) -> None:
        self.run_command("settings set storage.auto_split=off")
        for index in range(300):
            self.client.commit([Put(f"north/{index}", os.urandom(400_000))])
        self.set_disk_capacity(180, *(node["name"] for node in self.get_status()["nodes"]))
        self.wait_for_status(lambda status: has_finding(status, "VOLUMES_FULL"))
        self.run_command("keyspace split north --volumes 2")
        self.wait_for_volumes("north", 2)
        self.wait_for_status(lambda status: not has_finding(status, "VOLUMES_FULL"))
        self.assertTrue(self.client.commit([Put("north/new", "text")]))


if __name__ == "__main__":
    unittest.main()
