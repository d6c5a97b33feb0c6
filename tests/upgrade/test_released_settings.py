"""A released cluster has no settings in its map, and an operator may have edited its topology files."""

import json
import unittest
from pathlib import Path

from archive_test_case import ArchiveTestCase
from archived_cluster import NODES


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


if __name__ == "__main__":
    unittest.main()
