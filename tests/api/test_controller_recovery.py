"""`controller recover` on a site that was down or cut off while the other site acknowledged writes."""

import json
import time
import unittest

from maintenance_test_case import (
    WAIT_TIMEOUT_SECONDS,
    MaintenanceTestCase,
    find_free_addresses,
    has_finding,
    list_all_volumes,
)

KEY = "north/license"


class RecoveryTestCase(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 2"

    def recover_and_expect_waiting_volumes(self) -> None:
        self.confirm_command(self.find_recovery_command())
        self.wait_for_status(lambda status: has_finding(status, "SITE_DOWN"))
        self.assertEqual(self.run_program("bash", "-c", f"twinstore get {KEY} --timeout 3 || true"), "")
        self.wait_for_status(
            lambda status: all(
                volume.get("awaitedDisks") and volume.get("ownerSite") == "south" for volume in list_all_volumes(status)
            )
        )
        self.assertEqual(self.run_program("bash", "-c", f"twinstore get {KEY} --timeout 3 || true"), "")

    def find_recovery_command(self, node_count: int = 2) -> str:
        """Returns the command for the survivor with the latest log, once `node_count` nodes report to it."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while True:
            for name in ("south-c1", "south-c2"):
                line = f"controller recover --config {self.lab_directory / name / 'config.toml'}"
                output = self.run_program("bash", "-c", f"twinstore {line} || true")
                if (
                    "--confirm" in output
                    and f"\n{node_count} nodes report" in output
                    and output.count(" stopped ") == 2
                ):
                    return line
            self.assertLess(time.monotonic(), deadline, output)
            time.sleep(0.2)


class OutdatedSurvivorTestCase(RecoveryTestCase):
    def setUp(self) -> None:
        self.wait_until_healthy()
        self.prepare_cluster()
        self.inject_faults("kill", "controller:south-c1", "controller:south-c2", "node:south-01", "node:south-02")
        # The nodes may have applied a revision that South's controllers lack, which would stop the recovery.
        for node in ("south-01", "south-02"):
            (self.lab_directory / node / "state").unlink()
        self.write_in_north()
        self.inject_faults("kill", "controller:witness", "site:north")
        self.inject_faults("start", "site:south")
        self.recover_and_expect_waiting_volumes()

    def prepare_cluster(self) -> None:
        self.run_command(f"put {KEY} valid --timeout 60")

    def write_in_north(self) -> None:
        self.run_command(f"put {KEY} revoked --timeout 120")


class ReturningSiteTest(OutdatedSurvivorTestCase):
    def test_both_sites_get_the_writes_of_the_returning_site(self) -> None:
        self.inject_faults("start", "controller:witness", "site:north")
        self.wait_until_healthy()
        self.assertIn("revoked", self.run_command(f"get {KEY} --timeout 60"))
        self.inject_faults("kill", "node:north-01", "node:north-02")
        self.assertIn("revoked", self.run_command(f"get {KEY} --timeout 60"))


class LostSiteTest(OutdatedSurvivorTestCase):
    def test_declare_lost_names_the_loss(self) -> None:
        evidence = self.confirm_command("disk declare-lost north")
        self.assertIn("MAY LOSE DATA", evidence)
        self.assertNotIn(": recovers", evidence)
        self.assertIn("valid", self.run_command(f"get {KEY} --timeout 60"))


class LostKeyspaceTest(OutdatedSurvivorTestCase):
    lab_options = RecoveryTestCase.lab_options + " --disks-per-node 1 --write-buffer-mib 1"

    def write_in_north(self) -> None:
        super().write_in_north()
        self.run_command("keyspace add west --volumes 1")
        self.run_command("put west/old value --timeout 60")
        # These writes make the disks flush their cells.
        self.write_records("filler", value_bytes=7000)

    def test_disks_restore_the_keyspace_without_state_files(self) -> None:
        for node in ("north-01", "north-02"):
            (self.lab_directory / node / "state").unlink()
        self.inject_faults("start", "controller:witness", "site:north")
        self.wait_until_healthy()
        self.assertIn("value", self.run_command("get west/old --timeout 60"))
        self.assertNotIn("VOLUMES_NOT_RECOVERED", self.run_command("events --limit 200"))


class LostSettingsTest(OutdatedSurvivorTestCase):
    def write_in_north(self) -> None:
        super().write_in_north()
        self.run_command("keyspace add west --volumes 3")
        self.run_command("put west/old value --timeout 60")
        self.run_command("token revoke clerk")
        self.run_command("token create auditor --role reader")

    def prepare_cluster(self) -> None:
        # etcd persists a revision's commit index with a later entry, so the last token may be lost.
        for name in ("clerk", "intern", "spare"):
            self.run_command(f"token create {name} --role writer")
        revision = int(self.wait_until_healthy()["mapRevision"])
        super().prepare_cluster()
        self.wait_for_status(lambda status: int(status["mapRevision"]) > revision)

    def test_returning_nodes_restore_keyspaces_and_tokens(self) -> None:
        self.assertIn("declare it lost", self.run_command("keyspace add east --volumes 1", exit_code=1))
        self.run_command("token revoke intern")
        self.run_command("token create rescuer --role admin")
        self.inject_faults("start", "controller:witness", "site:north")
        self.wait_until_healthy()
        self.assertIn("value", self.run_command("get west/old --timeout 60"))
        tokens = self.run_command("token list")
        self.assertEqual(
            [name for name in ("clerk", "intern", "auditor", "rescuer") if name in tokens], ["auditor", "rescuer"]
        )


class AddedNodesTest(OutdatedSurvivorTestCase):
    lab_options = RecoveryTestCase.lab_options + " --disks-per-node 1"
    added_nodes = ("north-03", "north-04")

    def write_in_north(self) -> None:
        self.run_command(f"put {KEY} renewed --timeout 120")
        processes = []
        for name in self.added_nodes:
            peer_address, client_address = find_free_addresses()
            self.run_command(
                f"node add {name} d01 --directory lab --site north --disk-group {name}-group "
                f"--peer-address {peer_address} --client-address {client_address}"
            )
            config_path = self.lab_directory / "client.json"
            config = json.loads(config_path.read_text())
            config["sites"]["north"].append(f"https://{client_address}")
            config_path.write_text(json.dumps(config))
            processes.append(self.start_node(name))
            self.wait_for_disk_state(f"{name}-d01", "UP")
        for name in ("north-01", "north-02"):
            self.inject_faults("kill", f"node:{name}")
            self.wait_for_disk_state(f"{name}-d01", "DOWN")
            self.wait_for_status(
                lambda status: all(volume.get("healthyCopies", 0) >= 2 for volume in list_all_volumes(status))
            )
        super().write_in_north()
        for process in processes:
            process.kill()
            process.wait()

    def test_volumes_wait_for_added_nodes_and_keep_their_writes(self) -> None:
        self.inject_faults("start", "controller:witness", "site:north")
        for name in ("north-01", "north-02"):
            self.wait_for_disk_state(f"{name}-d01", "UP")
        self.assertEqual(self.run_program("bash", "-c", f"twinstore get {KEY} --timeout 10 || true"), "")
        self.wait_for_status(
            lambda status: all("north-03-d01" in volume.get("awaitedDisks", []) for volume in status["commitLogs"])
        )
        for name in self.added_nodes:
            self.start_node(name)
        self.wait_until_healthy()
        self.assertIn("revoked", self.run_command(f"get {KEY} --timeout 60"))


class AddedNodesWithoutStateFilesTest(AddedNodesTest):
    def write_in_north(self) -> None:
        super().write_in_north()
        for node in ("north-01", "north-02", *self.added_nodes):
            (self.lab_directory / node / "state").unlink()


class CutOffSurvivorTest(RecoveryTestCase):
    def test_running_nodes_wait_for_the_writes_of_the_other_site(self) -> None:
        self.wait_until_healthy()
        self.run_command(f"put {KEY} valid --timeout 60")
        self.inject_faults("kill", "controller:witness", "controller:south-c1", "controller:south-c2")
        self.inject_faults("cut", "link")
        # The restarted witness cannot connect to paused nodes, so they receive no later revision.
        self.inject_faults("pause", "node:south-01", "node:south-02")
        self.inject_faults("start", "controller:witness")
        restart = f"controller confirm-restart --config {self.lab_directory / 'north-c1' / 'config.toml'}"
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while "--confirm" not in (output := self.run_program("bash", "-c", f"twinstore {restart} || true")):
            self.assertLess(time.monotonic(), deadline, output)
            time.sleep(0.2)
        self.confirm_command(restart)
        self.run_command(f"put {KEY} revoked --timeout 120")
        self.inject_faults("kill", "controller:witness", "site:north")
        self.inject_faults("resume", "node:south-01", "node:south-02")
        self.inject_faults("start", "controller:south-c1", "controller:south-c2")
        self.recover_and_expect_waiting_volumes()

        self.inject_faults("heal", "link")
        self.inject_faults("start", "controller:witness", "site:north")
        self.wait_until_healthy()
        self.assertIn("revoked", self.run_command(f"get {KEY} --timeout 60"))


class LostControllerDisksTest(RecoveryTestCase):
    def test_volumes_do_not_wait_for_a_single_disk_group(self) -> None:
        self.wait_until_healthy()
        self.inject_faults("kill", "node:north-01")
        self.run_command(f"put {KEY} valid --timeout 60")
        controllers = [f"controller:{name}" for name in ("south-c1", "south-c2", "witness", "north-c1", "north-c2")]
        self.inject_faults("kill", *controllers)
        self.inject_faults("wipe", *controllers)
        self.inject_faults("start", *controllers[:2])
        self.confirm_command(self.find_recovery_command(node_count=3))
        self.wait_for_status(lambda status: int(status.get("mapRevision", 0)) > 1 << 24)
        self.run_command(f"put {KEY} renewed --timeout 60")


class NoRecentMapTest(RecoveryTestCase):
    def test_confirmed_recovery_reports_its_failure(self) -> None:
        self.wait_until_healthy()
        self.inject_faults("kill", "controller:south-c1", "controller:south-c2")
        # Repeated until a controller is active, and a node has persisted the revision that South's controllers lack.
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while b"auditor" not in (self.lab_directory / "south-01" / "state").read_bytes():
            self.assertLess(time.monotonic(), deadline)
            self.run_program("bash", "-c", "twinstore token create auditor --role reader || true")
        self.inject_faults("kill", "site:north", "node:south-01", "node:south-02", "controller:witness")
        self.inject_faults("start", "site:south")
        command = self.find_recovery_command()
        code = self.run_command(command, exit_code=2).split()[-1]
        self.assertIn("failed and changed nothing", self.run_command(f"{command} --confirm {code}", exit_code=1))


if __name__ == "__main__":
    unittest.main()
