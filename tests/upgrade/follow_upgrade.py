"""Follows docs/upgrade.md under registry traffic, from the previous release to this build and back.

It needs that release's programs, so ctest does not run it. TWINSTORE_PREVIOUS_BIN names their directory, and this
build's must be on PATH.
"""

import json
import os
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

KEYSPACE = "manual"
TRAFFIC_SECONDS = 5


class UpgradeTest(unittest.TestCase):
    lab_options = "--nodes-per-site 3 --disk-groups 3 --volumes 8"

    def setUp(self) -> None:
        self.previous = Path(os.environ["TWINSTORE_PREVIOUS_BIN"])
        self.current = Path(shutil.which("twinstore") or "").parent
        self.directory = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="twinstore-upgrade-")))
        self.addCleanup(self.run_lab, self.current, "down --destroy")
        self.run_lab(self.previous, f"up {self.lab_options}")
        self.run_command(self.previous, f"keyspace add {KEYSPACE} --volumes 4")

    def run_program(self, program: Path, line: str) -> str:
        environment = {**os.environ, "TWINSTORE_CONFIG": str(self.directory / "lab/client.json")}
        result = subprocess.run(
            [program, *line.split()], capture_output=True, text=True, env=environment, cwd=self.directory, check=False
        )
        self.assertEqual(result.returncode, 0, f"{program} {line}\n{result.stdout}\n{result.stderr}")
        return result.stdout

    def run_lab(self, release: Path, line: str) -> None:
        self.run_program(release / "twinstore-lab", f"{line} --dir {self.directory / 'lab'}")

    def run_command(self, release: Path, line: str) -> str:
        return self.run_program(release / "twinstore", line)

    def export_records(self, release: Path, keyspace: str = KEYSPACE) -> dict[str, object]:
        rows = map(json.loads, self.run_command(release, f"export {keyspace}/").splitlines())
        return {row["key"]: row["value"] for row in rows}

    def start_workload(self, release: Path) -> subprocess.Popen[str]:
        command = [str(release / "twinstore-lab"), "workload", "--dir", str(self.directory / "lab")]
        command += ["--duration-s", "3600", "--rate", "500", "--lookup-rate", "500", "--preload-mb", "50"]
        workload = self.enterContext(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        )
        self.addCleanup(workload.kill)
        assert workload.stdout is not None
        self.assertTrue(any("running for" in line for line in workload.stdout))
        time.sleep(TRAFFIC_SECONDS)
        return workload

    def check_history(self, workload: subprocess.Popen[str]) -> None:
        time.sleep(TRAFFIC_SECONDS)
        workload.send_signal(signal.SIGINT)
        print(workload.communicate()[0])
        self.assertEqual(workload.returncode, 0)

    def upgrade_under_traffic(self) -> None:
        """The previous release's clients keep sending. Leaves `backup`, and a copy of all data in `copy`."""
        workload = self.start_workload(self.previous)
        self.run_command(self.previous, f"put {KEYSPACE}/before-backup 1")
        self.run_command(self.previous, "backup create backup")
        self.run_command(self.previous, f"put {KEYSPACE}/before-stop 2")
        self.run_command(self.previous, "status")
        self.run_lab(self.previous, "down")
        self.run_program(Path("cp"), "--archive lab copy")
        self.run_lab(self.current, "up")
        version = self.run_command(self.current, "--version").split()[1]
        self.assertNotIn(version, self.run_command(self.previous, "--version"))
        self.assertRegex(self.run_command(self.current, "status"), f"Commit logs: +6 healthy(?s:.*){version} on all 11")
        self.run_command(self.previous, f"put {KEYSPACE}/after-upgrade 3")
        self.check_history(workload)

    def test_rollback_to_the_copy(self) -> None:
        self.upgrade_under_traffic()
        expected = self.export_records(self.current)
        self.run_command(self.current, f"export {KEYSPACE}/ --output records.jsonl")
        self.run_lab(self.current, "down")
        (self.directory / "lab").rename(self.directory / "upgraded")
        (self.directory / "copy").rename(self.directory / "lab")
        self.run_lab(self.previous, "up")
        self.assertEqual(self.export_records(self.previous).keys(), expected.keys() - {f"{KEYSPACE}/after-upgrade"})
        self.run_command(self.previous, "import records.jsonl")
        self.assertEqual(self.export_records(self.previous), expected)

        rolled_back = self.export_records(self.previous, "state")
        self.run_lab(self.previous, "down")
        self.run_lab(self.current, "up")
        self.assertEqual(self.export_records(self.current, "state"), rolled_back)

    def test_rollback_to_the_backup(self) -> None:
        self.upgrade_under_traffic()
        self.run_lab(self.current, "down --destroy")
        self.run_lab(self.previous, f"up {self.lab_options}")
        self.run_command(self.previous, f"keyspace add {KEYSPACE} --volumes 4")
        # The export waits for the keyspace's volumes.
        self.assertEqual(self.export_records(self.previous), {})
        self.run_command(self.previous, "backup restore backup")
        self.assertEqual(list(self.export_records(self.previous)), [f"{KEYSPACE}/before-backup"])

    def test_previous_release_does_not_damage_upgraded_data(self) -> None:
        self.upgrade_under_traffic()
        expected = self.export_records(self.current, "state")
        self.run_lab(self.current, "fault kill all")
        subprocess.run(
            [self.previous / "twinstore-lab", "fault", "start", "all", "--dir", self.directory / "lab"], check=False
        )
        with self.assertRaisesRegex(AssertionError, "1 != 0"):
            self.run_command(self.previous, f"get {KEYSPACE}/before-stop --timeout {2 * TRAFFIC_SECONDS}")
        self.run_lab(self.previous, "down")
        self.run_lab(self.current, "up")
        self.assertEqual(self.export_records(self.current, "state"), expected)
        self.assertEqual(list(self.directory.glob("lab/disks/*/*/quarantine/*")), [])

    def test_writes_start_without_one_node(self) -> None:
        workload = self.start_workload(self.previous)
        self.run_lab(self.previous, "fault kill all")
        for target in ("site:north", "controller:witness", "controller:south-c1", "node:south-01", "node:south-02"):
            self.run_lab(self.current, f"fault start {target}")
        self.run_command(self.current, f"put {KEYSPACE}/key value --timeout 60")
        self.run_lab(self.current, "up")
        self.assertRegex(self.run_command(self.current, "volume list"), r"100006 +south-03 +ok")
        self.check_history(workload)


class TwoCopyUpgradeTest(UpgradeTest):
    lab_options = f"{UpgradeTest.lab_options} --copies-per-site 1"


if __name__ == "__main__":
    unittest.main()
