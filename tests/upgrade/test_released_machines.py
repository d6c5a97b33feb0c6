"""A machine of the last release gains a node, which serves the data that the release wrote."""

import unittest
from pathlib import Path

from archive_test_case import ArchiveTestCase


class SplitReleasedMachineTest(ArchiveTestCase):
    archive = Path(__file__).with_name("format-4.tar.xz")

    def test_new_node_takes_over_a_disk(self) -> None:
        cluster = self.cluster
        node_directory = cluster.directory / "north-01"
        for path in (node_directory / "topology.toml", cluster.directory / "ca/topology.toml"):
            path.write_text(path.read_text().replace('"d02"', f'"{node_directory / "d02"}"', 1))
        self.start_cluster()
        cluster.wait_until_healthy()
        expected = cluster.export_records()

        cluster.run_command("machine", "suspend", "north-01")
        cluster.wait_for_status(
            lambda status: (
                all(volume.get("isActivated") for volume in (*status["volumes"], *status["commitLogs"]))
                and not any(disk.get("replicaCount") for disk in status["disks"] if disk["node"] == "north-01")
            )
        )
        cluster.kill_processes("north-01")
        cluster.run_command("machine", "split", "north-01", "--nodes", "2", "--directory", cluster.directory)
        cluster.start_process("north-01")
        cluster.start_process("north-01-n2")
        cluster.run_command("machine", "resume", "north-01")
        cluster.wait_for_status(
            lambda status: status["health"] == "HEALTH_OK" and status["nodes"][-1].get("ownedVolumeCount")
        )
        self.assertNotIn("DISKS_RESET", cluster.run_command("events"))
        self.check_export(expected)


if __name__ == "__main__":
    unittest.main()
