"""Commit log disks, a cache that is too small, and a scrub of large values, on a running lab cluster."""

import os
import re
import time
import unittest

from maintenance_test_case import MaintenanceTestCase, Status, count_volume_copies, get_finding, has_finding
from twinstore import Client, ClientConfig, Put

BATCH_SIZE = 10_000


def are_commit_logs_separate(status: Status) -> bool:
    return all(
        (count_volume_copies(disk) if disk["name"].endswith("d02") else disk["commitLogReplicaCount"]) == 0
        for disk in status["disks"]
    )


class StorageSizingTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 2 --volumes 1 --cache-mib 1 --write-buffer-mib 1"

    def restart_nodes(self, pattern: str, replacement: str) -> None:
        """Edits each node's topology file."""
        for path in self.lab_directory.glob("*-0[0-9]/topology.toml"):
            path.write_text(re.sub(pattern, replacement, path.read_text()))
            self.inject_faults("kill", f"node:{path.parent.name}")
        self.inject_faults("start", "all")
        self.wait_until_healthy()

    def test_commit_logs_move_to_their_disks(self) -> None:
        self.assertFalse(are_commit_logs_separate(self.wait_until_healthy()))
        self.restart_nodes(r'("[^"]*/d02")', r'{directory = \1, holds = "commit-logs"}')
        self.wait_for_status(are_commit_logs_separate)
        with Client(ClientConfig.read_file(self.config_path), timeout=30) as client:
            self.assertTrue(client.commit([Put("north/moved", 1)]).is_committed)

    def test_copies_with_large_values_have_equal_digests(self) -> None:
        with Client(ClientConfig.read_file(self.config_path), timeout=30) as client:
            for size in (8000, 8183, 9000, 100_000):
                client.commit([Put(f"north/photo/{size}", os.urandom(size))])
        start_seconds = time.time()
        self.run_command("settings set storage.scrub_interval_s=2")
        self.addCleanup(self.run_command, "settings set storage.scrub_interval_s=604800")
        status = self.wait_for_status(
            lambda status: all(int(volume["lastScrubSeconds"]) > start_seconds + 2 for volume in status["volumes"])
        )
        self.assertFalse(has_finding(status, "REPLICA_MISMATCH"))

    def test_finding_names_a_cache_that_holds_the_indexes(self) -> None:
        self.assertFalse(has_finding(self.wait_until_healthy(), "INDEXES_EXCEED_CACHE"))
        with Client(ClientConfig.read_file(self.config_path), timeout=60) as client:
            for start in range(0, 32 * BATCH_SIZE, BATCH_SIZE):
                client.commit([Put(f"north/{index:06}", 1) for index in range(start, start + BATCH_SIZE)])
        status = self.wait_for_status(lambda status: has_finding(status, "INDEXES_EXCEED_CACHE"))
        self.assertIn("storage.cache_mib to at least 2,", get_finding(status, "INDEXES_EXCEED_CACHE")["action"])
        self.restart_nodes(r"cache_mib = 1\n", "cache_mib = 2\n")
        self.assertFalse(has_finding(self.get_status(), "INDEXES_EXCEED_CACHE"))


if __name__ == "__main__":
    unittest.main()
