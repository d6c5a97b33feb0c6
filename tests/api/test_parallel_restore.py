"""Backups and restores that run on the nodes, by keyspace, and with the cluster's configuration."""

import base64
import dataclasses
import json
import os
import re
import subprocess
import tempfile
import threading
import unittest
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path
from unittest import mock

from backup_test_case import BackupTestCase, wait_until
from mock_s3_store import MockS3Store
from test_s3_backup import SECRET_ACCESS_KEY, make_environment
from twinstore import Add, Client, ClientConfig, Delete, Put, TwinstoreError

ROW_COUNT = 3000


class NodeTaskTestCase(BackupTestCase):
    """The nodes may use `root`, and s3://backups/nodes."""

    lab_options = f"{BackupTestCase.lab_options} --volumes 8"
    root: Path

    @classmethod
    def setUpClass(cls) -> None:
        cls.root = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="twinstore-store-")))
        cls.store = cls.enterClassContext(MockS3Store())
        threading.Thread(target=cls.store.serve_forever).start()
        cls.addClassCleanup(cls.store.shutdown)
        environment = make_environment(f"http://127.0.0.1:{cls.store.server_port}")
        environment["TWINSTORE_BACKUP_LOCATIONS"] = f"{cls.root},s3://backups/nodes"
        cls.enterClassContext(mock.patch.dict(os.environ, environment))
        super().setUpClass()

    def import_rows(self, prefix: str, row_count: int = ROW_COUNT) -> None:
        """Every 500th value is large, and every 100th is of middle size."""
        sizes = (40_000 if n % 500 == 0 else 10_000 if n % 100 == 0 else 20 for n in range(row_count))
        rows = "".join(f"{prefix}{n:05},{os.urandom(size // 2).hex()}\n" for n, size in enumerate(sizes))
        (self.directory / "rows.csv").write_text(f"key,value\n{rows}")
        self.run_command("import rows.csv")

    def run_with_notices(self, line: str) -> str:
        command = f"twinstore backup {line} --key-file key 2>&1"
        return self.run_program("sh", "-c", command)

    def start_restore(self, arguments: str) -> subprocess.Popen[str]:
        command = f"twinstore backup restore {arguments} --key-file key".split()
        process = subprocess.Popen(
            command, cwd=self.directory, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True
        )
        self.addCleanup(process.communicate)
        self.addCleanup(process.kill)
        return process

    def call_node(self, method: str, request: dict[str, object], token: str = "") -> dict[str, object]:
        """An empty `token` stands for the admin token."""
        config = json.loads(self.config_path.read_text())
        command = ["curl", "-s", "--noproxy", "*", "--cacert", self.lab_directory / config["ca_file"]]
        command += ["-H", f"authorization: Bearer {token or config['token']}", "--json", json.dumps(request)]
        return json.loads(self.run_program(*command, f"{config['sites']['north'][0]}/twinstore.{method}"))

    def read_node_logs(self, lab_directory: Path | None = None) -> dict[str, str]:
        paths = (lab_directory or self.lab_directory).glob("*/log")
        return {str(path): path.read_text(errors="replace") for path in paths}

    def count_finished_tasks(self, kind: str, location: object, lab_directory: Path | None = None) -> list[int]:
        """By node that has finished one."""
        pattern = rf'a task of a {kind} in "{re.escape(str(location))}/?" has finished'
        counts = (len(re.findall(pattern, log)) for log in self.read_node_logs(lab_directory).values())
        return [count for count in counts if count > 0]


def scan_cluster(config_path: Path, prefix: str) -> dict[str, object]:
    with Client(ClientConfig.read_file(config_path), timeout=30) as client:
        return {record.key: record.value for record in client.scan(prefix)}


def find_largest_chunk(location: Path) -> Path:
    return max(location.glob("base-*/*[0-9]"), key=lambda path: path.stat().st_size)


class NodeTaskTest(NodeTaskTestCase):
    def test_nodes_write_and_restore_a_snapshot_in_s3_without_disclosing_secrets(self) -> None:
        location = "s3://backups/nodes/snapshot"
        self.import_rows("north/s3/")
        expected = self.scan_values("north/s3/")
        self.assertIn("4 of 4 nodes", self.run_with_notices(f"create {location} north/s3/"))
        self.assertEqual(len(self.count_finished_tasks("backup", location)), 4)

        keys = sorted(expected)
        self.client.commit([Delete(key) for key in keys[:700]] + [Put(key, "bad") for key in keys[700:800]])
        self.client.commit([Put(f"north/s3/extra{n}", "bad") for n in range(50)])
        output = self.run_with_notices(f"restore {location} --existing replace")
        self.assertIn("700 missing records written, 2200 already equal, 100 different records replaced, 50 ", output)
        self.assertNotIn("one pass", output)
        self.assertEqual(self.scan_values("north/s3/"), expected)
        # Each of the 8 parts is compared, and then written.
        self.assertEqual(sum(self.count_finished_tasks("restore", location)), 16)

        key = (self.directory / "key").read_text().strip()
        token = json.loads(self.config_path.read_text())["token"]
        texts = [*self.read_node_logs().values(), self.run_command("events"), self.run_command("status --json")]
        for secret in (key, base64.b64encode(bytes.fromhex(key)).decode(), token, SECRET_ACCESS_KEY):
            self.assertFalse(any(secret in text for text in texts))

    def test_split_keyspace_is_restored_in_parts(self) -> None:
        self.run_command("keyspace add grown --volumes 3")
        self.import_rows("grown/")
        self.run_command("keyspace split grown --volumes 12")

        def count_volumes() -> int:
            keyspaces = json.loads(self.run_program("sh", "-c", "twinstore status --json || true"))["keyspaces"]
            return next(keyspace["volumeCount"] for keyspace in keyspaces if keyspace["name"] == "grown")

        wait_until(lambda: count_volumes() == 12, "the keyspace is split")
        follower = self.start_follower(f"{self.root}/grown-moment grown/ --name grown")
        self.wait_for_backup(f"{self.root}/grown-moment")
        version = self.client.commit([Put(f"grown/{n:05}", "new") for n in range(0, 4000, 40)]).version
        self.wait_for_backup(f"{self.root}/grown-moment", version)
        self.stop_follower(follower)
        self.run_with_notices(f"create {self.root}/grown-snapshot grown/")
        expected = self.scan_values("grown/")
        for name, option, part_count in (("grown-moment", f"--at {version}", 8), ("grown-snapshot", "", 3)):
            self.client.commit([Delete(key) for key in sorted(expected)[::30]] + [Put("grown/extra", "bad")])
            output = self.run_with_notices(f"restore {self.root}/{name} {option} --existing replace")
            self.assertNotIn("one pass", output)
            self.assertEqual(self.scan_values("grown/"), expected)
            self.assertEqual(sum(self.count_finished_tasks("restore", self.root / name)), 2 * part_count)

    def test_nodes_restore_a_moment_into_other_volume_counts(self) -> None:
        location = self.root / "moment"
        self.run_command("keyspace add moment --volumes 12")
        self.import_rows("moment/")
        self.client.commit([Put("moment/ledger", 100)])
        follower = self.start_follower(f"{location} moment/ --name moment")
        self.wait_for_backup(str(location))
        self.assertEqual(sum(self.count_finished_tasks("backup", location)), 9)
        # One part's changes take several pages.
        for index in range(4):
            self.client.commit([Put(f"moment/{{photos}}/{index}", os.urandom(1 << 20)), Add("moment/ledger", 5)])
        version = self.client.commit([Delete("moment/00007"), Put("moment/00008", "new"), Put("moment/z", 1)]).version
        expected = self.scan_values("moment/")
        self.wait_for_backup(str(location), self.client.commit([Add("moment/ledger", 1000)]).version)
        self.stop_follower(follower)

        other = self.start_other_cluster()
        self.run_command(f"keyspace add moment --volumes 18 --config {other}")
        for extra_count in (0, 20):
            with Client(ClientConfig.read_file(other), timeout=30) as client:
                for n in range(extra_count):
                    client.commit([Put(f"moment/extra{n}", "bad")])
            output = self.run_with_notices(f"restore {location} --at {version} --existing replace --config {other}")
            self.assertIn(f"0 different records replaced, {extra_count} records outside", output)
            self.assertNotIn("one pass", output)
            self.assertEqual(scan_cluster(other, "moment/"), expected)
        # The first restore has nothing to compare.
        self.assertEqual(sum(self.count_finished_tasks("restore", location, other.parent)), 24)

    def test_bases_share_unchanged_images_until_the_last_one_expires(self) -> None:
        location = self.root / "shared"
        image_bytes = 50_000
        self.client.commit([Put(f"state/image/{n}", os.urandom(image_bytes)) for n in range(80)])

        def list_bases() -> list[Path]:
            return sorted(path for path in location.glob("base-*") if any(path.glob("*[0-9]")))

        def count_stored_images() -> int:
            return sum(path.stat().st_size for path in location.glob("base-*/*[0-9]")) // image_bytes

        def follow_until_bases_are_replaced(options: str = "") -> None:
            version = self.client.commit([Add("state/image/counter", 1)]).version
            follower = self.start_follower(
                f"{location} state/image/ --name shared --base-interval-days 0 --retention-days 0 {options}"
            )
            wait_until(lambda: any(first > version for first, _ in self.list_periods(str(location))), "bases expire")
            self.stop_follower(follower)

        follower = self.start_follower(f"{location} state/image/ --name shared")
        self.wait_for_backup(str(location))
        self.stop_follower(follower)
        first_base = list_bases()[0]
        self.client.commit([Put("state/image/3", os.urandom(image_bytes)), Delete("state/image/4")])
        follow_until_bases_are_replaced()
        # Each base since has one image of its own.
        self.assertLessEqual(count_stored_images(), 80 + len(list_bases()))
        self.assertIn(first_base, list_bases())
        self.assertIn("intact", self.run_backup(f"verify {location}"))
        self.assertIn(f"{image_bytes} bytes of data", self.run_backup(f"history {location} state/image/5"))
        expected = self.scan_values("state/image/")
        self.client.commit([Delete(key) for key in expected])
        self.run_backup(f"restore {location}")
        self.assertEqual(self.scan_values("state/image/"), expected)

        chunk = max(first_base.iterdir(), key=lambda path: path.stat().st_size)
        chunk.rename(self.directory / "chunk")
        self.assertIn(chunk.name, self.run_backup(f"verify {location}", 1))
        (self.directory / "chunk").rename(chunk)
        follow_until_bases_are_replaced("--share-days 0")
        self.start_follower(f"{location} state/image/ --name shared --retention-days 0")
        wait_until(lambda: first_base not in list_bases(), "the shared chunks are deleted")

    def test_follower_reports_a_damaged_chunk_that_it_would_share(self) -> None:
        location = self.root / "damaged"
        self.client.commit([Put(f"state/photo/{n}", os.urandom(50_000)) for n in range(20)])
        follower = self.start_follower(f"{location} state/photo/ --name damaged")
        self.wait_for_backup(str(location))
        self.stop_follower(follower)
        os.truncate(find_largest_chunk(location), 100)
        self.addCleanup(self.run_command, "backup forget damaged")
        log = self.directory / "damaged.log"
        command = f"twinstore backup follow {location} state/photo/ --name damaged --base-interval-days 0"
        command += f" --key-file key --config {self.config_path}"
        with log.open("w") as output:
            self.addCleanup(self.stop_follower, subprocess.Popen(command.split(), cwd=self.directory, stderr=output))
        wait_until(lambda: "finished a base" in log.read_text(), "the second base is complete")
        self.assertIn("shares a damaged chunk", log.read_text())

    def test_backup_fails_if_the_store_refuses_a_chunk_that_it_lacks(self) -> None:
        self.store.refused_key = "nodes/refused/base-0000000001/0000-00000000"
        command = "timeout 60 twinstore backup create s3://backups/nodes/refused south/refused/ --key-file key"
        self.assertIn("does not return it", self.run_program(*command.split(), exit_code=1))

    def test_command_does_the_work_where_the_nodes_may_not(self) -> None:
        self.import_rows("south/local/", 100)
        (self.directory / "elsewhere").mkdir()
        (self.root / "link").symlink_to(self.directory / "elsewhere")
        for location in (self.directory / "private", "s3://backups/nodes-not", self.root / "link/backup"):
            self.run_backup(f"create {location} south/local/")
            self.client.commit([Delete("south/local/00001")])
            self.assertIn("1 missing records written", self.run_backup(f"restore {location}"))
            self.assertEqual(self.count_finished_tasks("(?:backup|restore)", location), [])

    def test_node_refuses_other_roles_and_invalid_tasks(self) -> None:
        tokens = {"admin": ""}
        for role in ("writer", "backup"):
            tokens[role] = self.run_command(f"token create {role}-probe --role {role}").strip()
        poll = {"location": f"{self.root}/a", "taskId": "id"}
        cases = [
            ("PollBaseTask", "backup", poll, None),
            ("PollBaseTask", "writer", poll, "permission_denied"),
            ("GetConfiguration", "writer", {}, "permission_denied"),
            ("PollRestoreTask", "backup", poll, "permission_denied"),
            ("PollBaseTask", "backup", {**poll, "task": {"restore": {}}}, "permission_denied"),
            ("PollBaseTask", "backup", {**poll, "task": {"base": {"partition": 3}}}, "invalid_argument"),
            ("PollRestoreTask", "admin", {**poll, "task": {"restore": {}}}, "invalid_argument"),
            ("PollBaseTask", "admin", {"location": f"{self.root}/../a"}, "failed_precondition"),
            ("PollBaseTask", "admin", {"location": f"{self.root}-other"}, "failed_precondition"),
        ]
        for method, role, request, code in cases:
            reply = self.call_node(f"wire.BackupService/{method}", request, tokens[role])
            self.assertEqual(reply.get("code"), code, (method, role, request))


@contextmanager
def block_read(path: Path, earlier_read_count: int = 1) -> Iterator[Callable[[], int]]:
    """Yields a function that returns once the next reader of `path` waits. Only that reader gets no contents."""
    contents = path.read_bytes()

    def create_fifo() -> None:
        path.unlink()
        os.mkfifo(path)

    create_fifo()
    with ThreadPoolExecutor() as executor:

        def wait_for_read() -> int:
            for _ in range(earlier_read_count):
                with path.open("wb") as fifo:
                    create_fifo()
                    fifo.write(contents)
            descriptor = os.open(path, os.O_WRONLY)
            path.unlink()
            path.write_bytes(contents)
            return descriptor

        descriptor = executor.submit(wait_for_read)
        yield lambda: descriptor.result(timeout=120)
        os.close(descriptor.result())


class InterruptedRestoreTest(NodeTaskTestCase):
    def test_keyspaces_and_tokens_return_one_by_one_and_survive_crashes(self) -> None:
        location = self.root / "cluster"
        self.run_command("keyspace add licences --volumes 2 --site south")
        self.run_command("keyspace add images --volumes 8")
        self.run_command("settings set storage.outcome_retention_h=200")
        office, central = (
            self.run_command(f"token create {name} --role writer").strip()
            for name in ("office --prefix licences/", "central")
        )
        self.import_rows("licences/", 100)
        self.import_rows("images/")
        fee = [Add("licences/fees", 7)]
        receipt = self.client.commit(fee, transaction_id="receipt")
        follower = self.start_follower(str(location))
        self.wait_for_backup(str(location))
        self.stop_follower(follower)

        other = self.start_other_cluster()
        arguments = f"{location} --config {other} --with-configuration"
        self.assertIn("add --with-configuration", self.run_backup(f"restore {location} --config {other}", 1))
        self.assertIn("3101 missing", self.run_backup(f"restore {arguments} --dry-run"))
        self.assertNotIn("KEYSPACE_ADDED", self.run_command(f"events --config {other}"))

        def connect(token: str) -> Client:
            config = ClientConfig.read_file(other)
            return self.enterContext(Client(dataclasses.replace(config, token=token), timeout=30))

        # The partitions are in the order of the keyspaces' names.
        chunk = next(location.glob("base-*/0003-00000000"))
        with block_read(chunk, earlier_read_count=0) as wait_for_reader:
            restore = self.start_restore(arguments)
            wait_for_reader()
            self.assertEqual(connect(office).commit(fee, transaction_id="receipt").version, receipt.version)
            connect(office).commit([Put("licences/00001", "renewed")])
            with self.assertRaisesRegex(TwinstoreError, "token"):
                connect(central).get(["images/00001"])
            self.assertIn("unfinished restore", self.run_command(f"put images/x y --config {other}", 1))
            restore.kill()
            restore.wait()

        with block_read(chunk) as wait_for_reader:
            restore = self.start_restore(f"{arguments} --existing replace")
            wait_for_reader()
            pids = self.run_program("sh", "-c", f"find /proc/[0-9]*/fd -lname '{chunk}*' 2>/dev/null; true")
            node_pid = next(pid for pid in re.findall(r"/proc/(\d+)/", pids) if int(pid) != os.getpid())
            node = Path(Path(f"/proc/{node_pid}/cmdline").read_text().split("\0")[4]).parent.name
            self.run_program("twinstore-lab", "fault", "kill", f"node:{node}", "--dir", other.parent)
            output = restore.communicate(timeout=120)[0]
        self.assertEqual(restore.returncode, 0, output)
        self.assertIn(f"a task moves from node {node}", output)
        self.assertIn("without the keyspaces that it finished", output)

        self.assertEqual(scan_cluster(other, "images/"), self.scan_values("images/"))
        self.assertEqual(
            scan_cluster(other, "licences/"), {**self.scan_values("licences/"), "licences/00001": "renewed"}
        )
        wait_until(lambda: connect(central).get(["images/00001"])[0].version, "the token works")
        self.assertRegex(self.run_command(f"settings show --config {other}"), r"outcome_retention_h +200")
        self.assertIn("licences with 2 volumes at site south", self.run_command(f"events --config {other}"))


class RestorePlanTest(NodeTaskTestCase):
    """Each case backs up the whole cluster, and leaves no restore unfinished."""

    def test_rerun_is_refused_if_a_finished_keyspace_lacks_its_result(self) -> None:
        # The nodes may not use it, so no task of a killed run reads a chunk.
        location = self.directory / "reruns"
        self.import_rows("state/")
        follower = self.start_follower(f"{location} --name reruns")
        self.wait_for_backup(str(location))
        first, second = (self.client.commit([Put("north/moment", name)]).version for name in ("first", "second"))
        self.wait_for_backup(str(location), second)
        self.stop_follower(follower)

        def interrupt_last_keyspace(arguments: str) -> None:
            # `keep` compares twice.
            with block_read(find_largest_chunk(location), 2 if "keep" in arguments else 1) as wait_for_reader:
                restore = self.start_restore(f"{location} {arguments} --config {self.config_path}")
                wait_for_reader()
                restore.kill()
                restore.wait()

        for name, earlier_runs in (
            ("moments", [f"--at {first} --existing replace", f"--at {second} --existing replace"]),
            ("modes", [f"--at {first} --existing keep"]),
        ):
            with self.subTest(name):
                self.client.commit([Put("north/moment", "third")])
                for arguments in earlier_runs:
                    interrupt_last_keyspace(f"{arguments} --job-name {name}")
                # Keyspace north lacks this run's result, and has taken writes since the job finished it.
                self.client.commit([Put("north/moment", "fourth")])
                restore = f"restore {location} --at {first} --existing replace --job-name {name}"
                self.assertIn("a new --job-name", self.run_backup(restore, 2))
                self.assertEqual(self.scan_values("north/moment"), {"north/moment": "fourth"})
                self.run_backup(f"{restore}-2")
                self.assertEqual(self.scan_values("north/moment"), {"north/moment": "first"})

    def test_keyspace_that_the_saved_configuration_lacks_is_not_omitted(self) -> None:
        location = self.root / "outdated"
        follower = self.start_follower(f"{location} --name outdated")
        self.wait_for_backup(str(location))
        earlier_catalog = (location / "catalog").read_bytes()
        self.run_command("keyspace add late --volumes 2")
        self.wait_for_backup(str(location), self.client.commit([Put("late/record", 1)]).version)
        self.stop_follower(follower)
        (location / "catalog").write_bytes(earlier_catalog)
        other = self.start_other_cluster()
        restore = f"restore {location} --with-configuration --config {other}"
        self.assertRegex(self.run_backup(restore, 1), "keyspace add late --volumes N`\nNothing was restored")
        self.run_command(f"keyspace add late --volumes 2 --config {other}")
        self.run_backup(restore)
        self.assertEqual(scan_cluster(other, "late/"), {"late/record": 1})

    def test_undivided_restore_reverts_outcomes_of_keyspaces_whose_names_sort_unlike_their_keys(self) -> None:
        for name in ("fees", "fees-old"):
            self.run_command(f"keyspace add {name} --volumes 1")
        self.client.commit([Put("fees/1", 1), Put("fees/2", 1), Put("fees-old/1", 1)])
        self.run_backup("create ordered")
        self.client.commit([Delete("fees/1"), Delete("fees/2")])
        deletion = self.client.commit([Delete("fees-old/1")], transaction_id="deletion")
        # Only one restore of all keys ends this one.
        reply = self.call_node("v1.AdminService/BeginRestore", {"restore": {"id": "whole", "updatesOutcomes": True}})
        self.assertNotIn("code", reply)
        self.run_backup("restore ordered --existing keep")
        self.assertEqual(self.scan_values("fees-old/"), {"fees-old/1": 1})
        resend = self.client.commit([Delete("fees-old/1")], transaction_id="deletion")
        self.assertGreater(resend.version, deletion.version)


if __name__ == "__main__":
    unittest.main()
