"""How a restore divides its outcomes and keyspaces among the nodes, and when it reads the records only once."""

import os
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from backup_test_case import wait_until
from test_parallel_restore import NodeTaskTestCase, block_read, find_largest_chunk, scan_cluster
from twinstore import Add, Client, ClientConfig, Delete

# Their outcomes fill more than one chunk in each of two keyspaces.
TRANSACTION_COUNT = 6000
RESEND_INTERVAL = 10


def send_transactions(config_path: Path, indexes: range) -> list[int]:
    """Returns their versions. Each outcome lists 4 KB of keys."""
    with Client(ClientConfig.read_file(config_path), timeout=60) as client, ThreadPoolExecutor(16) as executor:

        def send_transaction(index: int) -> int:
            key = f"north/fees/{index % 100}"
            deletions = [Delete(f"south/{index}/{n}/{'x' * 950}") for n in range(4)]
            return client.commit([Add(key, 1), *deletions], transaction_id=f"t{index}", outcome_key=key).version

        return list(executor.map(send_transaction, indexes))


class OutcomeTaskTest(NodeTaskTestCase):
    def test_nodes_restore_ranges_of_outcomes_and_no_resend_applies_twice(self) -> None:
        snapshot, moment = self.root / "snapshot", self.root / "moment"
        versions = send_transactions(self.config_path, range(TRANSACTION_COUNT))
        self.run_backup(f"create {snapshot}")
        follower = self.start_follower(str(moment))
        self.wait_for_backup(str(moment))
        later_indexes = range(TRANSACTION_COUNT, TRANSACTION_COUNT + 100)
        versions += send_transactions(self.config_path, later_indexes)
        self.wait_for_backup(str(moment), max(versions))
        self.stop_follower(follower)

        other = self.start_other_cluster()
        self.assertNotIn("one pass", self.run_with_notices(f"restore {moment} --config {other}"))
        resent_indexes = range(0, len(versions), RESEND_INTERVAL)
        self.assertEqual(send_transactions(other, resent_indexes), versions[::RESEND_INTERVAL])
        self.assertEqual(scan_cluster(other, "north/"), self.scan_values("north/"))

        self.run_backup(f"restore {snapshot} --existing replace --config {other}")
        saved_versions = versions[:TRANSACTION_COUNT:RESEND_INTERVAL]
        self.assertEqual(send_transactions(other, resent_indexes[: len(saved_versions)]), saved_versions)
        self.assertGreater(min(send_transactions(other, later_indexes)), max(versions))
        self.assertEqual(scan_cluster(other, "north/"), self.scan_values("north/"))
        for location in (snapshot, moment):
            # Three passes over two ranges of north, two of south and one of state.
            self.assertEqual(sum(self.count_finished_tasks("restore's outcomes", location, other.parent)), 15)


class SinglePassTest(NodeTaskTestCase):
    def test_damage_is_found_first_unless_the_cluster_has_nothing_to_lose(self) -> None:
        location = self.root / "damaged"
        self.import_rows("north/")
        self.run_backup(f"create {location} north/")
        chunk = find_largest_chunk(location)
        contents = chunk.read_bytes()
        other = self.start_other_cluster()
        restore = f"restore {location} --existing replace --config {other}"
        chunk.unlink()
        self.assertIn("Nothing was restored", self.run_backup(restore, 1))
        chunk.write_bytes(os.urandom(100))
        self.assertIn(chunk.name, self.run_backup(f"{restore} --dry-run", 1))
        self.assertIn(chunk.name, self.run_backup(restore, 3))
        chunk.write_bytes(contents)
        self.run_backup(restore)
        expected = self.scan_values("north/")
        self.assertEqual(scan_cluster(other, "north/"), expected)

        # The outcome of this deletion is all that the restore could change.
        with Client(ClientConfig.read_file(other), timeout=30) as client:
            client.commit([Delete(key) for key in expected])
        chunk.write_bytes(os.urandom(100))
        self.assertIn("Nothing was restored", self.run_backup(f"{restore} --job-name second", 1))
        self.assertEqual(scan_cluster(other, "north/"), {})


class SiteOverlapTest(NodeTaskTestCase):
    def test_keyspace_of_the_other_site_is_written_meanwhile_and_finishes_in_order(self) -> None:
        location = self.root / "sites"
        self.import_rows("north/", 100)
        self.import_rows("south/")
        follower = self.start_follower(str(location))
        self.wait_for_backup(str(location))
        self.stop_follower(follower)
        other = self.start_other_cluster()
        # The partitions are in the order of the keyspaces' names.
        with block_read(next(location.glob("base-*/0000-00000000")), earlier_read_count=0) as wait_for_reader:
            restore = self.start_restore(f"{location} --config {other} --timeout 300")
            wait_for_reader()
            wait_until(lambda: scan_cluster(other, "south/") == self.scan_values("south/"), "south is written")
            self.assertIn("unfinished restore", self.run_command(f"put south/x y --config {other}", 1))
        output = restore.communicate(timeout=120)[0]
        self.assertIn("3100 missing records written", output)
        self.assertEqual(scan_cluster(other, ""), self.scan_values(""))


if __name__ == "__main__":
    unittest.main()
