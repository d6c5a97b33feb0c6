"""disk declare-lost and volume accept-loss. Each test has its own cluster, because it destroys disks."""

import json
import os
import re
import shutil
import time
import unittest
from pathlib import Path

from maintenance_test_case import MaintenanceTestCase, Status, get_finding, has_finding, list_all_volumes

CONTROLLERS = tuple(f"controller:{name}" for name in ("north-c1", "north-c2", "south-c1", "south-c2", "witness"))
NORTH_NODES = ("node:north-01", "node:north-02")
SOUTH_NODES = ("node:south-01", "node:south-02")


def is_waiting(status: Status) -> bool:
    return all(volume.get("awaitedDisks") for volume in status["volumes"])


def count_outcomes(evidence: str, outcome: str) -> tuple[int, int]:
    """Returns the numbers of volumes and of commit logs with that outcome."""
    volumes, logs = (
        re.findall(rf"^{kind} \d+ .*{outcome}", evidence, re.MULTILINE) for kind in ("volume", "commit log")
    )
    return len(volumes), len(logs)


def list_disks(volume: Status) -> set[str]:
    return {copy["disk"] for copy in volume["replicas"]}


class RecoveryTestCase(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 2 --copies-per-site 1"

    def wait_for_site(self, site: str, state: str) -> None:
        self.wait_for_status(
            lambda status: all(
                disk.get("state") == f"COMPONENT_STATE_{state}" for disk in status["disks"] if disk["site"] == site
            )
        )

    def wait_until_serving(self) -> None:
        self.wait_for_status(
            lambda status: all(volume.get("healthyCopies", 0) >= 2 for volume in list_all_volumes(status))
        )

    def check_south_is_fenced(self) -> None:
        """Starts South's nodes on their old data, and then gives them empty disks."""
        self.inject_faults("start", *SOUTH_NODES)
        self.wait_for_status(lambda status: all(node.get("mapRevision") for node in status["nodes"]))
        expected = self.write_records("fenced")
        self.wait_for_site("south", "FAILED")
        self.inject_faults("wipe", "group:south-g1", "group:south-g2")
        self.wait_until_healthy()
        self.assertEqual(self.read_records("fenced"), expected)


class EmptyMountPointsTest(RecoveryTestCase):
    def list_disk_directories(self) -> list[Path]:
        return sorted(self.lab_directory.glob("disks/*/d0?"))

    def test_mounting_the_intact_disks_recovers(self) -> None:
        expected = self.write_records("before")
        self.inject_faults("power-loss", "all")
        directories = self.list_disk_directories()
        self.assertEqual(len(directories), 8)
        for index, directory in enumerate(directories):
            directory.rename(self.directory / f"unmounted-{index}")
            directory.mkdir()
        self.inject_faults("start", "all")
        self.wait_for_status(lambda status: status["summary"].get("unavailableCount") == 6)
        for site in ("north", "south"):
            self.wait_for_site(site, "UP")
        self.wait_for_status(is_waiting)
        self.assertIn("bring it back", self.run_command("volume accept-loss 1", exit_code=1))

        self.inject_faults("kill", *NORTH_NODES, *SOUTH_NODES)
        for index, directory in enumerate(directories):
            shutil.rmtree(directory)
            (self.directory / f"unmounted-{index}").rename(directory)
        self.inject_faults("start", "all")
        self.wait_until_healthy()
        self.assertEqual(self.read_records("before"), expected)
        self.assertIn("DISKS_RETURNED", self.run_command("events"))


class SingleSurvivorTest(RecoveryTestCase):
    def test_recovery_proceeds_without_loss(self) -> None:
        expected = self.write_records("before")
        self.assertIn("is working", self.run_command("disk declare-lost south", exit_code=1))
        self.assertIn("fewer than two disk groups", self.run_command("disk replace south-01-d01", exit_code=1))
        self.inject_faults("kill", "all")
        self.inject_faults("start", *CONTROLLERS, *NORTH_NODES)
        self.wait_for_site("north", "UP")
        self.wait_for_status(is_waiting)
        self.assertIn("refused", self.run_command("volume accept-loss 1", exit_code=1))

        evidence = self.confirm_command("disk declare-lost south")
        self.assertEqual(count_outcomes(evidence, ": recovers"), (6, 0))
        self.wait_until_serving()
        self.assertEqual(self.read_records("before"), expected)
        self.check_south_is_fenced()


class OutdatedCopyTest(RecoveryTestCase):
    def let_north_return(self) -> None:
        """Writes the records "lost", and ends with North's nodes running and South's dead."""
        self.write_records("lost")
        self.inject_faults("kill", *SOUTH_NODES)
        self.inject_faults("start", *NORTH_NODES)

    def test_volume_stays_unavailable_until_loss_is_accepted(self) -> None:
        expected = self.write_records("before")
        self.inject_faults("kill", *NORTH_NODES)
        self.wait_for_site("north", "DOWN")
        self.wait_until_serving()
        self.let_north_return()
        self.wait_for_site("north", "UP")
        self.wait_for_site("south", "DOWN")
        self.assertIn("declare it lost", self.run_command("volume accept-loss 1", exit_code=1))

        self.assertEqual(count_outcomes(self.confirm_command("disk declare-lost south"), "MAY LOSE DATA"), (6, 4))
        self.run_command("get north/before/000 --timeout 5", exit_code=1)
        evidence = self.confirm_command("volume accept-loss 1 2 3 4 5 6")
        self.assertEqual(count_outcomes(evidence, "WRITES AFTER"), (6, 0))
        self.assertEqual(count_outcomes(evidence, "TRANSACTIONS AFTER .* UTC MAY BE MISSING OR HALF APPLIED"), (0, 4))
        self.wait_until_serving()
        self.assertEqual(self.read_records("before"), expected)
        self.check_south_is_fenced()
        self.assertEqual(self.read_records("lost"), "")


class CopyWithGapTest(RecoveryTestCase):
    """South is lost while North holds its old copy, a gap, and the writes since its return."""

    ACCOUNTS = tuple(f"{keyspace}/account/{index}" for keyspace in ("north", "south", "state") for index in range(4))

    def commit_deposit(self, transaction_id: str) -> Status:
        """Adds 1 to every account, and stores a receipt."""
        mutations: list[Status] = [{"key": key, "add": {"delta": "1"}} for key in self.ACCOUNTS]
        mutations.append({"key": f"state/receipt/{transaction_id}", "put": {"text": transaction_id}})
        request = json.dumps({"transactionId": transaction_id, "mutations": mutations})
        response: Status = json.loads(self.run_command("commit - --json", stdin=request))
        return response

    def read_balances(self) -> list[int]:
        return [int(json.loads(row)["value"]["integer"]) for row in self.read_records("account").splitlines()]

    def write_gap(self) -> None:
        for index in range(60):
            (self.directory / "photo").write_bytes(os.urandom(500_000))
            self.run_command(f"put {('north', 'south', 'state')[index % 3]}/gap/{index} --file photo")

    def test_writes_behind_the_gap_are_applied(self) -> None:
        expected_before = self.write_records("before")
        self.commit_deposit("before")
        self.inject_faults("power-loss", *NORTH_NODES)
        self.wait_for_site("north", "DOWN")
        self.wait_until_serving()
        gap_start_micros = time.time_ns() // 1000
        self.write_gap()
        self.commit_deposit("in-gap")
        gap_end_micros = time.time_ns() // 1000
        self.run_lab("fault", "slow", "link", "--link-mbit", "2")
        self.inject_faults("start", *NORTH_NODES)
        self.wait_for_status(
            lambda status: all(
                any(copy["site"] == "north" and copy["state"] != "REPLICA_STATE_STALE" for copy in volume["replicas"])
                for volume in status["volumes"]
            )
        )
        responses = {f"after-{index}": self.commit_deposit(f"after-{index}") for index in range(10)}
        self.assertEqual({response["durability"] for response in responses.values()}, {"DURABILITY_TWO_SITES"})
        expected_after = self.write_records("after")
        self.run_command("delete north/before/000")
        self.inject_faults("kill", *SOUTH_NODES)
        self.inject_faults("heal", "link")
        self.wait_for_site("south", "DOWN")

        self.assertIn("MAY LOSE DATA", self.confirm_command("disk declare-lost south"))
        lost_ids = [volume["id"] for volume in self.get_status()["volumes"] if not volume.get("healthyCopies")]
        evidence = self.confirm_command(f"volume accept-loss {' '.join(map(str, lost_ids))}")
        self.assertRegex(evidence, r"WRITES AFTER \d{4}-\d\d-\d\d \d\d:\d\d:\d\d UTC MAY BE LOST")
        self.wait_until_serving()
        self.assertEqual(self.read_records("after"), expected_after)
        self.assertEqual(self.read_records("before").splitlines(), expected_before.splitlines()[1:])
        # The sums that were logged after the gap include the deposit in it.
        self.assertEqual(self.read_balances(), [12] * len(self.ACCOUNTS))
        for transaction_id, response in responses.items():
            self.assertIn(transaction_id, self.run_command(f"get state/receipt/{transaction_id}"))
            self.assertEqual(self.commit_deposit(transaction_id)["version"], response["version"])
        self.commit_deposit("new")
        self.assertEqual(self.read_balances(), [13] * len(self.ACCOUNTS))

        salvaged = [volume for volume in self.get_status()["volumes"] if volume["id"] in lost_ids]
        kept_keys = {json.loads(row)["key"] for row in self.read_records("gap").splitlines()}
        self.assertLess(len(kept_keys), 60)
        for volume in salvaged:
            self.assertGreater(int(volume["lostStartMicros"]), gap_start_micros - 120_000_000)
            self.assertLess(int(volume["lostStartMicros"]), gap_end_micros)
            self.assertGreater(int(volume["lostEndMicros"]), gap_end_micros)
            self.assertLessEqual(int(volume["lostEndMicros"]), int(responses["after-0"]["version"]))
        self.assertIn("may lack writes from", self.run_command(f"volume show {lost_ids[0]}"))
        self.assertIn("VOLUMES_SALVAGED", self.run_command("events"))

        expected_gap = self.read_records("gap")
        self.check_south_is_fenced()
        self.run_command("site drain north")
        self.wait_for_status(lambda status: all(volume["ownerSite"] == "south" for volume in status["volumes"]))
        self.assertEqual(self.read_records("after"), expected_after)
        self.assertEqual(self.read_records("gap"), expected_gap)


class TwoCopiesWithGapsTest(CopyWithGapTest):
    """The default of two copies per site, with little retained log."""

    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 2 --log-retention-mib 1 --write-buffer-mib 8"


class LostVolumeTest(RecoveryTestCase):
    lab_options = "--nodes-per-site 3 --disk-groups 3 --volumes 8 --copies-per-site 1 --disk-mode modelled"

    def test_transaction_with_a_lost_volume_applies_nothing_and_keeps_no_lock(self) -> None:
        keys = [f"state/locked/{index}" for index in range(100)]
        request = json.dumps({"mutations": [{"key": key, "add": {"delta": "1"}} for key in keys]})
        self.run_command("commit -", stdin=request)
        volume = next(volume for volume in self.wait_until_healthy()["volumes"] if volume["keyspace"] == "state")
        disks = [copy["disk"] for copy in volume["replicas"]]
        # The second disk must fail before a replacement can copy the volume from it.
        self.inject_faults("pause", "all")
        self.inject_faults("fail", *(f"disk:{disk}" for disk in disks))
        self.inject_faults("resume", "all")
        self.wait_for_status(lambda status: has_finding(status, "VOLUMES_UNAVAILABLE"))
        # A commit whose log fails back meanwhile has an unknown outcome.
        self.run_program("bash", "-c", "twinstore commit - --timeout 10; [[ $? == [13] ]]", stdin=request)
        self.wait_for_status(
            lambda status: all(
                log.get("health") == "HEALTH_OK" and log["ownerDisk"].startswith(log["homeNode"])
                for log in status["commitLogs"]
            )
        )
        self.run_command("commit - --timeout 10", stdin=request, exit_code=1)

        # The transaction held its locks until its timeout, and the owners report that with a delay.
        status = self.wait_for_status(lambda status: not has_finding(status, "RECORDS_LOCKED"))
        self.assertTrue(has_finding(status, "VOLUMES_UNAVAILABLE"))
        self.confirm_command(f"disk declare-lost {' '.join(disks)}")
        lost_ids = [str(volume["id"]) for volume in self.get_status()["volumes"] if not volume.get("healthyCopies")]
        self.confirm_command(f"volume accept-loss {' '.join(lost_ids)}")
        self.wait_until_serving()
        rows = map(json.loads, self.run_command("export state/locked/").splitlines())
        self.assertEqual({row["value"]["integer"] for row in rows}, {"1"})
        self.run_command("commit -", stdin=request)


class LostCommitLogTest(RecoveryTestCase):
    lab_options = "--nodes-per-site 6 --disks-per-node 2 --volumes 1 --copies-per-site 1 --disk-mode modelled"

    def write_node_config(self, node_name: str) -> Path:
        """Returns a client.json that lists only that node."""
        node = next(node for node in self.get_status()["nodes"] if node["name"] == node_name)
        config = {**json.loads(self.config_path.read_text()), "home_site": node["site"]}
        path = self.lab_directory / f"{node_name}.json"
        path.write_text(json.dumps({**config, "sites": {node["site"]: [node["clientUrl"]]}}))
        return path

    def test_log_is_named_and_salvaged(self) -> None:
        expected = self.write_records("before")
        status = self.wait_until_healthy()
        volume_disks = set().union(*map(list_disks, status["volumes"]))
        disk_nodes = {disk["name"]: disk["node"] for disk in status["disks"]}
        owner_nodes = {disk_nodes[volume["ownerDisk"]] for volume in status["volumes"]}
        other_disks = {disk for disk, node in disk_nodes.items() if node not in owner_nodes} - volume_disks
        log = next(log for log in status["commitLogs"] if list_disks(log) <= other_disks)
        disks = sorted(list_disks(log))
        node_config = self.write_node_config(log["homeNode"])
        # Every disk must stop before a replacement can copy the log from it.
        self.inject_faults("pause", *CONTROLLERS)
        self.inject_faults("fail", *(f"disk:{disk}" for disk in disks if disk != log["ownerDisk"]))
        # The node notices an injected fault with a delay.
        script = (
            f"for n in $(seq 100); do twinstore put state/locked $n --timeout 2 --config {node_config} || exit; done"
        )
        self.run_program("bash", "-c", script, exit_code=3)
        self.inject_faults("fail", f"disk:{log['ownerDisk']}")
        self.wait_for_disk_state(log["ownerDisk"], "FAILED")
        # The log would otherwise recover from the memory of its nodes.
        nodes = [f"node:{disk_nodes[disk]}" for disk in disks]
        self.inject_faults("kill", *nodes)
        self.inject_faults("start", *nodes)
        self.inject_faults("resume", *CONTROLLERS)

        status = self.wait_for_status(
            lambda status: (
                has_finding(status, "RECORDS_LOCKED")
                and status["commitLogSummary"]["healthyCount"] == 11
                and status["commitLogSummary"]["unavailableCount"] == 1
                and has_finding(status, "RECOVERY_WAITING")
            )
        )
        self.assertEqual(get_finding(status, "COMMIT_LOGS_NOT_SERVED")["names"], [str(log["id"])])
        self.assertEqual(status["health"], "HEALTH_CRITICAL")
        self.assertEqual(status["counters"]["state"], "SERVICE_STATE_PARTIAL")
        self.assertFalse(status["isFailoverReady"])
        # The other volumes exclude the log. Volume 3 has a vote in doubt, and cannot fail over.
        self.assertEqual(status["volumes"][2]["survivableFailureCount"], 0)
        self.wait_for_status(lambda status: [row["survivableFailureCount"] for row in status["volumes"]] == [1, 1, 0])
        self.assertEqual(status["summary"]["healthyCount"], 3)
        self.assertIn(log["id"], next(disk for disk in status["disks"] if disk["name"] == disks[0])["commitLogs"])
        self.assertEqual(get_finding(status, "RECOVERY_WAITING")["names"], disks)
        self.assertRegex(self.run_command("volume show 3"), f"(?s)hold locks.*waits for these commit logs: {log['id']}")
        self.assertRegex(self.run_command(f"volume show {log['id']}"), f"{log['homeNode']} +critical .*{disks[0]}")
        self.assertIn(
            f"1 commit logs have no in-sync copy at the other site: {log['id']}",
            self.run_command("site drain north", exit_code=1),
        )
        self.run_command(f"put state/unlocked value --config {node_config}")
        self.assertIn("may return", self.run_command(f"volume accept-loss {log['id']}", exit_code=1))

        self.assertEqual(
            count_outcomes(self.confirm_command(f"disk declare-lost {' '.join(disks)}"), "MAY LOSE DATA"), (0, 1)
        )
        self.assertIn("HALF APPLIED IN ANY VOLUME", self.confirm_command(f"volume accept-loss {log['id']}"))
        self.wait_until_healthy()
        self.run_command("put state/locked second")
        self.assertEqual(self.read_records("before"), expected)
        self.assertRegex(self.run_command("volume show 1"), "transactions before .* UTC may be missing or half applied")
        self.assertRegex(self.run_command("events"), f"COMMIT_LOGS_SALVAGED .* UTC .*{log['id']}")
        self.run_command("site drain north")
        self.wait_for_status(lambda status: all(volume["ownerSite"] == "south" for volume in list_all_volumes(status)))
        self.assertEqual(self.read_records("before"), expected)


class NoCopyTest(RecoveryTestCase):
    def test_volume_restarts_empty_and_is_restored(self) -> None:
        self.write_records("before")
        self.run_command("backup create backup")
        self.inject_faults("kill", *NORTH_NODES, *SOUTH_NODES)
        self.inject_faults("wipe", *NORTH_NODES, *SOUTH_NODES)
        self.inject_faults("start", *NORTH_NODES, *SOUTH_NODES)
        self.wait_for_status(lambda status: status["summary"].get("unavailableCount") == 6)
        for site in ("north", "south"):
            self.wait_for_site(site, "UP")
        self.run_command("get north/before/000 --timeout 5", exit_code=1)

        self.assertEqual(count_outcomes(self.confirm_command("disk declare-lost north south"), "MAY LOSE DATA"), (6, 4))
        self.assertEqual(self.confirm_command("volume accept-loss 1 2 3 4 5 6").count("ALL ITS RECORDS"), 6)
        self.wait_until_healthy()
        self.assertIn("600 missing records written", self.run_command("backup restore backup"))
        self.assertIn("DATA_LOSS_ACCEPTED", self.run_command("events --audit"))


if __name__ == "__main__":
    unittest.main()
