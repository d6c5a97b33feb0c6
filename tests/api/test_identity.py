"""Disks and processes that are not the ones that the cluster map means."""

import shutil
import subprocess
import tomllib
import unittest
from pathlib import Path

from maintenance_test_case import MaintenanceTestCase, Status, find_free_addresses, has_finding

NODES = ("north-01", "north-02", "south-01", "south-02")


def read_tree(directory: Path) -> dict[Path, tuple[int, bytes]]:
    """Returns the modification time and contents of everything in `directory`, itself included."""
    paths = (directory, *directory.rglob("*"))
    return {path: (path.stat().st_mtime_ns, path.read_bytes() if path.is_file() else b"") for path in paths}


def read_node(node_directory: Path) -> Status:
    """Returns the topology's table of the node that `node_directory` is named after."""
    topology = tomllib.loads((node_directory / "topology.toml").read_text())
    return next(node for node in topology["nodes"] if node["name"] == node_directory.name)


def find_disk(lab_directory: Path, node: str) -> Path:
    return Path(read_node(lab_directory / node)["disks"][0])


def remove_label(disk: Path) -> Path:
    """Leaves what identifies a disk of format 2, and returns the label's path."""
    (label,) = disk.glob("cluster-*")
    label.unlink()
    (disk / "incarnations").unlink()
    return label


class IdentityTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 2"
    foreign_lab: Path

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.foreign_lab = cls.directory / "foreign"
        for arguments in (["up", *cls.lab_options.split()], ["down"]):
            subprocess.run(["twinstore-lab", *arguments, "--dir", cls.foreign_lab], check=True, capture_output=True)

    def setUp(self) -> None:
        self.wait_until_healthy()
        self.records = self.write_records("kept")

    def tearDown(self) -> None:
        self.wait_until_healthy()
        self.assertEqual(self.read_records("kept"), self.records)

    def mount_copy(self, source: Path, node: str) -> Path:
        """Hides the node's disk behind a copy of `source`, as a mount does."""
        disk = find_disk(self.lab_directory, node)
        shutil.copytree(source, disk.with_suffix(".copy"))
        disk.rename(disk.with_suffix(".hidden"))
        disk.with_suffix(".copy").rename(disk)
        return disk

    def unmount(self, node: str) -> None:
        disk = find_disk(self.lab_directory, node)
        self.inject_faults("kill", f"node:{node}")
        shutil.rmtree(disk)
        disk.with_suffix(".hidden").rename(disk)
        self.inject_faults("start", f"node:{node}")

    def wait_for_refusal(self, node: str, cause: str) -> None:
        def names_cause(finding: Status) -> bool:
            return finding["code"] == "DISKS_REFUSED" and node in finding["message"] and cause in finding["message"]

        status = self.wait_for_status(lambda status: any(map(names_cause, status.get("findings", []))))
        self.assertNotEqual(status["health"], "HEALTH_OK")
        self.wait_for_disk(f"{node}-d01", lambda disk: cause in str(disk))
        self.assertIn(cause, (self.lab_directory / node / "log").read_text())

    def check_refusal(self, sources: dict[str, Path], cause: str) -> None:
        """Starts each node of `sources` on a copy of that directory."""
        self.inject_faults("kill", *(f"node:{node}" for node in sources))
        disks = [self.mount_copy(source, node) for node, source in sources.items()]
        trees = [read_tree(disk) for disk in disks]
        self.inject_faults("start", "all")
        for node in sources:
            self.wait_for_refusal(node, cause)
        self.assertTrue([read_tree(disk) for disk in disks] == trees, "a refused disk was changed")
        for node in sources:
            self.unmount(node)

    def test_all_disks_of_another_cluster(self) -> None:
        cluster_id = tomllib.loads((self.foreign_lab / "north-01/config.toml").read_text())["cluster_id"]
        self.check_refusal({node: find_disk(self.foreign_lab, node) for node in NODES}, cluster_id)

    def test_unlabelled_disk_of_another_cluster(self) -> None:
        source = shutil.copytree(find_disk(self.foreign_lab, "north-01"), self.directory / "unlabelled")
        remove_label(source)
        self.check_refusal({"north-01": source}, "data that this cluster does not know")

    def test_unlabelled_disks_open_in_their_own_cluster(self) -> None:
        event_count = self.run_command("events").count("DISKS_RESET")
        self.inject_faults("kill", *(f"node:{node}" for node in NODES))
        labels = [remove_label(find_disk(self.lab_directory, node)) for node in NODES]
        self.inject_faults("start", "all")
        self.assertEqual(self.read_records("kept"), self.records)
        self.wait_until_healthy()
        self.assertTrue(all(label.exists() for label in labels))
        self.assertEqual(self.run_command("events").count("DISKS_RESET"), event_count)

    def test_clone_in_another_slot(self) -> None:
        self.inject_faults("kill", "node:south-01")
        source = shutil.copytree(find_disk(self.lab_directory, "south-01"), self.directory / "clone")
        self.check_refusal({"south-02": source}, "the data of disk south-01-d01")

    def test_mount_over_an_open_disk(self) -> None:
        source = find_disk(self.foreign_lab, "north-02")
        self.inject_faults("pause", "node:north-02")
        disk = self.mount_copy(source, "north-02")
        tree = read_tree(disk)
        self.inject_faults("resume", "node:north-02")
        self.wait_for_refusal("north-02", "a disk of cluster")
        self.assertTrue(read_tree(disk) == tree, "the mounted disk was changed")
        self.unmount("north-02")

    def test_second_process_with_the_name_of_a_node(self) -> None:
        clone = self.directory / "machine/north-01"
        disk = self.directory / "machine/disk"
        self.inject_faults("kill", "node:north-01")
        shutil.copytree(self.lab_directory / "north-01", clone)
        shutil.copytree(find_disk(self.lab_directory, "north-01"), disk)
        self.inject_faults("start", "node:north-01")
        self.assertEqual(self.read_records("kept"), self.records)
        self.wait_for_disk_state("north-01-d01", "UP")
        self.wait_until_healthy()
        node = read_node(clone)
        topology = (clone / "topology.toml").read_text().replace(node["disks"][0], str(disk))
        for key, address in zip(("peer_address", "client_address"), find_free_addresses(), strict=True):
            topology = topology.replace(node[key], address)
        (clone / "topology.toml").write_text(topology)
        tree = read_tree(disk)

        with (clone / "log").open("w") as log:
            command = ["twinstore", "node", "run", "--config", str(clone / "config.toml")]
            process = self.enterContext(subprocess.Popen(command, stderr=log))
        self.addCleanup(process.kill)
        self.wait_for_status(lambda status: has_finding(status, "DUPLICATE_PROCESS"))
        self.write_records("duplicate")
        process.kill()
        self.assertIn("another one is connected under the same name", (clone / "log").read_text())
        self.assertTrue(read_tree(disk) == tree, "the duplicate changed its disk")


if __name__ == "__main__":
    unittest.main()
