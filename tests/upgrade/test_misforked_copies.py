"""Starts this build on children that release 0.3.0 forked wrongly; see generate_misforked_archive.py."""

import re
import unittest
from pathlib import Path

from archive_test_case import ArchiveTestCase
from archived_cluster import Json


def list_findings(status: Json) -> dict[str, str]:
    return {finding["code"]: finding["message"] for finding in status.get("findings", [])}


class MisforkedCopiesTest(ArchiveTestCase):
    archive = Path(__file__).with_name("misforked.tar.xz")

    def list_missing_keys(self) -> set[str]:
        return self.history["records"].keys() - self.cluster.export_records().keys()

    def test_wrong_copies_are_rebuilt_or_reported(self) -> None:
        self.cluster.start_processes()
        volumes = self.cluster.wait_for_status(lambda status: status.get("volumes"))["volumes"]
        children = {volume["keyspace"]: volume["id"] for volume in volumes}

        def is_checked(status: Json) -> bool:
            rows = [volume for volume in status["volumes"] if volume["id"] > 4]
            return status["health"] == "HEALTH_OK" and all(int(row.get("lastScrubSeconds", 0)) for row in rows)

        status = self.cluster.wait_for_status(is_checked)
        events = self.cluster.run_command("events").splitlines()
        repaired = {
            int(id_)
            for line in events
            if "REPLICA_MISMATCH" in line
            for id_ in re.findall(r"\d+", line.rpartition(":")[2])
        }
        self.assertEqual(repaired, {children["south"], children["state"]})
        self.assertRegex(list_findings(status)["VOLUMES_MISFORKED"], rf": {children['north']}$")

        # The wrong copies of both other keyspaces were a site's, and the drains make each site the owner.
        for site in ("north", "south"):
            self.cluster.run_command("site", "drain", site)
            self.cluster.wait_for_status(
                lambda status, site=site: all(volume.get("ownerSite") != site for volume in status["volumes"])
            )
            missing_keys = self.list_missing_keys()
            self.assertEqual({key.partition("/")[0] for key in missing_keys}, {"north"})
            self.cluster.run_command("site", "undrain", site)

        output = self.cluster.run_command("backup", "restore", self.root / "backup", "north/", "--existing", "keep")
        self.assertIn(f"{len(missing_keys)} missing records written", output)
        self.check_export(self.history["records"])


if __name__ == "__main__":
    unittest.main()
