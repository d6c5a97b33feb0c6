"""Follows the rolling upgrade of docs/upgrade.md under registry traffic, between this build and twinstore-next."""

import json
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

from maintenance_test_case import WAIT_TIMEOUT_SECONDS, MaintenanceTestCase, has_finding

PREFIX = "state/upgrade/"
NEXT_VERSION = "0.0.0-next"
EXIT_UNSUPPORTED_FEATURE_LEVEL = 78


class RollingUpgradeTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --volumes 2"

    def setUp(self) -> None:
        # A lab starts the twinstore that is beside it.
        self.current = Path(shutil.which("twinstore")).parent
        self.next = self.directory / "next"
        self.next.mkdir()
        shutil.copy(self.current / "twinstore-lab", self.next)
        (self.next / "twinstore").symlink_to(self.current / "twinstore-next")
        self.versions = {self.current: self.run_command("--version").split()[1], self.next: NEXT_VERSION}
        status = self.wait_until_healthy()
        self.nodes = [node["name"] for node in status["nodes"]]
        self.urls = {node["name"]: node["clientUrl"] for node in status["nodes"]}
        self.controllers = [controller["name"] for controller in status["controllers"]]
        self.expected_authors = {}

    def start_workload(self) -> subprocess.Popen[str]:
        command = ["twinstore-lab", "workload", "--dir", self.lab_directory, "--duration-s", "3600"]
        command += ["--rate", "100", "--lookup-rate", "100", "--preload-mb", "2"]
        workload = self.enterContext(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        )
        self.addCleanup(workload.kill)
        self.assertTrue(any("running for" in line for line in workload.stdout))
        return workload

    def stop_process(self, name: str) -> None:
        pid = int((self.lab_directory / name / "pid").read_text().split()[0])
        self.signal_process(name, signal.SIGTERM)
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while self.is_running(pid):
            self.assertLess(time.monotonic(), deadline, name)
            time.sleep(0.05)

    @staticmethod
    def is_running(pid: int) -> bool:
        try:
            return ") Z " not in Path(f"/proc/{pid}/stat").read_text()
        except OSError:
            return False

    def start_process(self, name: str, release: Path) -> None:
        target = f"node:{name}" if name in self.nodes else f"controller:{name}"
        self.run_program(release / "twinstore-lab", "fault", "start", target, "--dir", self.lab_directory)
        self.wait_for_status(
            lambda status: any(
                process["name"] == name and process["version"] == self.versions[release]
                for process in status["nodes"] + status["controllers"]
            )
        )

    def install_release(self, names: list[str], release: Path) -> None:
        for name in names:
            if name in self.nodes:
                self.run_command(f"node suspend {name}")
                self.wait_for_status(
                    lambda status, node=name: not any(d["replicaCount"] for d in status["disks"] if d["node"] == node)
                )
            self.stop_process(name)
            self.start_process(name, release)
            if name in self.nodes:
                self.run_command(f"node resume {name}")
            self.wait_until_healthy()

    def write_through_every_node(self, phase: str, actor_suffix: str = "") -> None:
        config = json.loads(self.config_path.read_text())
        for name in self.nodes:
            sites = {"any": [self.urls[name]]}
            (self.directory / "node.json").write_text(json.dumps(config | {"sites": sites, "home_site": "any"}))
            self.run_command(f"put {PREFIX}{phase}/{name} 1 --actor {phase} --config node.json --timeout 60")
            self.expected_authors[f"{PREFIX}{phase}/{name}"] = ("admin", phase + actor_suffix)

    def check_authors(self) -> None:
        """Reads the logs of the volumes from the start of the test."""
        shutil.copy(self.directory / "start.token", self.directory / "feed.token")
        lines = self.run_command(f"changes {PREFIX} --token-file feed.token --until-now --priority counter")
        changes = [row for row in map(json.loads, lines.splitlines()) if "record" in row]
        authors = {row["record"]["key"]: (row["tokenName"], row["actor"]) for row in changes}
        self.assertEqual(authors, self.expected_authors)

    def check_old_release_is_refused(self, name: str, source: str) -> None:
        kind = "node" if name in self.nodes else "controller"
        output = self.run_program(
            *("timeout", str(WAIT_TIMEOUT_SECONDS), "twinstore", kind, "run"),
            *("--config", self.lab_directory / name / "config.toml"),
            exit_code=EXIT_UNSUPPORTED_FEATURE_LEVEL,
        )
        version = self.versions[self.current]
        self.assertIn(f"{source} has feature level 2, and release {version} supports at most level 1", output)

    def test_upgrade_rollback_and_finalization_under_load(self) -> None:
        self.run_command(f"changes {PREFIX} --token-file start.token --until-now")
        workload = self.start_workload()

        self.install_release(self.controllers + self.nodes[:-1], self.next)
        self.write_through_every_node("mixed")
        self.assertRegex(self.run_command("upgrade status"), rf"north-01 +north +{NEXT_VERSION} +2\n(?s:.*) 1\n$")
        self.assertIn(f"upgrade them first: {self.nodes[-1]}", self.run_command("upgrade finalize", exit_code=1))
        self.install_release(self.nodes[-1:], self.next)
        self.write_through_every_node("upgraded")
        self.assertTrue(has_finding(self.get_status(), "UPGRADE_NOT_FINALIZED"))

        self.install_release(self.nodes + self.controllers, self.current)
        self.write_through_every_node("rolled-back")
        self.check_authors()

        self.install_release(self.controllers + self.nodes, self.next)
        self.assertIn("from 1 to 2", self.run_command("upgrade finalize"))
        revision = int(self.wait_for_status(lambda status: status["featureLevel"] == 2)["mapRevision"])
        self.wait_for_status(lambda status: all(int(n.get("mapRevision", 0)) >= revision for n in status["nodes"]))
        self.write_through_every_node("finalized", "@127.0.0.1")
        self.check_authors()
        workload.send_signal(signal.SIGINT)
        print(workload.communicate()[0])
        self.assertEqual(workload.returncode, 0)

        for name in (self.nodes[0], self.controllers[0]):
            self.stop_process(name)
            self.check_old_release_is_refused(name, "the state file")
            self.start_process(name, self.next)
            self.wait_until_healthy()
        self.stop_process(self.nodes[0])
        (self.lab_directory / self.nodes[0] / "state").unlink()
        self.check_old_release_is_refused(self.nodes[0], "the cluster map")


if __name__ == "__main__":
    unittest.main()
