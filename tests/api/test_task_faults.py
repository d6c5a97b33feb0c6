"""Backups and restores whose nodes hang, are cut off or are killed at a seeded request to the store.

TWINSTORE_TEST_SEED selects other requests and other records.
"""

import contextlib
import os
import random
import re
import subprocess
import threading
import unittest
from collections.abc import Iterator
from unittest import mock

from lab_fixture import BINARY_DIRECTORY, Lab, make_put, wait_until
from mock_s3_store import MockS3Store, RequestHandler
from test_s3_backup import ACCESS_KEY_ID, make_environment

SEED = int(os.environ.get("TWINSTORE_TEST_SEED", "1"))
PARTITION_COUNT = 8
LAB_OPTIONS = f"--nodes-per-site 2 --disk-groups 2 --volumes {PARTITION_COUNT} --preferred-site north"
LOCATION = "s3://backups/snapshot"
# A task of a restore reads the catalog and one chunk. One checks the outcomes, one for each partition compares the
# records, and one marks the outcomes. This is its last request; those that write the records follow.
MARK_REQUEST_NUMBER = 2 * (PARTITION_COUNT + 2)
KEYS = [f"north/{index:04}" for index in range(1200)]


class ObservedHandler(RequestHandler):
    def handle(self) -> None:
        # The sender of a delayed request may have gone.
        with contextlib.suppress(ConnectionError):
            super().handle()

    def parse_request(self) -> bool:
        is_valid = super().parse_request()
        # A node's access key id is its name.
        if is_valid and (sender := re.findall("Credential=([^/]+)", self.headers["Authorization"])[0]) != ACCESS_KEY_ID:
            self.server.observe_node_request(sender)
        return is_valid


class TaskFaultTest(unittest.TestCase):
    def setUp(self) -> None:
        self.random = random.Random(f"{SEED} {self.id()}")
        self.fault_lock = threading.Lock()
        self.fault_ended = threading.Event()
        self.fault = self.faulty_node = ""
        self.remaining_request_count = 0
        store = self.enterContext(MockS3Store())
        store.RequestHandlerClass = ObservedHandler
        store.observe_node_request = self.observe_node_request
        threading.Thread(target=store.serve_forever).start()
        self.addCleanup(store.shutdown)
        self.addCleanup(self.fault_ended.set)
        self.enterContext(mock.patch.dict(os.environ, make_environment(f"http://127.0.0.1:{store.server_port}")))
        self.lab = self.enterContext(Lab(LAB_OPTIONS, spreads_requests=True, retry_s=90))
        self.key_path = self.lab.root_directory / "key"
        subprocess.run([BINARY_DIRECTORY / "twinstore", "backup", "create-key", self.key_path], check=True)

    def restart_with_store(self, nodes: list[str]) -> None:
        for node in nodes:
            self.lab.inject_fault("kill", f"node:{node}")
            with mock.patch.dict(os.environ, AWS_ACCESS_KEY_ID=node, TWINSTORE_BACKUP_LOCATIONS="s3://backups/"):
                self.lab.inject_fault("start", f"node:{node}")
            self.wait_until_healthy()

    def wait_until_healthy(self) -> None:
        def is_healthy() -> bool:
            return all(self.lab.get_status(node)["health"] == "HEALTH_OK" for node in self.lab.nodes)

        wait_until(is_healthy, "the cluster is healthy", 120)

    def observe_node_request(self, node: str) -> None:
        with self.fault_lock:
            self.remaining_request_count -= 1
            if self.remaining_request_count == 0:
                self.faulty_node = node
                if self.fault != "hang":
                    self.lab.inject_fault(self.fault, "link" if self.fault == "cut" else f"node:{node}")
        if self.fault == "hang" and node == self.faulty_node:
            self.fault_ended.wait()

    @contextlib.contextmanager
    def inject_fault(self, fault: str, request_number: int) -> Iterator[None]:
        """The fault begins with the nodes' request at `request_number`. No task runs after the context."""
        self.fault_ended.clear()
        self.fault, self.faulty_node, self.remaining_request_count = fault, "", request_number
        log_sizes = {node: (self.lab.directory / node / "log").stat().st_size for node in self.lab.nodes}
        yield
        self.assertTrue(self.faulty_node)
        self.fault_ended.set()
        if fault == "kill":
            del log_sizes[self.faulty_node]
            self.restart_with_store([self.faulty_node])
        elif fault == "cut":
            self.lab.inject_fault("heal", "link")

        def have_tasks_ended() -> bool:
            logs = b"".join((self.lab.directory / node / "log").read_bytes()[size:] for node, size in log_sizes.items())
            return logs.count(b"starting a task") == len(re.findall(b"a task of .* has (?:finished|failed)", logs))

        wait_until(have_tasks_ended, "the nodes' tasks have ended", 120)
        self.wait_until_healthy()

    def run_backup(self, command: str, *arguments: object) -> str:
        line = self.lab.make_cli_command("backup", command, LOCATION, *arguments, "--key-file", self.key_path)
        process = subprocess.run(line, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, timeout=240)
        print(process.stdout)
        self.assertEqual(process.returncode, 0)
        return process.stdout

    def write_random_records(self, text: str) -> dict[str, str]:
        """Replaces all records, and returns them."""
        records = {key: f"{text} {key}" for key in self.random.sample(KEYS, len(KEYS) // 2)}
        mutations = [make_put(key, records[key]) if key in records else {"key": key, "delete": {}} for key in KEYS]
        for offset in range(0, len(mutations), 200):
            self.lab.commit_mutations(*mutations[offset : offset + 200])
        return records

    def read_records(self) -> dict[str, str]:
        records = self.lab.require_reply(None, "Get", {"keys": KEYS})["records"]
        return {record["key"]: record["value"]["text"] for record in records if "value" in record}

    def check_backup_and_restore(self, fault: str, *options: object, restore_request_number: int = 0) -> None:
        self.restart_with_store(self.lab.nodes)
        saved = self.write_random_records("saved")
        with self.inject_fault(fault, self.random.randint(1, 4 * PARTITION_COUNT)):
            output = self.run_backup("create", "north/", *options)
            if fault != "cut":
                self.assertIn(f"a task moves from node {self.faulty_node}", output)
            self.write_random_records("faulty")
        number = restore_request_number or MARK_REQUEST_NUMBER + self.random.randint(1, 2 * PARTITION_COUNT)
        with self.inject_fault(fault, number):
            output = self.run_backup("restore", "--existing", "replace", *options)
            if fault != "cut":
                self.assertIn(f"a task moves from node {self.faulty_node}", output)
            self.assertEqual(self.read_records(), saved)
            later = self.write_random_records("later")
        self.assertEqual(self.read_records(), later)

    def test_tasks_move_from_a_node_whose_store_hangs(self) -> None:
        self.check_backup_and_restore("hang", "--timeout", 30)

    def test_task_that_marks_outcomes_moves_from_a_killed_node(self) -> None:
        self.check_backup_and_restore("kill", restore_request_number=MARK_REQUEST_NUMBER)

    def test_tasks_move_from_a_killed_node(self) -> None:
        self.check_backup_and_restore("kill")

    def test_tasks_move_from_nodes_that_are_cut_off(self) -> None:
        self.check_backup_and_restore("cut")

    def test_snapshot_outlasts_a_stall_that_is_longer_than_its_lease(self) -> None:
        self.restart_with_store(["south-02"])
        self.write_random_records("saved")
        with self.inject_fault("hang", 1):
            output = self.run_backup("create", "north/", "--timeout", 80)
        self.assertEqual(output.count("a task moves from node south-02: no progress for 80 s"), 1)
        self.assertNotIn("has lost", output)
        self.assertIn("600 already equal", self.run_backup("restore", "--dry-run"))


if __name__ == "__main__":
    unittest.main(warnings="ignore")
