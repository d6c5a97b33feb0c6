"""Machines that run several nodes: their loss, their maintenance, and how they gain nodes."""

import os
import unittest

from maintenance_test_case import MaintenanceTestCase, Status, list_all_volumes, reserve_ports


def count_machine_copies(status: Status, machine: str) -> list[int]:
    nodes = {node["name"] for node in status["nodes"] if node["machine"] == machine}
    disks = {disk["name"] for disk in status["disks"] if disk["node"] in nodes}
    return [
        sum(copy["disk"] in disks and copy["state"] != "REPLICA_STATE_STALE" for copy in volume["replicas"])
        for volume in list_all_volumes(status)
    ]


def find_free_port_options() -> str:
    # Each of a machine's nodes takes the next port.
    return f"--peer-port {reserve_ports(4)} --client-port {reserve_ports(4)}"


class MachineTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 4 --nodes-per-machine 2 --volumes 8"

    def test_lose_split_add_and_remove_machines(self) -> None:
        self.assertEqual(set(count_machine_copies(self.wait_until_healthy(), "north-m1")), {1})
        self.assertRegex(self.run_command("machine list"), r"south-m2 +south +2/2 .* south-03 south-04")
        self.inject_faults("power-loss", "machine:north-m1")
        expected = self.write_records("lost")
        self.inject_faults("start", "machine:north-m1")
        self.wait_until_healthy()

        split = f"machine split north-m2 --nodes 3 --directory lab {find_free_port_options()}"
        self.assertIn("suspend or drain machine north-m2", self.run_command(split, exit_code=1))
        self.run_command("machine suspend north-m2")
        self.assertIn("would lack an in-sync copy", self.run_command("machine suspend north-m1", exit_code=1))
        self.run_program("timeout", "120", "bash", "-c", f"until twinstore {split} --dry-run; do sleep 0.2; done")
        # The first run stands for one that was interrupted before it recorded the new node.
        topology_path = self.lab_directory / "ca/topology.toml"
        topology = topology_path.read_text()
        self.run_command(split)
        topology_path.write_text(topology)
        self.assertIn("north-03-d02 over to the new node north-m2-n2", self.run_command(split))
        self.assertIn("has 3 nodes already", self.run_command(split, exit_code=1))
        self.inject_faults("kill", "node:north-03")
        self.inject_faults("start", "node:north-03")
        self.start_node("north-m2-n2")
        self.run_command("machine resume north-m2")
        status = self.wait_for_status(
            lambda status: (
                status["health"] == "HEALTH_OK"
                and any(node["name"] == "north-m2-n2" and node["ownedVolumeCount"] for node in status["nodes"])
            )
        )
        self.assertEqual(set(count_machine_copies(status, "north-m2")), {1})
        self.assertNotIn("DISKS_RESET", self.run_command("events"))
        self.assertIn("north-03-d03", self.run_command("disk add north-03 d03 --directory lab --dry-run"))
        self.assertEqual(self.read_records("lost"), expected)

        self.assertIn("would have no independent disk", self.run_command("machine drain south-m1", exit_code=1))
        # Its nodes need consecutive ports, so the machine gets a loopback address of its own.
        host = f"127.77.{os.getpid() >> 8 & 255}.{os.getpid() & 255}"
        addition = (
            "machine add south-m3 d01 d02 d03 --cores 3 --site south --disk-group south-g3 --directory lab "
            f"--peer-address {host}:7400 --client-address {host}:7443"
        )
        self.assertIn("south-m3-n2-d01 to the new node south-m3-n2", self.run_command(addition))
        self.assertIn("machine south-m3 exists", self.run_command(addition, exit_code=1))
        self.assertIn("south-m3-n2", (self.lab_directory / "south-m3-n1/topology.toml").read_text())
        for name in ("south-m3-n1", "south-m3-n2"):
            self.start_node(name)
            self.wait_for_disk_state(f"{name}-d01", "UP")
        self.run_command("machine drain south-m1")
        self.run_program("timeout", "240", "bash", "-c", "until twinstore machine remove south-m1; do sleep 0.2; done")
        status = self.wait_until_healthy()
        self.assertEqual(set(count_machine_copies(status, "south-m3")), {1})
        self.assertNotIn("south-01", self.run_command("machine list"))
        self.assertEqual(self.read_records("lost"), expected)


if __name__ == "__main__":
    unittest.main()
