"""A released cluster has no settings in its map, and an operator may have edited its topology files."""

import json
import unittest
from pathlib import Path

from archive_test_case import ArchiveTestCase
from archived_cluster import CONTROLLERS, NODES


class ReleasedSettingsTest(ArchiveTestCase):
    archive = Path(__file__).with_name("format-4.tar.xz")

    def test_map_adopts_the_safest_values_of_the_files(self) -> None:
        # Any half of the nodes includes one with the longer lease.
        for name in NODES:
            with (self.cluster.directory / name / "topology.toml").open("a") as file:
                file.write(f"[timing]\nlease_duration_ms = {600 if name == 'north-02' else 900}\n")
                file.write('[control]\nadmission = "rate"\n')
        self.start_cluster()
        message = "timing.lease_duration_ms = 600 on north-02"
        status = self.cluster.wait_for_status(lambda status: message in json.dumps(status.get("findings")))
        settings = {setting["name"]: setting["value"] for setting in status["settings"]}
        self.assertEqual((settings["timing.lease_duration_ms"], settings["control.admission"]), ("900", "window"))
        self.assertIn("SETTINGS_ADOPTED", self.cluster.run_command("events"))

    def test_map_adopts_the_safer_values_of_nodes_that_start_late(self) -> None:
        late_nodes = ("south-01", "south-02")
        for name in late_nodes:
            with (self.cluster.directory / name / "topology.toml").open("a") as file:
                file.write('[timing]\nlease_duration_ms = 900\n[audit]\nread_log = "reads.log"\n')
        for name in (*CONTROLLERS, "north-01", "north-02"):
            self.cluster.start_process(name)
        self.cluster.wait_for_reply("AdminService/ListEvents", {}, lambda reply: "SETTINGS_ADOPTED" in str(reply))
        for name in late_nodes:
            self.cluster.start_process(name)
        expected = [
            {"name": "timing.lease_duration_ms", "value": "900"},
            {"name": "audit.read_log_policy", "value": "required"},
        ]
        self.cluster.wait_for_status(lambda status: all(setting in status.get("settings", []) for setting in expected))


if __name__ == "__main__":
    unittest.main()
