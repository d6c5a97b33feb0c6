"""Adding, replacing, suspending and removing disks and nodes on a running cluster."""

import re
import subprocess
import unittest

from maintenance_test_case import (
    MaintenanceTestCase,
    Status,
    count_volume_copies,
    find_free_addresses,
    has_finding,
    list_all_volumes,
)


def has_no_copy(status: Status, name_prefix: str) -> bool:
    return not any(
        copy["disk"].startswith(name_prefix) for volume in list_all_volumes(status) for copy in volume["replicas"]
    )


class HardwareChangeTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 3 --disk-groups 3 --volumes 8"

    def setUp(self) -> None:
        self.wait_until_healthy()

    def wait_until_log_is_home(self, node_name: str, log_id: int) -> None:
        self.wait_for_status(
            lambda status: (
                status["health"] == "HEALTH_OK"
                and any(
                    log["id"] == log_id and log["homeNode"] == node_name and log["ownerDisk"].startswith(node_name)
                    for log in status["commitLogs"]
                )
            )
        )

    def test_add_rebalance_and_remove(self) -> None:
        expected = self.write_records("added")
        peer_address, client_address = find_free_addresses()
        addition = (
            f"node add north-04 d01 --directory lab --site north --peer-address {peer_address} "
            f"--client-address {client_address} --disk-group"
        )
        self.assertIn("in both sites", self.run_command(f"{addition} south-g1", exit_code=1))
        self.assertIn("Dry run", self.run_command(f"{addition} north-g4 --dry-run"))
        self.assertFalse((self.lab_directory / "north-04").exists())
        # The first run stands for one that was interrupted before it recorded the addition.
        topology_path = self.lab_directory / "ca/topology.toml"
        topology = topology_path.read_text()
        self.run_command(f"{addition} north-g4")
        topology_path.write_text(topology)
        self.run_command(f"{addition} north-g4")
        self.assertIn("already used", self.run_command(f"{addition} north-g4", exit_code=1))
        self.run_command("certificate renew north-04 --directory lab")
        node = self.start_node("north-04")
        self.wait_for_disk_state("north-04-d01", "UP")

        self.assertIn("north-01-d03", self.run_command("disk add north-01 d03 --directory lab"))
        self.inject_faults("kill", "node:north-01")
        self.inject_faults("start", "node:north-01")
        for disk_name in ("north-04-d01", "north-01-d03"):
            self.wait_for_disk(disk_name, lambda disk: count_volume_copies(disk) >= 2)
        self.wait_until_log_is_home("north-04", 100007)

        self.assertRegex(
            self.run_command("node remove north-04", exit_code=1),
            r"volumes and \d+ commit logs have a copy.*: \d+.*; .*100007",
        )
        for kind, name in (("node", "north-04"), ("disk", "north-01-d03")):
            self.run_command(f"{kind} drain {name}")
        self.wait_for_status(lambda status: has_no_copy(status, "north-04") and has_no_copy(status, "north-01-d03"))
        self.assertIn("last disk", self.run_command("disk remove north-04-d01", exit_code=1))
        self.run_command("node remove north-04 --dry-run")
        self.run_command("node remove north-04")
        self.run_command("disk remove north-01-d03")
        self.assertNotRegex(self.run_command("disk list"), "north-04|north-01-d03")
        self.assertIsNone(node.poll())
        node.kill()

        # Every process loads the tombstones from a complete map, and a later disk gets a new id and name.
        self.assertIn('"firstDiskId":15', self.run_command("disk add north-01 d04 --directory lab --json"))
        self.run_lab("down")
        self.run_lab("up")
        self.wait_for_disk_state("north-01-d04", "UP")
        self.assertEqual(self.read_records("added"), expected)

        # The next node, also one of the other site, takes over the removed node's commit log.
        self.assertEqual(self.wait_until_healthy()["commitLogs"][-1]["homeNode"], "")
        peer_address, client_address = find_free_addresses()
        self.run_command(
            f"node add south-04 d01 --directory lab --site south --peer-address {peer_address} "
            f"--client-address {client_address} --disk-group south-g4"
        )
        self.write_records("before-start")
        self.start_node("south-04")
        self.wait_until_log_is_home("south-04", 100007)
        self.assertEqual(len(self.get_status()["commitLogs"]), 7)
        self.run_command("node drain south-04")
        self.wait_for_status(lambda status: has_no_copy(status, "south-04"))
        self.run_command("node remove south-04")
        self.write_records("after-removal")

    def test_repair_priority_is_stored_for_each_keyspace(self) -> None:
        self.assertIn("Dry run", self.run_command("keyspace set-repair-priority south low --dry-run"))
        self.run_command("keyspace set-repair-priority north high")
        self.assertIn("photos", self.run_command("keyspace set-repair-priority photos low", exit_code=1))
        priorities = {volume["keyspace"]: volume["repairPriority"] for volume in self.get_status()["volumes"]}
        self.assertEqual(priorities["north"], "REPAIR_PRIORITY_HIGH")
        self.assertEqual(priorities["south"], "REPAIR_PRIORITY_NORMAL")
        self.assertIn("Repair priority: high", self.run_command("volume show 1"))

    def test_requests_wait_for_the_volumes_of_a_new_keyspace(self) -> None:
        # While a disk has just gone down, the controller delays new volumes.
        self.inject_faults("kill", "node:north-02")
        self.wait_for_disk_state("north-02-d01", "DOWN")
        self.run_command("keyspace add added --volumes 2")
        # These may be refused, but must not stop a node.
        for line in ("scan added/ --timeout 1", "get added/key --timeout 1", "put added/key value --timeout 1"):
            self.run_program("bash", "-c", f"twinstore {line}; :")
        self.run_program("timeout", "120", "bash", "-c", "until twinstore put added/key value; do sleep 0.2; done")
        self.inject_faults("start", "node:north-02")
        self.wait_for_status(lambda status: not has_finding(status, "NODES_DOWN"))

    def test_replace_disk(self) -> None:
        expected = self.write_records("replaced")
        self.run_command("disk replace south-01-d01")
        self.wait_for_status(lambda status: has_no_copy(status, "south-01-d01"))
        self.inject_faults("kill", "node:south-01")
        self.inject_faults("start", "node:south-01")
        self.wait_for_disk_state("south-01-d02", "UP")
        self.wait_for_disk_state("south-01-d01", "FAILED")
        self.inject_faults("wipe", "disk:south-01-d01")
        self.wait_for_disk_state("south-01-d01", "UP")
        self.assertEqual(self.read_records("replaced"), expected)

    def test_replace_controller(self) -> None:
        line = "controller replace --config lab/north-c1/config.toml"
        log_path = self.lab_directory / "north-c1/log"
        code = self.run_command(f"{line} --dry-run").split()[-1]
        self.assertIn("Nothing has changed", self.run_command(f"{line} --dry-run --confirm {code}"))
        self.assertNotIn("asked for its replacement", log_path.read_text())
        self.assertIn("does not match", self.run_command(f"{line} --confirm 0", exit_code=1))
        # A new revision of the map does not invalidate the code.
        self.run_command("token create unrelated --role reader")
        self.run_command(f"{line} --confirm {code}")
        self.wait_for_status(lambda _: "asked for its replacement" in log_path.read_text())
        controllers = ("bash", "-c", "twinstore controller list --config lab/north-c1/config.toml; :")
        self.wait_for_status(lambda _: re.search("north-c1 .*(follower|leader)", self.run_program(*controllers)))
        self.wait_until_healthy()

    def test_only_one_of_concurrent_suspensions_is_accepted(self) -> None:
        names = ["south-01", "south-02", "south-03"]
        command = ["twinstore", "node", "suspend", "--config", str(self.config_path)]
        processes = [subprocess.Popen([*command, name], stderr=subprocess.PIPE, text=True) for name in names]
        errors = [process.communicate()[1] for process in processes]
        self.assertEqual(sorted(process.returncode for process in processes), [0, 1, 1], errors)
        self.assertRegex(max(errors), r"(volumes|commit logs) would lack an in-sync copy at one site: \d+")
        self.write_records("suspended")
        for name in names:
            self.run_command(f"node resume {name}")
        self.wait_until_healthy()


class SmallClusterTest(MaintenanceTestCase):
    """No third node can take a commit log's second copy in a site."""

    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 2 --copies-per-site 1"

    def test_every_node_is_drained_and_restarted(self) -> None:
        expected = self.write_records("before")
        for name in ("north-01", "north-02", "south-01", "south-02"):
            self.run_command(f"node drain {name}")
            self.wait_for_status(lambda status, name=name: has_no_copy(status, name))  # type: ignore[misc]
            self.inject_faults("kill", f"node:{name}")
            self.write_records(name)
            self.wait_until_healthy()
            self.inject_faults("start", f"node:{name}")
            self.run_command(f"node undrain {name}")
            self.wait_for_status(lambda status: all(log["healthyCopies"] == 4 for log in status["commitLogs"]))
        self.assertEqual(self.read_records("before"), expected)

    def test_drained_site_owns_no_commit_log(self) -> None:
        self.wait_until_healthy()
        self.run_command("site drain south")
        self.wait_for_status(lambda status: all(row["ownerSite"] == "north" for row in list_all_volumes(status)))
        self.write_records("drained")
        self.run_command("site undrain south")
        self.wait_for_status(
            lambda status: all(log["ownerDisk"].startswith(log["homeNode"]) for log in status["commitLogs"])
        )


if __name__ == "__main__":
    unittest.main()
