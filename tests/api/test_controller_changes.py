"""The commands that change the controllers, as docs/controllers.md describes them."""

import re
import shutil
import time
import unittest

from maintenance_test_case import WAIT_TIMEOUT_SECONDS, MaintenanceTestCase, Status, has_finding, make_address_options

SITE_CONTROLLERS = {"north-c1", "north-c2", "south-c1", "south-c2"}


def list_voters(status: Status) -> set[str]:
    return {row["name"] for row in status["controllers"] if row.get("isVoter")}


def count_voting_controllers(status: Status) -> int:
    return sum(row.get("state") == "COMPONENT_STATE_UP" for row in status["controllers"])


class ControllerTestCase(MaintenanceTestCase):
    lab_options = "--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --volumes 1"

    def wait_for_voters(self, expected: set[str]) -> Status:
        return self.wait_for_status(
            lambda status: (
                not status.get("isMapUnconfirmed")
                and list_voters(status) == expected
                and not has_finding(status, "CONTROLLERS_CHANGING")
            )
        )

    def wait_for_member_list(self, controller: str, pattern: str) -> str:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        command = f"twinstore controller list --config lab/{controller}/config.toml || true"
        while not re.search(pattern, output := self.run_program("bash", "-c", command)):
            self.assertLess(time.monotonic(), deadline, output)
            time.sleep(0.2)
        return output

    def check_failover_from_owner_disk(self) -> None:
        """Needs a quorum of the controllers."""
        self.run_command("put south/record before --timeout 120")
        status = self.wait_for_status(
            lambda status: all(row.get("healthyCopies", 0) >= 2 for row in status["volumes"] + status["commitLogs"])
        )
        disk = next(volume["ownerDisk"] for volume in status["volumes"] if volume["keyspace"] == "south")
        self.inject_faults("fail", f"disk:{disk}")
        self.run_command("put south/record after --timeout 120")
        self.inject_faults("heal", f"disk:{disk}")


class GrowthTest(ControllerTestCase):
    def test_witnesses_are_added_moved_and_removed(self) -> None:
        self.assertIn("2 of 4 controllers", self.run_command("controller remove witness", exit_code=1))
        third = f"controller add north-c3 --site north {make_address_options()}"
        self.assertIn("3 of 6 controllers", self.run_command(third, exit_code=1))
        move = f"controller move north-c1 north-c3 {make_address_options()}"
        self.assertIn("2 of 4 controllers", self.run_command(move, exit_code=1))
        self.assertFalse((self.lab_directory / "north-c3").exists())

        # The command is interrupted after the map has the addition, and repeated.
        addition = f"controller add office-1 --site witness {make_address_options('localhost')}"
        topology = (self.lab_directory / "ca/topology.toml").read_text()
        self.run_command(addition)
        (self.lab_directory / "ca/topology.toml").write_text(topology)
        shutil.rmtree(self.lab_directory / "office-1")
        second = f"controller add office-2 --site witness {make_address_options()}"
        self.assertIn("repeat that command", self.run_command(second, exit_code=1))
        self.run_command(addition)
        self.run_command(second)
        self.run_command(f"controller move north-c1 north-c3 {make_address_options()}")
        self.inject_faults("start", "all")
        voters = SITE_CONTROLLERS - {"north-c1"} | {"north-c3", "witness", "office-1", "office-2"}
        self.wait_for_voters(voters)
        self.assertIn("office-2", self.wait_for_member_list("north-c1", "stop it if it was removed"))
        self.inject_faults("kill", "controller:north-c1")
        shutil.rmtree(self.lab_directory / "north-c1")
        self.run_command("certificate renew --directory lab")

        # After a blackout, five of the seven return. No file of South names the added witnesses.
        self.inject_faults("kill", "all")
        self.inject_faults("start", "site:south", "site:witness")
        self.wait_for_member_list("south-c1", "leader")
        self.inject_faults("start", "node:north-01", "node:north-02", "node:north-03")
        self.inject_faults("kill", "controller:witness")
        self.check_failover_from_owner_disk()

        self.wait_for_status(lambda status: count_voting_controllers(status) == 4)
        self.assertIn("no quorum", self.run_command("controller remove office-1", exit_code=1))
        self.inject_faults("start", "controller:north-c2", "controller:north-c3")
        self.run_command("controller remove witness")
        self.wait_for_voters(voters - {"witness"})
        self.wait_until_healthy()


class PinnedQuorumTest(ControllerTestCase):
    def test_drain_and_pin_cover_an_absent_witness(self) -> None:
        self.inject_faults("kill", "controller:witness")
        self.run_command("site drain north --timeout 60")
        pinned_voters = {"south-c1", "south-c2", "north-c1"}
        self.assertTrue(has_finding(self.wait_for_voters(pinned_voters), "QUORUM_PINNED"))
        self.run_command("site pin-quorum south")
        self.run_command("site undrain north")
        self.assertIn("pinned to site south", self.run_command("site drain south", exit_code=1))
        self.assertIn("pinned to site south", self.run_command("site unpin-quorum north", exit_code=1))
        self.wait_for_member_list("north-c2", "has no vote")
        self.inject_faults("cut", "link")
        self.check_failover_from_owner_disk()

        self.inject_faults("heal", "link")
        self.run_command(f"controller move witness office {make_address_options()}")
        self.run_command("site unpin-quorum south")
        self.inject_faults("start", "controller:office")
        self.wait_for_voters(SITE_CONTROLLERS | {"office"})
        self.assertTrue(self.wait_until_healthy()["isFailoverReady"])


class ThreeWitnessesTest(ControllerTestCase):
    lab_options = ControllerTestCase.lab_options + " --witnesses 3"

    def test_controllers_restart_during_a_site_outage(self) -> None:
        self.inject_faults("snapshot", "controller:witness-2")
        self.inject_faults("power-loss", "site:north")
        self.run_command("put south/record first --timeout 120")
        for action, name, site in (("start", "south-c1", "south"), ("rollback", "witness-2", "witness")):
            self.inject_faults("kill", f"controller:{name}")
            self.inject_faults(action, f"controller:{name}")
            self.inject_faults("start", f"controller:{name}")
            self.wait_for_member_list(name, f"{name} +{site} +(follower|leader)")
        self.inject_faults("kill", "controller:witness")
        self.check_failover_from_owner_disk()


if __name__ == "__main__":
    unittest.main()
