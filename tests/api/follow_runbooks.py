"""Follows docs/runbooks.md on lab clusters under registry traffic, and checks each history.

It takes too long for ctest. Run it after changing a runbook, with build/release/bin, prometheus and ldb (Debian's
rocksdb-tools) on PATH. TWINSTORE_TRANSCRIPT=1 prints each command and its output.
"""

import json
import os
import re
import shutil
import signal
import subprocess
import time
import unittest
from pathlib import Path

from maintenance_test_case import (
    MaintenanceTestCase,
    Status,
    count_volume_copies,
    find_free_addresses,
    has_finding,
    make_address_options,
)
from prometheus_server import RULES, PrometheusServer

CONTROLLERS = ("north-c1", "north-c2", "south-c1", "south-c2", "witness")
SCRUB_INTERVAL_SECONDS = 20
SCRUB_OPTIONS = f"--scrub-interval-s {SCRUB_INTERVAL_SECONDS} --write-buffer-mib 8"


def shorten_rules() -> str:
    """Returns the shipped rules with each minute of a duration as a second, and the lab's scrub interval."""
    rules = re.sub(r"(for: |interval: |\[)(\d+)m", r"\1\2s", RULES.replace("for: 1h", "for: 60m"))
    # rate() needs two samples.
    return rules.replace("[2s]", "[10s]").replace("14 * 86400", f"2 * {SCRUB_INTERVAL_SECONDS}")


class RunbookTestCase(MaintenanceTestCase):
    lab_options = "--disk-mode modelled --volumes 16"

    def setUp(self) -> None:
        self.start_clients()

    def start_clients(self) -> None:
        self.prometheus = PrometheusServer(self, shorten_rules())
        command = ["twinstore-lab", "workload", "--dir", str(self.lab_directory), "--duration-s", "3600"]
        command += ["--rate", "300", "--lookup-rate", "300", "--connections", "64", "--preload-mb", "50"]
        self.workload = self.enterContext(
            subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True)
        )
        self.addCleanup(self.workload.kill)
        assert self.workload.stdout is not None
        self.assertTrue(any("running for" in line for line in self.workload.stdout))
        time.sleep(3)

    def check_history(self) -> None:
        """Waits for health, lets the traffic run on, and then reads back every key."""
        self.wait_until_healthy()
        time.sleep(3)
        self.workload.send_signal(signal.SIGINT)
        report = self.workload.communicate()[0]
        print(report)
        self.assertEqual(self.workload.returncode, 0)

    def run_program(self, *command: str | Path, exit_code: int = 0, stdin: str = "") -> str:
        output = super().run_program(*command, exit_code=exit_code, stdin=stdin)
        if os.environ.get("TWINSTORE_TRANSCRIPT") and command[0] != "bash":
            print("$", *command, "\n" + output[:2000])
        return output

    def wait_for_codes(self, *codes: str) -> Status:
        status = self.wait_for_status(lambda status: all(has_finding(status, code) for code in codes))
        print(*(f"{finding['code']}: {finding['message']}" for finding in status["findings"]), sep="\n")
        return status

    def wait_for_votes(self) -> None:
        self.wait_for_status(lambda status: not has_finding(status, "CONTROLLERS_CHANGING"))

    def wait_for_copy_count(self, disk_name: str, copy_count: int) -> None:
        self.wait_for_disk(disk_name, lambda disk: disk.get("replicaCount", 0) == copy_count)

    def inject_controller_faults(self, action: str, *names: str) -> None:
        self.inject_faults(action, *(f"controller:{name}" for name in names))

    def get_disk_directory(self, disk_name: str) -> Path:
        topology = (self.lab_directory / "ca/topology.toml").read_text()
        return Path(re.findall(rf'"([^"]*/{disk_name[:-4]}/{disk_name[-3:]})"', topology)[0])

    def restart_node(self, name: str) -> None:
        self.run_command(f"node suspend {name}")
        self.wait_for_copy_count(f"{name}-d01", 0)
        self.inject_faults("kill", f"node:{name}")
        self.inject_faults("start", f"node:{name}")
        self.run_command(f"node resume {name}")
        self.wait_for_disk_state(f"{name}-d01", "UP")
        self.wait_until_healthy()


class UnavailableVolumeTest(RunbookTestCase):
    lab_options = f"{RunbookTestCase.lab_options} --copies-per-site 1"

    def test_last_copy_and_waiting_volume(self) -> None:
        first, second = (copy["disk"] for copy in self.get_status()["volumes"][0]["replicas"])
        self.inject_faults("fail", f"disk:{first}")
        self.wait_for_codes("VOLUMES_ON_LAST_COPY")
        self.assertRegex(self.run_command("volume show 1"), rf"{second} .* in sync")
        self.wait_until_healthy()
        self.inject_faults("heal", f"disk:{first}")
        self.wait_for_disk_state(first, "UP")

        disks = [copy["disk"] for copy in self.wait_until_healthy()["volumes"][0]["replicas"]]
        nodes = [f"node:{disk[:-4]}" for disk in disks]
        self.inject_faults("power-loss", *nodes)
        self.wait_for_codes("VOLUMES_UNAVAILABLE", "RECOVERY_WAITING")
        self.prometheus.wait_for_alert("TwinstoreCritical", code="RECOVERY_WAITING")
        self.assertRegex(self.run_command("volume show 1"), rf"AWAITS\n.*({'|'.join(disks)})")
        self.inject_faults("start", nodes[0])
        time.sleep(5)
        self.wait_for_codes("NODES_DOWN")
        self.inject_faults("start", nodes[1])
        self.check_history()


class DestroyedSiteTest(RunbookTestCase):
    lab_options = UnavailableVolumeTest.lab_options

    def test_site_is_declared_lost_after_a_blackout(self) -> None:
        self.inject_faults("power-loss", "all")
        self.inject_faults("start", "controller:witness", "site:north", "controller:south-c1", "controller:south-c2")
        self.wait_for_disk_state("south-01-d01", "DOWN")
        self.wait_for_codes("RECOVERY_WAITING")
        time.sleep(5)
        self.assertNotIn("MAY LOSE DATA", self.confirm_command("disk declare-lost south"))
        self.run_command("put south/recovered yes --timeout 60")
        self.inject_faults("wipe", "group:south-g1", "group:south-g2", "group:south-g3", "group:south-g4")
        self.inject_faults("start", "all")
        self.check_history()


class DestroyedCopiesTest(RunbookTestCase):
    lab_options = UnavailableVolumeTest.lab_options

    def test_loss_is_accepted(self) -> None:
        """Writes are lost by design, so the history is not checked."""
        self.run_command("backup create backup")
        nodes = [copy["disk"][:-4] for copy in self.get_status()["volumes"][0]["replicas"]]
        self.inject_faults("power-loss", *(f"node:{node}" for node in nodes))
        self.wait_for_codes("VOLUMES_UNAVAILABLE")
        status = self.wait_for_status(lambda status: not has_finding(status, "VOLUMES_ON_LAST_COPY"))
        self.assertIn("MAY LOSE DATA", self.confirm_command(f"disk declare-lost {' '.join(nodes)}"))
        lost_ids = [str(volume["id"]) for volume in status["volumes"] if not volume.get("healthyCopies")]
        self.confirm_command(f"volume accept-loss {' '.join(lost_ids)}")
        self.wait_until_healthy()
        self.run_command("backup restore backup --existing keep")
        self.run_command("backup create later")


class UnavailableCommitLogTest(RunbookTestCase):
    def test_returning_disks_release_the_locks(self) -> None:
        log = self.get_status()["commitLogs"][0]
        disks = [f"disk:{copy['disk']}" for copy in log["replicas"]]
        self.inject_controller_faults("pause", *CONTROLLERS)
        self.inject_faults("fail", *(disk for disk in disks if disk != f"disk:{log['ownerDisk']}"))
        time.sleep(1)
        self.inject_faults("fail", f"disk:{log['ownerDisk']}")
        time.sleep(2)
        self.inject_controller_faults("resume", *CONTROLLERS)
        self.wait_for_codes("COMMIT_LOGS_NOT_SERVED", "RECOVERY_WAITING", "RECORDS_LOCKED")
        self.prometheus.wait_for_alert("TwinstoreCritical", code="COMMIT_LOGS_NOT_SERVED")
        self.assertRegex(self.run_command(f"volume show {log['id']}"), rf"AWAITS\n.*{log['ownerDisk']}")
        self.inject_faults("heal", *disks)
        self.check_history()


class RefusedWritesTest(RunbookTestCase):
    def test_empty_disk_restores_writes(self) -> None:
        self.inject_faults("kill", *(f"node:north-0{index}" for index in range(1, 5)))
        self.wait_for_codes("SITE_DOWN")
        self.inject_faults("fail", "group:south-g2", "group:south-g3", "group:south-g4")
        status = self.wait_for_codes("VOLUMES_REFUSE_WRITES")
        readable_count = sum(1 for volume in status["volumes"] if volume.get("healthyCopies"))
        self.inject_faults("wipe", "disk:south-02-d01")
        self.inject_faults("heal", "disk:south-02-d01")
        self.wait_for_status(lambda status: 48 - status["summary"].get("unavailableCount", 0) >= readable_count)
        self.inject_faults("heal", "all")
        self.inject_faults("start", "all")
        self.check_history()


class MismatchTest(RunbookTestCase):
    lab_options = f"{RunbookTestCase.lab_options} {SCRUB_OPTIONS}"

    def edit_copy(self) -> tuple[int, str]:
        """Changes a record in a copy that is not the owner's, and returns the volume and the disk."""
        self.run_command("keyspace add edited --volumes 1 --site north")
        self.run_command("put edited/key right --timeout 30")
        volume = self.wait_until_healthy()["volumes"][-1]
        disk = next(copy["disk"] for copy in volume["replicas"] if copy["site"] == "south")
        # The record must have been flushed, or the replay of the log would restore it.
        time.sleep(45)
        # If only its node stopped, a volume with one copy per site would be rebuilt without the edited copy.
        self.inject_faults("kill", "all")
        directory = next(self.get_disk_directory(disk).glob(f"cells/{volume['id']}-*"))
        ldb = ("ldb", f"--db={directory}", "--hex")
        cells = self.run_program(*ldb, "scan")
        key, value = re.findall(rf"(0x\w+{b'edited/key'.hex().upper()}) : (0x\w+)", cells)[0]
        self.run_program(*ldb, "put", key, value[:-10] + b"wrong".hex())
        self.inject_faults("start", "all")
        return volume["id"], disk

    def find_differing_disk(self, volume_id: int, edited_disk: str) -> None:
        self.assertRegex(self.run_command(f"volume show {volume_id}"), rf"{edited_disk} .*differs")

    def test_differing_copy_is_replaced(self) -> None:
        volume_id, disk = self.edit_copy()
        self.wait_for_codes("REPLICA_MISMATCH")
        self.find_differing_disk(volume_id, disk)
        self.inject_faults("kill", f"node:{disk[:-4]}")
        shutil.move(self.get_disk_directory(disk), self.directory / "evidence")
        self.get_disk_directory(disk).mkdir()
        self.inject_faults("start", f"node:{disk[:-4]}")
        self.check_history()
        self.assertEqual(self.run_command("get edited/key --raw"), "right")


class MismatchWithoutMajorityTest(MismatchTest):
    lab_options = f"{MismatchTest.lab_options} --copies-per-site 1"

    def find_differing_disk(self, volume_id: int, edited_disk: str) -> None:
        self.assertEqual(self.run_command(f"volume show {volume_id}").count("differs"), 2)
        for drained_site, site, value in (("north", "south", "wrong"), ("south", "north", "right")):
            self.run_command(f"site drain {drained_site}")
            time.sleep(5)
            self.assertIn(value, self.run_command(f"export edited/ --priority batch --home-site {site}"))
            self.run_command(f"site undrain {drained_site}")


class MapConflictTest(RunbookTestCase):
    def test_rolled_back_controllers(self) -> None:
        self.inject_controller_faults("snapshot", *CONTROLLERS)
        self.restart_node("north-01")
        self.inject_controller_faults("kill", *CONTROLLERS)
        self.inject_controller_faults("rollback", *CONTROLLERS)
        self.inject_controller_faults("start", *CONTROLLERS)
        self.wait_for_codes("MAP_CONFLICT")
        self.inject_controller_faults("kill", *CONTROLLERS[1:])
        time.sleep(3)
        self.confirm_command("controller recover --config lab/north-c1/config.toml")
        self.inject_controller_faults("start", *CONTROLLERS[1:])
        self.wait_until_healthy()
        self.restart_node("north-02")
        self.check_history()


class ControllerTest(RunbookTestCase):
    def test_missing_controllers(self) -> None:
        self.inject_controller_faults("kill", "north-c1")
        self.wait_for_codes("CONTROLLERS_DOWN")
        time.sleep(2)
        self.assertIn("unreachable", self.run_command("controller list --config lab/witness/config.toml"))
        self.inject_controller_faults("wipe", "north-c1")
        self.inject_controller_faults("start", "north-c1")
        self.wait_until_healthy()

        self.inject_controller_faults("kill", *CONTROLLERS[:3])
        self.wait_for_codes("NO_CONTROLLER_QUORUM")
        self.inject_faults("kill", "node:north-01")
        # Without a quorum the code can appear before the node's last report expires.
        self.wait_for_status(lambda status: status["disks"][0].get("state") != "COMPONENT_STATE_UP")
        self.wait_for_codes("VOLUMES_UNKNOWN")
        self.assertRegex(self.run_command("disk list"), "north-01-d01 .*unknown")
        self.run_command("controller list --config lab/witness/config.toml", exit_code=2)
        self.inject_faults("start", "all")
        self.wait_until_healthy()

        self.inject_controller_faults("kill", *CONTROLLERS)
        self.wait_for_codes("NO_CONTROLLER")
        self.prometheus.wait_for_alert("TwinstoreHealthUnknown")
        for site in ("north", "south"):
            self.assertIn("NO_CONTROLLER", self.run_command(f"status --home-site {site}", exit_code=3))
        self.inject_controller_faults("start", *CONTROLLERS[:3])
        time.sleep(5)
        self.confirm_command("controller confirm-restart --config lab/north-c1/config.toml")
        self.wait_for_status(lambda status: status.get("health") == "HEALTH_DEGRADED")
        self.inject_faults("start", "all")
        self.wait_until_healthy()

        self.inject_faults("power-loss", "all")
        self.prometheus.wait_for_alert("TwinstoreClusterNotScraped")
        self.run_command("status", exit_code=3)
        self.inject_faults("start", "all")
        self.check_history()


class LostMajorityTest(RunbookTestCase):
    def lose_quorum(self) -> None:
        self.inject_faults("power-loss", "controller:witness", "site:north")

    def test_site_and_witness_are_lost(self) -> None:
        self.lose_quorum()
        self.wait_for_codes("NO_CONTROLLER_QUORUM")
        time.sleep(3)
        evidence = self.run_program(
            "bash", "-c", "twinstore controller recover --config lab/south-c1/config.toml 2>&1; :"
        )
        self.confirm_command(
            f"controller recover --config lab/south-c{1 if '--confirm' in evidence else 2}/config.toml"
        )
        self.wait_for_codes("SITE_DOWN", "RECOVERY_WAITING")
        self.confirm_command("disk declare-lost north")
        self.run_command("put north/recovered yes --timeout 60")
        self.inject_faults("wipe", *(f"node:north-{number:02}" for number in range(1, 5)))
        for target in ("controller:witness", "controller:north-c1", "all"):
            self.inject_faults("start", target)
            time.sleep(5)
        self.check_history()


class LostPinnedSiteTest(LostMajorityTest):
    def lose_quorum(self) -> None:
        self.run_command("site pin-quorum north")
        self.wait_for_votes()
        super().lose_quorum()


class LostWitnessTest(RunbookTestCase):
    def test_witness_is_moved_and_two_are_added(self) -> None:
        self.inject_controller_faults("kill", "witness")
        self.assertFalse(self.wait_for_codes("CONTROLLERS_DOWN").get("isFailoverReady"))
        self.run_command("site pin-quorum north --timeout 60")
        self.wait_for_votes()
        self.prometheus.wait_for_alert("TwinstoreDegraded", code="QUORUM_PINNED")
        self.run_command("status", exit_code=1)
        self.run_command(f"controller move witness office-1 {make_address_options()}")
        self.inject_controller_faults("start", "office-1")
        self.run_command("site unpin-quorum north")
        self.wait_until_healthy()
        self.run_command("certificate revoke witness --directory lab")
        for name in ("office-2", "mistyped"):
            self.run_command(f"controller add {name} --site witness {make_address_options()}")
        self.inject_controller_faults("start", "office-2")
        self.wait_for_codes("CONTROLLERS_CHANGING", "CONTROLLERS_DOWN")
        self.run_command("controller remove mistyped")
        self.run_command(f"controller add office-3 --site witness {make_address_options()}")
        self.inject_controller_faults("start", "office-3")
        self.check_history()
        self.run_command("controller list --config lab/office-3/config.toml")
        self.assertIn("CONTROLLER_REMOVED", self.run_command("events --limit 12"))


class SiteTest(RunbookTestCase):
    def test_site_down_and_impaired(self) -> None:
        self.inject_faults("power-loss", "site:north")
        self.assertFalse(self.wait_for_codes("SITE_DOWN", "VOLUMES_DEGRADED").get("isFailoverReady"))
        self.prometheus.wait_for_alert("TwinstoreSiteDown", code="SITE_DOWN")
        self.prometheus.wait_for_alert("TwinstoreFailoverNotReady")
        self.assertIn("north", self.run_command("events --limit 20"))
        self.run_command("site drain north")
        self.inject_faults("start", "site:north")
        self.wait_until_healthy()
        time.sleep(10)
        self.assertEqual({volume["ownerSite"] for volume in self.get_status()["volumes"]}, {"south"})
        self.run_command("site undrain north")
        self.wait_for_status(
            lambda status: status.get("isFailoverReady") and not status["summary"].get("awayOwnerCount")
        )

        self.inject_faults("fail", "group:south-g1", "group:south-g2", "group:south-g3")
        self.wait_for_codes("SITE_IMPAIRED")
        self.inject_faults("heal", "site:south")
        self.check_history()


class SlowSiteTest(RunbookTestCase):
    def test_mirroring_is_suspended_and_resumed(self) -> None:
        self.assertIn("two disk groups of site south", self.run_command("site suspend north"))
        self.wait_for_codes("MIRRORING_SUSPENDED", "VOLUMES_DEGRADED")
        self.prometheus.wait_for_alert("TwinstoreSiteDown", code="MIRRORING_SUSPENDED")
        self.assertIn("an operator requested it", self.run_command("status", exit_code=1))
        self.run_command("site resume north")
        self.wait_until_healthy()
        self.assertRegex(self.run_command("events --limit 200"), "MIRRORING_RESUMED .*north")

        self.run_command("site suspend south")
        self.assertIn("without a trial", self.run_command("site resume south --skip-trial"))
        self.wait_until_healthy()
        self.check_history()


class NodeAndDiskTest(RunbookTestCase):
    def test_slow_node(self) -> None:
        self.inject_faults("delay", "node:north-01")
        self.wait_for_codes("NODES_SLOW")
        self.prometheus.wait_for_alert("TwinstoreDegraded", code="NODES_SLOW")
        self.inject_faults("heal", "node:north-01")
        self.wait_until_healthy()
        self.assertRegex(self.run_command("events"), "NODES_RECOVERED .*north-01")

    def test_node_down_and_disks_down_or_failed(self) -> None:
        self.inject_faults("power-loss", "node:north-01")
        status = self.wait_for_codes("NODES_DOWN", "DISKS_DOWN", "VOLUMES_DEGRADED")
        self.prometheus.wait_for_alert("TwinstoreDegraded", code="VOLUMES_DEGRADED")
        self.prometheus.wait_for_alert("TwinstoreNotice", code="NODES_DOWN")
        self.assertIn("its node is unreachable", self.run_command("disk list"))
        time.sleep(2)
        volume = next(volume for volume in status["volumes"] if volume["health"] == "HEALTH_DEGRADED")
        self.assertIn("syncing, log only", self.run_command(f"volume show {volume['id']}"))
        self.inject_faults("start", "node:north-01")
        self.wait_until_healthy()
        self.restart_node("north-02")

        self.inject_faults("hang", "disk:south-01-d01")
        self.wait_for_codes("DISKS_DOWN")
        self.assertRegex(self.run_command("disk list"), "south-01-d01 .*(hung|slow)")
        self.run_command("disk drain south-01-d01")
        self.wait_until_healthy()
        self.inject_faults("heal", "disk:south-01-d01")

        self.inject_faults("fail", "disk:north-03-d01")
        self.wait_for_codes("DISKS_FAILED")
        self.assertRegex(self.run_command("disk list"), "north-03-d01 .*failed")
        self.wait_until_healthy()
        self.run_command("disk replace north-03-d01")
        self.inject_faults("wipe", "disk:north-03-d01")
        self.inject_faults("heal", "disk:north-03-d01")
        self.wait_for_disk_state("north-03-d01", "UP")
        self.check_history()


class QuarantineTest(RunbookTestCase):
    lab_options = f"{RunbookTestCase.lab_options} {SCRUB_OPTIONS}"

    def test_quarantine_is_deleted(self) -> None:
        self.wait_for_status(lambda status: all(volume.get("lastScrubSeconds") for volume in status["volumes"]))
        self.inject_faults("corrupt", "disk:north-01-d01")
        self.prometheus.wait_for_alert("TwinstoreDataQuarantined", disk="north-01-d01")
        self.assertIn("lastVerificationMicros", self.run_command("disk list --json"))
        self.wait_until_healthy()
        for path in (self.get_disk_directory("north-01-d01") / "quarantine").iterdir():
            shutil.rmtree(path)
        self.restart_node("north-01")
        self.wait_for_disk("north-01-d01", lambda disk: not int(disk.get("quarantinedBytes", 0)))
        self.prometheus.wait_for_alert("TwinstoreDataQuarantined", is_firing=False)
        self.check_history()


class CapacityTest(RunbookTestCase):
    lab_options = f"{RunbookTestCase.lab_options} --nodes-per-site 3 --disk-groups 3 --log-retention-mib 16"

    def test_capacity_is_added(self) -> None:
        used_mib = max(int(disk.get("usedBytes", 0)) for disk in self.get_status()["disks"]) >> 20
        self.set_disk_capacity(used_mib, "north-01")
        self.wait_for_codes("DISKS_FILLING", "NO_REBUILD_ROOM")
        self.assertIn("USED MiB", self.run_command("disk list"))

        for name in ("north-04", "north-05"):
            peer_address, client_address = find_free_addresses()
            self.run_command(
                f"node add {name} d01 d02 --directory lab --site north --peer-address {peer_address} "
                f"--client-address {client_address} --disk-group {name}-group"
            )
            self.start_node(name, "--enable-fault-injection")
        self.wait_for_status(lambda status: not has_finding(status, "NO_REBUILD_ROOM"))
        self.wait_for_disk("north-04-d01", lambda disk: count_volume_copies(disk) >= 4)
        self.check_history()


class FirstStartTest(RunbookTestCase):
    def setUp(self) -> None:
        self.inject_faults("kill", "all")
        self.inject_faults("wipe", "all")

    def test_missing_processes_are_started(self) -> None:
        self.inject_faults("start", "site:north", "node:south-01", "controller:south-c1", "controller:south-c2")
        time.sleep(5)
        self.assertIn("twinstore controller list", self.run_command("status", exit_code=3))
        controllers = self.run_command("controller list --config lab/north-c1/config.toml", exit_code=2)
        self.assertRegex(controllers, "witness .*unreachable")
        self.inject_faults("start", "controller:witness")
        self.wait_for_codes("STARTING", "NODES_DOWN")
        self.inject_faults("start", "all")
        self.wait_until_healthy()

        self.start_clients()
        self.run_command("keyspace add added --volumes 16")
        self.run_command("put added/key value --timeout 30")
        self.check_history()


class OverdueTest(RunbookTestCase):
    lab_options = f"{RunbookTestCase.lab_options} {SCRUB_OPTIONS}"

    def test_scrub_and_verification_resume(self) -> None:
        self.wait_for_status(lambda status: all(volume.get("lastScrubSeconds") for volume in status["volumes"]))
        self.inject_faults("kill", "node:north-01")
        self.inject_faults("hang", "disk:south-01-d01")
        self.prometheus.wait_for_alert("TwinstoreScrubOverdue")
        self.prometheus.wait_for_alert("TwinstoreVerificationOverdue", disk="south-01-d01")
        oldest = min(self.get_status()["volumes"], key=lambda volume: int(volume["lastScrubSeconds"]))
        self.assertIn("syncing", self.run_command(f"volume show {oldest['id']}"))
        self.assertRegex(self.run_command("disk list"), "south-01-d01 .*(hung|slow)")
        self.inject_faults("start", "node:north-01")
        self.inject_faults("heal", "disk:south-01-d01")
        self.prometheus.wait_for_alert("TwinstoreScrubOverdue", is_firing=False)
        self.prometheus.wait_for_alert("TwinstoreVerificationOverdue", is_firing=False)
        self.check_history()


class CertificateTest(RunbookTestCase):
    def test_expiring_certificates_are_renewed(self) -> None:
        for day_count in (1, 730):
            renewal = self.run_command(f"certificate renew --directory lab --days {day_count} --json")
            for name in json.loads(renewal)["processes"]:
                self.signal_process(name, signal.SIGHUP)
            self.prometheus.wait_for_alert("TwinstoreCertificateExpiring", is_firing=day_count == 1)
        self.check_history()


class MonitoringTest(RunbookTestCase):
    def test_slow_or_refused_counters_and_revoked_scrape_token(self) -> None:
        self.run_lab("fault", "slow", "link", "--link-mbit", "3")
        self.prometheus.wait_for_alert("TwinstoreCountersSlow")
        self.prometheus.wait_for_alert("TwinstoreCountersRefused")
        delays = self.prometheus.fetch_data("query?query=topk(1,twinstore_queueing_delay_seconds)")["result"]
        self.assertEqual(delays[0]["metric"]["resource"], "link")
        self.inject_faults("heal", "link")
        self.prometheus.wait_for_alert("TwinstoreCountersSlow", is_firing=False)
        self.prometheus.wait_for_alert("TwinstoreCountersRefused", is_firing=False)

        nodes = [node["name"] for node in self.wait_until_healthy()["nodes"]]
        self.set_disk_capacity(1, *nodes)
        self.prometheus.wait_for_alert("TwinstoreCountersRefused")
        self.wait_for_codes("DISKS_FULL", "COUNTERS_REFUSED")
        self.set_disk_capacity(100_000, *nodes)
        self.prometheus.wait_for_alert("TwinstoreCountersRefused", is_firing=False)

        self.run_command("token revoke monitoring")
        self.prometheus.wait_for_alert("TwinstoreNodeNotScraped")
        self.prometheus.wait_for_alert("TwinstoreClusterNotScraped")
        self.assertIn("401", self.prometheus.fetch_data("targets")["activeTargets"][0]["lastError"])
        self.prometheus.create_token("monitoring-2")
        self.prometheus.wait_for_alert("TwinstoreNodeNotScraped", is_firing=False)
        self.check_history()


if __name__ == "__main__":
    unittest.main()
