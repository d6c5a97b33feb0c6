"""`controller recover` on a site that was down while the other site acknowledged writes."""

import time
import unittest

from maintenance_test_case import WAIT_TIMEOUT_SECONDS, MaintenanceTestCase, list_all_volumes

KEY = "north/license"


class OutdatedSurvivorTestCase(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 2"

    def setUp(self) -> None:
        self.wait_until_healthy()
        self.run_command(f"put {KEY} valid --timeout 60")
        self.inject_faults("kill", "controller:south-c1", "controller:south-c2", "node:south-01", "node:south-02")
        # The nodes may have applied a revision that South's controllers lack, which would stop the recovery.
        for node in ("south-01", "south-02"):
            (self.lab_directory / node / "state").unlink()
        self.run_command(f"put {KEY} revoked --timeout 120")
        self.inject_faults("kill", "controller:witness", "site:north")
        self.inject_faults("start", "site:south")
        self.confirm_command(self.find_recovery_command())
        self.wait_for_status(
            lambda status: all(
                volume.get("awaitedDisks") and volume.get("ownerSite") == "south" for volume in list_all_volumes(status)
            )
        )
        self.assertEqual(self.run_program("bash", "-c", f"twinstore get {KEY} --timeout 3 || true"), "")

    def find_recovery_command(self) -> str:
        """Returns the command for the survivor with the latest log, once all of South reports to it."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while True:
            for name in ("south-c1", "south-c2"):
                line = f"controller recover --config {self.lab_directory / name / 'config.toml'}"
                output = self.run_program("bash", "-c", f"twinstore {line} || true")
                if "--confirm" in output and "\n2 nodes report" in output and output.count(" stopped ") == 2:
                    return line
            self.assertLess(time.monotonic(), deadline, output)
            time.sleep(0.2)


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


if __name__ == "__main__":
    unittest.main()
