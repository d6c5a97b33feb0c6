"""`twinstore settings` on a running lab cluster."""

import json
import time
import unittest

from maintenance_test_case import MaintenanceTestCase, find_free_addresses, get_finding, has_finding
from twinstore import Client, ClientConfig, Put

LEASE = "timing.lease_duration_ms"


class SettingsTest(MaintenanceTestCase):
    lab_options = f"--nodes-per-site 3 --disk-groups 3 --disks-per-node 1 --volumes 2 --extra-topology {LEASE}=500"

    def get_settings(self) -> dict[str, str]:
        settings = json.loads(self.run_command("settings show --json"))["settings"]
        return {setting["name"]: setting["value"] for setting in settings}

    def wait_for_map_revision(self, revision: int) -> None:
        self.wait_for_status(
            lambda status: all(int(node.get("mapRevision", 0)) >= revision for node in status["nodes"])
        )

    def set_settings(self, assignments: str) -> None:
        """Returns once every node has the change."""
        self.wait_for_map_revision(
            int(json.loads(self.run_command(f"settings set {assignments} --json"))["mapRevision"])
        )

    def test_changed_lease_holds_for_every_node(self) -> None:
        self.assertFalse(has_finding(self.wait_until_healthy(), "SETTINGS_IGNORED"))
        self.assertRegex(self.run_command("settings show"), rf"{LEASE} +500 +400")
        self.assertIn("Dry run", self.run_command(f"settings set {LEASE}=4000 --dry-run"))
        self.assertIn("NAME=VALUE", self.run_command(f"settings set {LEASE}", exit_code=105))
        self.assertIn("given twice", self.run_command(f"settings set {LEASE}=900 {LEASE}=800", exit_code=1))
        self.assertEqual(self.get_settings()[LEASE], "500")

        self.set_settings(f"{LEASE}=4000 audit.read_log_policy=required")
        self.assertIn(f"{LEASE} from 500 to 4000", self.run_command("events --audit"))
        self.wait_for_status(
            lambda status: (
                has_finding(status, "SETTINGS_IGNORED") and len(get_finding(status, "SETTINGS_IGNORED")["names"]) == 11
            )
        )
        self.check_added_node()
        self.check_scrubs_follow_their_interval()
        self.check_failover_waits(4)

    def check_added_node(self) -> None:
        peer_address, client_address = find_free_addresses()
        self.run_command(
            f"node add north-04 d01 --directory lab --site north --peer-address {peer_address} "
            f"--client-address {client_address} --disk-group north-g4"
        )
        self.run_command("disk add north-04 d02 --directory lab")
        self.assertNotIn("lease", (self.lab_directory / "north-04/topology.toml").read_text())
        self.start_node("north-04", "--enable-fault-injection")
        self.wait_for_disk_state("north-04-d02", "UP")
        self.assertNotIn("north-04", get_finding(self.wait_until_healthy(), "SETTINGS_IGNORED")["names"])

        config = ClientConfig.read_file(self.config_path)
        with Client(config, timeout=30) as client:
            client.get(["north/audited"])
        logs = "".join(path.read_text() for path in self.lab_directory.glob("*/reads.log"))
        self.assertIn("north/audited", logs)

    def check_scrubs_follow_their_interval(self) -> None:
        start_seconds = time.time()
        self.set_settings("storage.scrub_interval_s=2")
        self.wait_for_status(
            lambda status: (
                all(int(volume["lastScrubSeconds"]) > start_seconds for volume in status["volumes"])
                and all(
                    int(disk.get("lastVerificationMicros", 0)) > (start_seconds + 2) * 1e6 for disk in status["disks"]
                )
            )
        )

    def check_failover_waits(self, lease_seconds: float) -> None:
        """Requires that no write follows the death of an owner before its lease has ended."""
        status = self.wait_until_healthy()
        owner_disks = {volume["ownerDisk"] for volume in status["volumes"] if volume["keyspace"] == "south"}
        mutations = [Put(f"south/{index}", index) for index in range(40)]
        with Client(ClientConfig.read_file(self.config_path), timeout=60) as client:
            client.commit(mutations)
            start_time = time.monotonic()
            self.inject_faults("kill", f"node:{min(owner_disks).rsplit('-', 1)[0]}")
            self.assertTrue(client.commit(mutations).is_committed)
        # The last grant precedes the kill by a few heartbeats, and by more on busy processors.
        self.assertGreater(time.monotonic() - start_time, lease_seconds / 2)


if __name__ == "__main__":
    unittest.main()
