"""disk declare-lost and volume accept-loss. Each test has its own cluster, because it destroys disks."""

import json
import os
import shutil
import time
import unittest
from pathlib import Path

from maintenance_test_case import MaintenanceTestCase, Status, has_finding

NORTH_NODES = ("node:north-01", "node:north-02")
SOUTH_NODES = ("node:south-01", "node:south-02")


def is_waiting(status: Status) -> bool:
    return all(volume.get("awaitedDisks") for volume in status["volumes"])


class RecoveryTestCase(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --volumes 2 --copies-per-site 1"

    def wait_for_site(self, site: str, state: str) -> None:
        self.wait_for_status(
            lambda status: all(
                disk.get("state") == f"COMPONENT_STATE_{state}" for disk in status["disks"] if disk["site"] == site
            )
        )

    def wait_until_serving(self) -> None:
        self.wait_for_status(lambda status: all(volume.get("healthyCopies", 0) >= 2 for volume in status["volumes"]))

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
        controllers = [f"controller:{name}" for name in ("north-c1", "north-c2", "south-c1", "south-c2", "witness")]
        self.inject_faults("start", *controllers, *NORTH_NODES)
        self.wait_for_site("north", "UP")
        self.wait_for_status(is_waiting)
        self.assertIn("refused", self.run_command("volume accept-loss 1", exit_code=1))

        evidence = self.confirm_command("disk declare-lost south")
        self.assertEqual(evidence.count(": recovers"), 6)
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

        self.assertEqual(self.confirm_command("disk declare-lost south").count("MAY LOSE DATA"), 6)
        self.run_command("get north/before/000 --timeout 5", exit_code=1)
        self.assertEqual(self.confirm_command("volume accept-loss 1 2 3 4 5 6").count("WRITES AFTER"), 6)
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


class LockedRecordsTest(RecoveryTestCase):
    lab_options = "--nodes-per-site 3 --disk-groups 3 --volumes 8 --copies-per-site 1 --disk-mode modelled"

    def test_locks_are_reported_and_released_by_accepting_the_loss(self) -> None:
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
        self.run_command("commit - --timeout 10", stdin=request, exit_code=3)

        status = self.wait_for_status(lambda status: has_finding(status, "RECORDS_LOCKED"))
        blocked = next(volume for volume in status["volumes"] if volume.get("blockedTransactionCount"))
        self.assertIn("hold locks", self.run_command(f"volume show {blocked['id']}"))
        self.confirm_command(f"disk declare-lost {' '.join(disks)}")
        lost_ids = [str(volume["id"]) for volume in self.get_status()["volumes"] if not volume.get("healthyCopies")]
        self.confirm_command(f"volume accept-loss {' '.join(lost_ids)}")
        self.wait_until_serving()
        self.wait_for_status(lambda status: not has_finding(status, "RECORDS_LOCKED"))
        rows = map(json.loads, self.run_command("export state/locked/").splitlines())
        self.assertEqual({row["value"]["integer"] for row in rows}, {"1"})
        self.run_command("commit -", stdin=request)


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

        self.assertEqual(self.confirm_command("disk declare-lost north south").count("MAY LOSE DATA"), 6)
        self.assertEqual(self.confirm_command("volume accept-loss 1 2 3 4 5 6").count("ALL ITS RECORDS"), 6)
        self.wait_until_healthy()
        self.assertIn("600 missing records written", self.run_command("backup restore backup"))
        self.assertIn("DATA_LOSS_ACCEPTED", self.run_command("events --audit"))


if __name__ == "__main__":
    unittest.main()
