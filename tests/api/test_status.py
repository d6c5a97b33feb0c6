"""Checks that status, statistics and metrics state nothing false during failures, and no unknown value as 0."""

import json
import re
import ssl
import time
import unittest
import urllib.request
from collections.abc import Callable
from typing import TypeVar

from maintenance_test_case import WAIT_TIMEOUT_SECONDS, MaintenanceTestCase, Status, get_finding, has_finding

Value = TypeVar("Value")


class StatusTestCase(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --disk-mode modelled --volumes 2"

    def setUp(self) -> None:
        config = json.loads(self.config_path.read_text())
        self.config_path.write_text(json.dumps({**config, "home_site": "south"}))
        self.wait_until_healthy()

    def fetch_text(self, path: str, body: bytes | None = None) -> str:
        config = json.loads(self.config_path.read_text())
        headers = {"Authorization": f"Bearer {config['token']}", "Content-Type": "application/json"}
        request = urllib.request.Request(config["sites"]["south"][0] + path, body, headers)
        context = ssl.create_default_context(cafile=self.lab_directory / config["ca_file"])
        with urllib.request.urlopen(request, context=context, timeout=WAIT_TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def wait_for_value(self, get_value: Callable[[], Value]) -> Value:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not (value := get_value()):
            self.assertLess(time.monotonic(), deadline)
            time.sleep(0.2)
        return value

    def get_readiness(self) -> dict[str, Status]:
        statistics = json.loads(self.fetch_text("/twinstore.v1.MonitorService/GetStatistics", b"{}"))
        return {site["site"]: site for site in statistics["readiness"]}

    def wait_for_event(self, pattern: str) -> None:
        self.wait_for_value(lambda: re.search(pattern, self.run_command("events")))

    def wait_for_service(self, state: str, code: str) -> Status:
        return self.wait_for_status(
            lambda status: status["counters"]["state"] == f"SERVICE_STATE_{state}" and has_finding(status, code)
        )


class ReadinessTest(StatusTestCase):
    def test_site_without_disks_carries_nothing(self) -> None:
        self.inject_faults("fail", "site:north")
        status = self.wait_for_service("SERVED", "SITE_DOWN")
        readiness = self.wait_for_value(self.get_readiness)
        self.assertFalse(readiness["north"]["canCarryCounters"])
        self.assertIn("no confirmed in-sync copy of 6 of 6 volumes", readiness["north"]["obstacles"][0])
        self.assertIn("no confirmed in-sync copy of 4 of 4 commit logs", readiness["north"]["obstacles"][1])
        self.assertEqual(status["sites"][1]["takeoverObstacles"], [])
        text = self.run_command("status", exit_code=1)
        self.assertRegex(text, r"\nnorth +no ")
        self.assertRegex(text, "north cannot take over: .*copy.*disk groups")
        self.assertNotIn("usedBytes", status["sites"][0])
        self.assertNotIn("lastVerificationMicros", status["disks"][0])
        self.assertRegex(self.run_command("disk list"), r"north-01-d01 .* failed .* \? +\? ")
        self.inject_faults("heal", "all")
        self.wait_for_value(lambda: self.get_readiness().get("north", {}).get("canCarryCounters"))

    def test_site_with_empty_disks_carries_nothing_until_it_is_rebuilt(self) -> None:
        self.write_records("large", value_bytes=10_000)
        self.run_lab("fault", "slow", "link", "--link-mbit", "1")
        self.inject_faults("wipe", "group:north-g1", "group:north-g2")
        self.wait_for_status(
            lambda status: status["sites"][0]["upDiskCount"] == 2 and status["summary"]["syncingReplicaCount"] > 0
        )
        self.assertFalse(self.wait_for_value(self.get_readiness)["north"]["canCarryCounters"])
        self.inject_faults("heal", "link")
        self.wait_for_value(lambda: self.get_readiness().get("north", {}).get("canCarryCounters"))

    def test_site_whose_disks_are_too_slow_for_the_reads_carries_no_counters(self) -> None:
        keys = [f"north/photo/{index}" for index in range(10)]
        mutations = [{"key": key, "put": {"text": "x" * 200_000}} for key in keys]
        commit = {"transactionId": "photos", "mutations": mutations}
        self.fetch_text("/twinstore.v1.RecordService/Commit", json.dumps(commit).encode())

        def read_and_list_obstacles() -> list[str]:
            self.fetch_text("/twinstore.v1.RecordService/Get", json.dumps({"keys": keys}).encode())
            obstacles = self.get_readiness().get("south", {}).get("obstacles", [])
            return [obstacle for obstacle in obstacles if "of the throughput of disk south-" in obstacle]

        self.run_lab("fault", "slow", "site:south", "--disk-mb-s", "1")
        self.wait_for_value(read_and_list_obstacles)
        self.inject_faults("heal", "all")
        self.wait_for_value(
            lambda: not read_and_list_obstacles() and self.get_readiness().get("south", {}).get("canCarryCounters")
        )

    def test_cut_link_is_named(self) -> None:
        self.inject_faults("cut", "link")
        self.assertEqual(self.wait_for_service("SERVED", "LINK_DOWN")["linkState"], "COMPONENT_STATE_DOWN")
        self.wait_for_event("LINK_DOWN")
        self.inject_faults("heal", "link")

    def test_commit_logs_are_listed_apart_from_volumes(self) -> None:
        status = self.wait_until_healthy()
        self.assertEqual((status["summary"]["volumeCount"], status["commitLogSummary"]["healthyCount"]), (6, 4))
        self.assertEqual([log["homeNode"] for log in status["commitLogs"]], [node["name"] for node in status["nodes"]])
        self.assertEqual({(disk["replicaCount"], disk["commitLogReplicaCount"]) for disk in status["disks"]}, {(10, 4)})
        self.assertRegex(self.run_command("status"), "Commit logs: +4 healthy")
        self.assertRegex(self.run_command("volume list"), r"COMMIT LOG .*\n100001 +north-01 +ok +4/4")
        self.assertEqual(self.run_command("volume show 100001").count("in sync"), 4)
        self.assertIn("no volume 100005", self.run_command("volume show 100005", exit_code=1))
        self.assertIn('twinstore_commit_logs{healthy_copies="4"} 4\n', self.fetch_text("/metrics"))

        self.inject_faults("kill", "node:north-01")
        status = self.wait_for_service("SERVED", "COMMIT_LOGS_DEGRADED")
        self.assertEqual(status["disks"][0]["commitLogs"], [log["id"] for log in status["commitLogs"]])
        self.inject_faults("start", "node:north-01")

    def test_every_process_has_its_version(self) -> None:
        version = self.run_command("--version").split()[1]
        self.assertIn(f"{version} on all 9 processes", self.run_command("status"))
        metrics = self.fetch_text("/metrics")
        self.assertIn(f'twinstore_build_info{{version="{version}"}} 1', metrics)
        self.assertIn(f'twinstore_controller_info{{controller="witness",version="{version}"}} 1', metrics)


class QuorumLossTest(StatusTestCase):
    def test_service_is_reported_without_a_quorum(self) -> None:
        self.inject_faults("kill", "controller:north-c1")
        self.wait_for_event("CONTROLLERS_DOWN .*north-c1")
        self.inject_faults("kill", "controller:north-c2", "controller:witness")
        self.wait_for_status(
            lambda status: all(controller["state"] != "COMPONENT_STATE_UP" for controller in status["controllers"])
        )
        status = self.wait_for_service("SERVED", "NO_CONTROLLER_QUORUM")
        self.run_command("put state/served yes")
        states = [controller["state"].removeprefix("COMPONENT_STATE_") for controller in status["controllers"]]
        self.assertEqual(states, ["UNKNOWN", "UNKNOWN", "IMPAIRED", "IMPAIRED", "UNKNOWN"])
        self.assertEqual([volume for volume in status["volumes"] if "healthyCopies" in volume], [])
        self.assertEqual(sum(status["summary"]["countByHealthyCopies"]), 0)
        self.assertRegex(self.run_command("volume list"), r"unknown +\?/4 ")
        text = self.run_command("status", exit_code=3)
        self.assertRegex(text, "Service: +Counters are being served\n")
        self.assertRegex(text, "Healthy copies: +6 unknown\n")
        self.assertIn("`twinstore controller recover` on south-c1 or south-c2", text)

        self.inject_faults("kill", "controller:south-c1", "controller:south-c2")
        status = self.wait_for_service("SERVED", "NO_CONTROLLER")
        self.assertNotIn("isFailoverReady", status)
        self.assertRegex(self.run_command("events"), "(?s)CONTROLLERS_DOWN.*later events may exist")
        metrics = self.fetch_text("/metrics")
        self.assertIn("twinstore_service_state 1\n", metrics)
        self.assertNotRegex(metrics, "twinstore_(volumes{|volume_healthy_copies|failover_ready)")

        self.inject_faults("kill", "site:north")
        self.assertEqual(self.wait_for_service("STOPPED", "NO_CONTROLLER")["health"], "HEALTH_CRITICAL")
        self.inject_faults("start", "controller:south-c1", "controller:south-c2")
        status = self.wait_for_service("STOPPED", "NO_CONTROLLER_QUORUM")
        self.assertNotEqual(self.run_program("bash", "-c", "twinstore get state/served --timeout 1 || :"), "yes\n")
        self.assertIn("not being served by the 2 of 4 nodes that report", status["counters"]["message"])
        self.assertEqual(len(get_finding(status, "COUNTERS_NOT_SERVED")["names"]), 6)
        self.assertEqual(get_finding(status, "NODES_UNKNOWN")["names"], ["north-01", "north-02"])

        self.inject_faults("start", "all")
        self.wait_until_healthy()
        self.wait_for_event("CONTROLLER_QUORUM_RESTORED")


if __name__ == "__main__":
    unittest.main()
