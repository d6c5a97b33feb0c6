"""A continuous backup whose location loses objects or is full, or whose name is in use."""

import contextlib
import os
import re
import resource
import shutil
import signal
import subprocess
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from backup_test_case import BackupTestCase, wait_until
from twinstore import Add, Delete, Put, TwinstoreError

MAX_FILE_BYTES = 32 << 10


class RepositoryFaultTest(BackupTestCase):
    def setUp(self) -> None:
        super().setUp()
        # The status holds 16 backups at most.
        for backup in self.client.call_admin("GetStatus").get("backups", []):
            with contextlib.suppress(TwinstoreError):
                self.client.call_admin("ForgetBackup", {"name": backup["name"]})

    def remove_segments(self, name: str, first_index: int) -> None:
        for path in (self.directory / name).glob("changes-*/*[0-9]"):
            if int(path.name) >= first_index:
                path.unlink()

    def start_limited_follower(self, arguments: str, max_file_bytes: int, stderr: int) -> subprocess.Popen[bytes]:
        def limit_file_size() -> None:
            signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
            resource.setrlimit(resource.RLIMIT_FSIZE, (max_file_bytes, max_file_bytes))

        command = f"twinstore backup follow {arguments} --key-file key --config {self.config_path}"
        follower = subprocess.Popen(command.split(), cwd=self.directory, stderr=stderr, preexec_fn=limit_file_size)
        self.addCleanup(self.stop_follower, follower)
        return follower

    def write_unfinished_base(self, name: str) -> list[int]:
        """Needs a record above MAX_FILE_BYTES, whose chunk then fails. Returns the first segments of all bases."""
        arguments = f"{name} north/{name}/ --name {name} --base-interval-days 0 --share-days 0"
        follower = self.start_limited_follower(arguments, MAX_FILE_BYTES, subprocess.PIPE)
        assert follower.stderr
        with follower.stderr as lines:
            self.assertIn(b"/base-", next(line for line in lines if b"File too large" in line))
            self.stop_follower(follower)
        return sorted(int(path.name.removeprefix("base-")) for path in self.directory.glob(f"{name}/base-*"))

    def check_restore_after_lost_segments(
        self, name: str, get_first_index: Callable[[list[int]], int], *, loses_moments: bool
    ) -> None:
        key, large_key = f"north/{name}/license", f"north/{name}/photo"
        self.client.commit([Put(key, "valid"), Put(large_key, os.urandom(2 * MAX_FILE_BYTES))])
        self.write_three_bases(name)
        first_segments = self.write_unfinished_base(name)
        [(first_version, _)] = self.list_periods(name)
        self.remove_segments(name, get_first_index(first_segments))
        version = self.client.commit([Put(key, "revoked"), Delete(large_key)]).version
        follower = self.start_follower(f"{name} north/{name}/ --name {name}")
        self.wait_for_backup(name, version)
        self.assertIsNone(follower.poll())
        self.stop_follower(follower)
        self.assertLessEqual(
            set(first_segments[:2]), {int(path.name[5:]) for path in self.directory.glob(f"{name}/base-*")}
        )
        has_gap = [first for first, _ in self.list_periods(name)] != [first_version]
        self.assertEqual(has_gap, loses_moments)
        self.run_backup(f"verify {name}", exit_code=int(loses_moments))
        self.run_backup(f"restore {name} --into south")
        self.assertEqual(self.scan_values(f"south/{name}/"), {f"south/{name}/license": "revoked"})

    def test_segments_lost_before_an_unfinished_base(self) -> None:
        self.check_restore_after_lost_segments(
            "unfinished", lambda first_segments: first_segments[-1] - 1, loses_moments=False
        )

    def test_segments_lost_before_a_complete_base(self) -> None:
        self.check_restore_after_lost_segments(
            "complete", lambda first_segments: first_segments[1] - 1, loses_moments=True
        )

    def test_all_segments_lost(self) -> None:
        self.check_restore_after_lost_segments("all", lambda _: 0, loses_moments=True)

    def test_follower_repeats_the_changes_of_damaged_newest_segments(self) -> None:
        key = "north/damaged/ledger"
        arguments = "damaged north/damaged/ --name damaged"
        follower = self.start_follower(arguments)
        self.wait_for_backup("damaged")
        intact_paths = set(self.directory.glob("damaged/changes-*/*[0-9]"))
        versions = []
        for _ in range(2):
            versions.append(self.client.commit([Add(key, 1)]).version)
            self.wait_for_backup("damaged", versions[-1])
        self.stop_follower(follower)
        damaged_objects = {}
        for path in set(self.directory.glob("damaged/changes-*/*[0-9]")) - intact_paths:
            path.write_bytes(path.read_bytes()[:-1])
            damaged_objects[path] = path.read_bytes()

        follower = self.start_follower(arguments)
        versions.append(self.client.commit([Add(key, 1)]).version)
        self.wait_for_backup("damaged", versions[-1])
        self.stop_follower(follower)
        self.assertEqual({path: path.read_bytes() for path in damaged_objects}, damaged_objects)
        self.run_backup("verify damaged")
        for count, version in enumerate(versions, 1):
            self.run_backup(f"restore damaged --at {version} --into south --existing replace")
            self.assertEqual(self.scan_values("south/damaged/"), {"south/damaged/ledger": count})

    def test_restore_uses_an_earlier_base_after_a_damaged_chunk(self) -> None:
        self.client.commit([Put("north/chunk/a", 1)])
        self.write_three_bases("chunk")
        for base in sorted(self.directory.glob("chunk/base-*"))[1:]:
            for path in base.iterdir():
                path.write_bytes(b"")
        self.run_backup("verify chunk", exit_code=1)
        self.client.commit([Put("north/chunk/a", 2)])
        self.run_backup("restore chunk --existing replace")
        self.assertEqual(self.scan_values("north/chunk/"), {"north/chunk/a": 1})

    def test_undo_refuses_the_writes_of_a_restore(self) -> None:
        key = "north/mistake/ledger"
        self.start_follower("mistake north/mistake/ --name mistake")
        self.wait_for_backup("mistake")
        first_version = self.client.commit([Put(key, 1000)]).version
        self.wait_for_backup("mistake", self.client.commit([Add(key, 50)]).version)
        self.run_backup(f"restore mistake --at {first_version} --existing replace")
        for prefix in ("restore-", "re"):
            self.assertIn("selects a restore's writes", self.run_backup(f"undo mistake {prefix}", exit_code=1))
        self.assertEqual(self.scan_values("north/mistake/"), {key: 1000})

    def test_undo_after_a_gap_reverts_the_later_part_of_a_job(self) -> None:
        key = "north/gap/ledger"
        versions: list[int] = []

        def add_fee() -> None:
            versions.append(self.client.commit([Add(key, 1)], transaction_id=f"fee-{len(versions)}").version)

        follower = self.start_follower("gap north/gap/ --name gap")
        self.wait_for_backup("gap")
        for _ in range(3):
            add_fee()
            self.wait_for_backup("gap", versions[-1])
        self.stop_follower(follower)
        sorted(self.directory.glob("gap/changes-*/*[0-9]"))[-2].unlink()
        self.start_follower("gap north/gap/ --name gap")
        with ThreadPoolExecutor(1) as pool:
            new_base = pool.submit(wait_until, lambda: len(self.list_periods("gap")) == 2, "the new base is complete")
            while not new_base.done():
                add_fee()
        add_fee()
        (gap_end,) = re.findall(r"add --after (\S+)", self.run_backup("undo gap fee-", exit_code=1))
        self.assertEqual(self.run_undo(f"gap fee- --after {gap_end}"), {key: "reverted"})
        gap_end_version = self.list_periods("gap")[1][0]
        self.assertEqual(self.scan_values(key), {key: sum(version <= gap_end_version for version in versions)})

    def test_terminated_restore_and_undo_exit_with_3(self) -> None:
        self.start_follower("signal north/signal/ --name signal")
        self.wait_for_backup("signal")
        for batch in range(60):
            puts = [Put(f"north/signal/{batch}/{index}", 1) for index in range(1000)]
            version = self.client.commit(puts, transaction_id=f"signal-{batch}").version
        self.wait_for_backup("signal", version)
        for arguments, has_begun in (
            ("restore signal --into south", lambda: next(iter(self.client.scan("south/signal/")), None)),
            ("undo signal signal-", lambda: not self.scan_values("north/signal/0/0")),
        ):
            command = f"twinstore backup {arguments} --key-file key --config {self.config_path}".split()
            with subprocess.Popen(command, cwd=self.directory, stderr=subprocess.PIPE, text=True) as process:
                # The command runs only between the checks, so that a slow check cannot let it finish.
                while not has_begun() and process.poll() is None:
                    process.send_signal(signal.SIGCONT)
                    time.sleep(0.02)
                    process.send_signal(signal.SIGSTOP)
                process.terminate()
                process.send_signal(signal.SIGCONT)
                self.assertIn("may be partial", process.communicate()[1])
            self.assertEqual(process.returncode, 3)

    def check_retention_in_full_directory(
        self, name: str, *, has_damaged_segment: bool, has_damaged_chunks: bool = False
    ) -> None:
        version = self.client.commit([Put(f"north/{name}/a", 1)]).version
        follower = self.start_follower(f"{name} north/{name}/ --name {name} --base-interval-days 0")
        wait_until(lambda: len(list(self.directory.glob(f"{name}/base-*"))) >= 4, "the fourth base has begun")
        self.stop_follower(follower)
        if has_damaged_segment:
            last_path = max(self.directory.glob(f"{name}/changes-*/*[0-9]"))
            last_path.write_bytes(last_path.read_bytes()[:-1])
        if has_damaged_chunks:
            for base in sorted(self.directory.glob(f"{name}/base-*"))[2:]:
                for path in base.glob("*[0-9]"):
                    path.write_bytes(b"")
        arguments = f"{name} north/{name}/ --name {name} --retention-days 0"
        follower = self.start_limited_follower(arguments, 0, subprocess.DEVNULL)
        wait_until(lambda: not (self.directory / f"{name}/base-0000000001").exists(), "the first base is deleted")
        self.stop_follower(follower)
        self.assertGreater(self.list_periods(name)[-1][1], version)
        if has_damaged_chunks:
            self.run_backup(f"restore {name} --into south")
            self.assertEqual(self.scan_values(f"south/{name}/"), {f"south/{name}/a": 1})
        self.start_follower(arguments)
        self.wait_for_backup(name, self.client.commit([Put(f"north/{name}/a", 2)]).version)

    def test_shorter_retention_frees_a_full_directory(self) -> None:
        self.check_retention_in_full_directory("full", has_damaged_segment=False)

    def test_shorter_retention_frees_a_full_directory_with_a_damaged_segment(self) -> None:
        self.check_retention_in_full_directory("truncated", has_damaged_segment=True)

    def test_shorter_retention_frees_a_full_directory_with_damaged_chunks(self) -> None:
        self.check_retention_in_full_directory("emptied", has_damaged_segment=False, has_damaged_chunks=True)

    def test_retention_keeps_the_moment_of_a_restore_into_another_cluster(self) -> None:
        config_path = self.start_other_cluster()
        self.client.commit([Put("north/retained/a", 1)])
        arguments = "retained north/retained/ --name retained --partitions 1"
        command = f"twinstore backup follow {arguments} --base-interval-days 0 --key-file key"
        with subprocess.Popen(
            [*command.split(), "--config", self.config_path], cwd=self.directory, stderr=subprocess.PIPE, text=True
        ) as follower:
            lines = (line for line in follower.stderr or () if "finished a base" in line)
            moments = [next(lines).split()[-1] for _ in range(4)]
            follower.kill()
        first_base, needed_base, *_ = sorted(self.directory.glob("retained/base-*"))

        restore_arguments = f"retained --key-file key --at {moments[1]} --config {config_path}"
        with self.pause_restore(restore_arguments, min(needed_base.glob("*[0-9]")), is_verified_first=False):
            self.start_follower(f"{arguments} --retention-days 0")
            wait_until(lambda: not first_base.exists(), "the first base is deleted")
            self.assertIn(moments[1], self.run_backup("list retained"))
        wait_until(lambda: not needed_base.exists(), "the restored base is deleted")

    def test_copy_of_a_repository_has_its_own_status(self) -> None:
        def list_versions() -> list[int]:
            backups = self.client.call_admin("GetStatus")["backups"]
            return [int(backup["restorableVersion"]) for backup in backups if backup["name"].startswith("copied")]

        def follow_until_current(location: str) -> list[bool]:
            version = self.client.commit([Put("north/copied/a", 1)]).version
            follower = self.start_follower(f"{location} north/copied/ --name copied")
            wait_until(lambda: max(list_versions(), default=0) >= version, f"the status has {location}")
            self.stop_follower(follower)
            return [restorable >= version for restorable in list_versions()]

        follow_until_current("original")
        shutil.copytree(self.directory / "original", self.directory / "duplicate")
        self.assertEqual(follow_until_current("duplicate"), [False, True])
        self.assertEqual(follow_until_current("./original/"), [True, False])
        shutil.copytree((self.directory / "original").rename(self.directory / "unmounted"), self.directory / "original")
        self.assertEqual(follow_until_current("original"), [False, False, True])

    def test_full_status_refuses_only_a_new_repository(self) -> None:
        arguments = "limit north/limit/ --name limit"
        follower = self.start_follower(arguments)
        self.wait_for_backup("limit")
        self.stop_follower(follower)
        with self.assertRaisesRegex(TwinstoreError, "its limit"):
            for index in range(16):
                self.client.call_admin("ReportBackup", {"name": f"stale{index}", "repositoryId": "stale"})
        self.assertIn("its limit", self.run_backup(f"follow new-{arguments}", exit_code=1))
        (self.directory / "limit").rename(self.directory / "moved-limit")
        self.start_follower(f"moved-{arguments}")
        for value in range(2):
            self.wait_for_backup("moved-limit", self.client.commit([Put("north/limit/a", value)]).version)

    def test_report_without_a_repository_id_is_refused(self) -> None:
        with self.assertRaisesRegex(TwinstoreError, "repositoryId is required"):
            self.client.call_admin("ReportBackup", {"name": "released", "restorableVersion": 1})
        self.assertEqual(self.client.call_admin("GetStatus").get("backups", []), [])

    def test_damaged_segment_is_reported_until_a_new_base_is_complete(self) -> None:
        def get_backup() -> dict[str, Any]:
            return dict(next(iter(self.client.call_admin("GetStatus").get("backups", [])), {}))

        def has_finding() -> bool:
            return "BACKUP_DAMAGED" in [finding["code"] for finding in self.client.call_admin("GetStatus")["findings"]]

        key = "north/rotten/ledger"
        self.start_follower("rotten north/rotten/ --name rotten")
        self.wait_for_backup("rotten")
        first_version = self.client.commit([Add(key, 1)]).version
        self.wait_for_backup("rotten", first_version)
        intact_paths = set(self.directory.glob("rotten/changes-*/*[0-9]"))
        for _ in range(3):
            self.wait_for_backup("rotten", last_version := self.client.commit([Add(key, 1)]).version)
        path = min(set(self.directory.glob("rotten/changes-*/*[0-9]")) - intact_paths)
        # Files in place of their directories keep the next bases from being written.
        blocking_paths = [self.directory / f"rotten/base-{index:010}" for index in range(2, 200)]
        for blocking_path in blocking_paths:
            blocking_path.touch()
        path.write_bytes(path.read_bytes()[:-1])

        wait_until(has_finding, "the status has BACKUP_DAMAGED")
        self.assertIn(int(get_backup()["restorableVersion"]), range(first_version, last_version))
        wait_until(lambda: self.list_periods("rotten")[-1][1] < last_version, "the list ends before the damage")
        self.assertIn(path.name, self.run_backup("restore rotten --existing replace", exit_code=1))
        for blocking_path in blocking_paths:
            blocking_path.unlink()
        wait_until(lambda: not has_finding(), "a new base is complete")
        self.assertEqual(get_backup()["damagedObjectCount"], 1)
        self.run_backup("restore rotten --into south")
        self.assertEqual(self.scan_values("south/rotten/"), {"south/rotten/ledger": 4})

    def test_restore_and_undo_are_refused_without_their_marker(self) -> None:
        key = "north/unmarked/ledger"
        follower = self.start_follower("unmarked north/unmarked/ --name unmarked")
        self.wait_for_backup("unmarked")
        self.wait_for_backup("unmarked", self.client.commit([Put(key, 1)], transaction_id="unmarked-1").version)
        self.stop_follower(follower)
        for arguments, expected in (("undo unmarked unmarked-", {}), ("restore unmarked", {key: 1})):
            values = self.scan_values(key)
            for options, exit_code in (("", 1), ("--without-marker", 0)):
                self.assertEqual(self.scan_values(key), values)
                command = f"twinstore backup {arguments} {options} --key-file key --config {self.config_path}"
                # Root would ignore the directory's mode, so it is mounted read-only.
                script = f"mount --bind -o ro unmarked unmarked && {command}"
                output = self.run_program(
                    "unshare", "--map-root-user", "--mount", "sh", "-c", script, exit_code=exit_code
                )
                self.assertEqual("add --without-marker" in output, exit_code == 1)
            self.assertEqual(self.scan_values(key), expected)

    def test_backups_with_one_name_have_a_status_each(self) -> None:
        def list_versions() -> list[int]:
            backups = self.client.call_admin("GetStatus")["backups"]
            return [int(backup["restorableVersion"]) for backup in backups if backup["name"].startswith("default")]

        follower = self.start_follower("stopped north/stopped/")
        wait_until(lambda: any(list_versions()), "the status has the first backup")
        self.stop_follower(follower)
        version = self.client.commit([Put("north/stopped/a", 1)]).version
        for _ in range(2):
            last_version = self.client.commit([Put("north/running/a", 1)]).version
            follower = self.start_follower("running north/running/")
            wait_until(
                lambda expected=last_version: max(list_versions()) >= expected,
                "the status has the second backup",
            )
            self.stop_follower(follower)
            self.assertEqual([restorable >= version for restorable in list_versions()], [False, True])


if __name__ == "__main__":
    unittest.main()
