"""twinstore changes, and the commands of a continuous backup."""

import datetime
import json
import os
import shutil
import signal
import subprocess
import unittest
from collections.abc import Iterable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from backup_test_case import BackupTestCase, wait_until
from twinstore import Add, Change, Client, ClientConfig, Delete, Mutation, Put, TwinstoreError


class ContinuousBackupTest(BackupTestCase):
    def read_changes_through(self, prefix: str, token: str, version: int) -> list[Change]:
        changes = []
        for page in self.client.follow_changes(prefix, token):
            changes += page.changes
            if page.complete_version >= version:
                break
        return changes

    def start_follower_with_pipe(self, arguments: str) -> Iterable[bytes]:
        """Returns the lines of its standard error."""
        command = f"twinstore backup follow {arguments} --key-file key --config {self.config_path}"
        follower = self.enterContext(subprocess.Popen(command.split(), cwd=self.directory, stderr=subprocess.PIPE))
        self.addCleanup(follower.kill)
        return follower.stderr or ()

    def test_feed_has_the_changes_of_its_prefix(self) -> None:
        token = self.client.read_changes("north/{c1}/").next_token
        self.run_command("changes north/ --token-file token --until-now")
        self.client.commit([Put("north/{c1}/name", "Zoë"), Put("north/{c2}/name", "Al")], transaction_id="put")
        self.client.commit([Add("north/{c1}/points", 3), Add("south/points", 1)], transaction_id="add")
        self.client.commit([Put("north/{c1}/name", "x")], {"north/{c1}/name": 1}, transaction_id="failed")
        last = self.client.commit([Add("north/{c1}/points", -1), Delete("north/{c1}/name")], transaction_id="both")
        changes = self.read_changes_through("north/{c1}/", token, last.version)
        self.assertEqual(
            [(change.transaction_id, change.record.key[11:], change.record.value, change.delta) for change in changes],
            [
                ("put", "name", "Zoë", None),
                ("add", "points", 3, 3),
                ("both", "points", 2, -1),
                ("both", "name", None, None),
            ],
        )
        for expected_count in (5, 0):
            lines = map(json.loads, self.run_command("changes north/ --token-file token --until-now").splitlines())
            self.assertEqual(sum("record" in line for line in lines), expected_count)
        for prefix, bad_token, message in [
            ("north/", token, "another cluster, prefix"),
            ("north/", "abc", "not a nextToken"),
            ("east/", "", "existing keyspace"),
        ]:
            with self.assertRaisesRegex(TwinstoreError, message):
                self.client.read_changes(prefix, bad_token)

    def test_feed_has_large_values_and_new_keyspaces(self) -> None:
        token = self.client.read_changes("").next_token
        self.run_command("keyspace add added --volumes 2")
        values = {
            f"{keyspace}/photo/{size}": os.urandom(size)
            for keyspace in ("added", "south")
            for size in (1, 2**19, 2**23)
        }
        versions = [self.client.commit([Put(key, value)]).version for key, value in values.items()]
        changes = self.read_changes_through("", token, max(versions))
        self.assertTrue({change.record.key: change.record.value for change in changes} == values)

    def test_restore_by_prefix_into_another_keyspace(self) -> None:
        self.client.commit([Put("state/moved/a/1", "old"), Put("state/moved/b/1", "old"), Put("state/moved/a/2", 2)])
        self.start_follower("moved state/moved/ --name moved")
        self.wait_for_backup("moved")
        version = self.client.commit([Put("state/moved/a/1", "new"), Delete("state/moved/a/2")]).version
        self.wait_for_backup("moved", self.client.commit([Put("state/moved/a/1", "bad")]).version)

        self.assertIn("keyspace add copy", self.run_backup("restore moved state/moved/a/ --into copy", 1))
        self.run_command("keyspace add copy --volumes 3")
        zone = datetime.timezone(datetime.timedelta(hours=-6))
        moment = datetime.datetime.fromtimestamp(0, zone) + datetime.timedelta(microseconds=version - 1)
        self.run_backup(f"restore moved state/moved/a/ --into copy --at {moment.isoformat()}")
        self.assertEqual(self.scan_values("copy/"), {"copy/moved/a/1": "old", "copy/moved/a/2": 2})
        self.run_backup(f"restore moved state/moved/a/ --at {version} --existing replace")
        self.assertEqual(self.scan_values("state/moved/"), {"state/moved/a/1": "new", "state/moved/b/1": "old"})

        self.assertIn("cannot be restored", self.run_backup("restore moved --at 2001-01-01T00:00:00Z", 1))
        self.assertIn("none of the selected keys", self.run_backup("restore moved north/", 1))
        self.assertIn("needs --key-file", self.run_command("backup restore moved", 1))
        self.assertIn("choose another location", self.run_backup("follow moved north/", 1))

    def test_restore_at_report_priority_sees_the_latest_commit(self) -> None:
        reporter = self.enterContext(Client(ClientConfig.read_file(self.config_path), priority="report", timeout=30))
        self.client.commit([Put("north/reported/a", "saved")])
        self.run_command("backup create reported north/reported/")
        for index in range(8):
            self.client.commit([Put(f"north/reported/{index}", "later")])
            self.run_command("backup restore reported --existing replace --priority report")
            self.assertEqual(self.scan_values("north/reported/"), {"north/reported/a": "saved"})
            # These leave snapshots that the next report may share.
            for _ in range(16):
                list(reporter.scan("north/reported/"))

    def test_resend_after_a_restore_to_a_moment(self) -> None:
        def add(delta: int) -> int:
            return self.client.commit([Add("north/resent/sum", delta)], transaction_id=f"resent-{delta}").version

        add(1000)
        self.start_follower("resent north/resent/ --name resent")
        self.wait_for_backup("resent")
        version = add(100)
        self.wait_for_backup("resent", add(7))
        other = self.directory / "other"
        self.addCleanup(self.run_program, "twinstore-lab", "down", "--destroy", "--dir", other)
        self.run_program("twinstore-lab", "up", *self.lab_options.split(), "--dir", other)
        for config in (self.config_path, other / "client.json"):
            self.run_backup(f"restore resent --at {version} --existing replace --config {config}")
            for delta in (1000, 100, 7, 7):
                request = {
                    "transactionId": f"resent-{delta}",
                    "mutations": [{"key": "north/resent/sum", "add": {"delta": delta}}],
                }
                self.run_command(f"commit - --config {config}", stdin=json.dumps(request))
            self.assertEqual(self.run_command(f"get north/resent/sum --raw --config {config}"), "1107")

    def test_history_and_undo(self) -> None:
        keys = {name: f"south/undone/{name}" for name in ("sum", "name", "edited", "removed", "created", "reset")}
        self.client.commit([Put(keys[name], 10) for name in ("sum", "name", "edited", "removed", "reset")])
        follower = self.start_follower("undone south/undone/ --name undone")
        self.wait_for_backup("undone")
        self.client.commit(
            [Add(keys["sum"], 5), Add(keys["reset"], 5), Add(keys["created"], 5)], transaction_id="job-1-a"
        )
        self.client.commit([Put(keys["name"], "bad"), Put(keys["edited"], "bad")], transaction_id="job-1-b")
        self.client.commit([Add(keys["sum"], 20), Delete(keys["removed"])], transaction_id="job-2")
        later: list[Mutation] = [Add(keys["sum"], 100), Put(keys["edited"], "good"), Put(keys["reset"], 0)]
        self.wait_for_backup("undone", self.client.commit(later, transaction_id="counter").version)
        rows = map(json.loads, self.run_backup(f"history undone {keys['sum']} --json").splitlines())
        self.assertEqual(
            [(row["transactionId"], int(row["record"]["value"]["integer"])) for row in rows],
            [("", 10), ("job-1-a", 15), ("job-2", 35), ("counter", 135)],
        )
        self.assertIn('"job-2"\tabsent', self.run_backup(f"history undone {keys['removed']}"))

        # What the backup lacks comes from the cluster's feed.
        self.stop_follower(follower)
        before = self.scan_values("south/undone/")
        expected = {keys[name]: "revertible" for name in ("sum", "name", "created")}
        expected |= {keys["edited"]: "changed", keys["reset"]: "changed"}
        self.assertEqual(self.run_undo("undone job-1 --dry-run", 2), expected)
        self.assertEqual(self.scan_values("south/undone/"), before)
        self.run_undo("undone job-1", 2)
        self.assertEqual(self.client.get([keys["sum"]])[0].value, 130)
        self.run_undo("undone job-", 2)
        self.assertNotIn("reverted", self.run_undo("undone job-", 2).values())
        values = {"sum": 110, "name": 10, "edited": "good", "removed": 10, "reset": 0}
        self.assertEqual(self.scan_values("south/undone/"), {keys[name]: value for name, value in values.items()})
        self.assertIn("no transaction", self.run_backup("undo undone other-", 1))

    def test_undo_lists_the_writes_that_a_restore_brought_back(self) -> None:
        sum_key, name_key = "south/redone/sum", "south/redone/name"
        self.client.commit([Put(sum_key, 10), Put(name_key, "good")])
        self.start_follower("redone south/redone/ --name redone")
        self.wait_for_backup("redone")
        version = self.client.commit([Add(sum_key, 5), Put(name_key, "bad")], transaction_id="redone-1").version
        self.assertEqual(self.run_undo("redone redone-"), {sum_key: "reverted", name_key: "reverted"})
        self.wait_for_backup("redone", version)
        self.run_backup(f"restore redone --at {version} --existing replace")
        self.assertEqual(self.scan_values("south/redone/"), {sum_key: 15, name_key: "bad"})
        self.assertEqual(self.run_undo("redone redone-", 2), {sum_key: "changed", name_key: "changed"})

    def test_concurrent_undos_subtract_once_and_keep_sequences(self) -> None:
        sum_key, sequence_key = "south/raced/sum", "south/raced/sequence"
        self.client.commit([Put(sum_key, 100)])
        self.start_follower("raced south/raced/ --name raced")
        self.wait_for_backup("raced")
        self.client.commit([Add(sum_key, 1000), Add(sequence_key, 1, return_value=True)], transaction_id="raced-1")
        with ThreadPoolExecutor() as executor:
            results = list(executor.map(lambda prefix: self.run_undo(f"raced {prefix}", 2), ("raced", "raced-")))
        self.assertEqual(sorted(result[sum_key] for result in results), ["already_reverted", "reverted"])
        self.assertEqual(self.scan_values("south/raced/"), {sum_key: 100, sequence_key: 1})

    def test_undo_commits_only_if_it_knows_every_other_undo(self) -> None:
        def commit_undo(number: int, undo_version: int, exit_code: int) -> str:
            request = {
                "transactionId": f"undo:{number:016x}:1:2:fenced-",
                "undoVersion": undo_version,
                "mutations": [{"key": "state/fenced/sum", "add": {"delta": -1}}],
            }
            return self.run_command("commit -", exit_code, stdin=json.dumps(request))

        version = self.client.commit([Put("state/fenced/sum", 10)]).version
        self.assertIn("reserved", commit_undo(1, 0, 1))
        commit_undo(2, version, 0)
        commit_undo(3, version, 2)
        commit_undo(4, self.client.get(["state/fenced/sum"])[0].version, 0)
        self.assertEqual(self.scan_values("state/fenced/"), {"state/fenced/sum": 8})
        self.run_command("backup create fenced state/fenced/")
        self.run_command("backup restore fenced")

    def test_undo_does_not_subtract_what_a_restore_reverted(self) -> None:
        key = "north/compensated/balance"
        self.start_follower("compensated north/compensated/ --name compensated")
        self.wait_for_backup("compensated")
        version = self.client.commit([Put(key, 0)]).version
        self.client.commit([Add(key, 50)], transaction_id="compensated-1")
        self.wait_for_backup("compensated", self.client.commit([Add(key, -50)]).version)
        self.run_backup(f"restore compensated --at {version} --existing replace")
        self.assertEqual(self.run_undo("compensated compensated-"), {key: "already_reverted"})
        self.assertEqual(self.scan_values("north/compensated/"), {key: 0})

    def test_import_is_a_job(self) -> None:
        self.client.commit([Put("north/imported/0", "good")])
        self.start_follower("imported north/imported/ --name imported")
        self.wait_for_backup("imported")
        (self.directory / "rows.csv").write_text(
            "key,value\n" + "".join(f"north/imported/{n},bad\n" for n in range(900))
        )
        self.run_command("import rows.csv --overwrite")
        self.run_command("export north/imported/")
        events = self.run_command("events")
        self.assertRegex(events, "TRANSFER_EXPORT.*north/imported/")
        job_id = next(word for word in events.split() if word.startswith("import-"))
        self.run_undo(f"imported {job_id}")
        self.assertEqual(self.scan_values("north/imported/"), {"north/imported/0": "good"})

    def test_objects_are_encrypted_and_authenticated(self) -> None:
        self.client.commit([Put("north/secret/ssn", "078-05-1120" * 10_000)])
        follower = self.start_follower("secret north/secret/ --name secret")
        self.wait_for_backup("secret")
        self.wait_for_backup("secret", self.client.commit([Put("north/secret/pin", "078-05-1120")]).version)
        self.stop_follower(follower)
        paths = [path for path in (self.directory / "secret").rglob("*") if path.is_file()]
        contents = b"".join(path.read_bytes() for path in paths)
        self.assertLess(len(contents), 50_000)
        self.assertNotRegex(contents, b"078-05|north/")
        self.assertIn("intact", self.run_backup("verify secret"))
        self.run_command("backup create-key other-key")
        self.run_command("backup create-key other-key", 1)
        self.assertIn("another key", self.run_command("backup verify secret --key-file other-key", 1))

        first, second = sorted((self.directory / "secret/changes-000000").glob("*[0-9]"))[:2]
        original = second.read_bytes()
        for damaged in (original[:-1] + bytes([original[-1] ^ 1]), first.read_bytes(), b""):
            second.write_bytes(damaged)
            self.assertIn(second.name, self.run_backup("verify secret", 1))
            self.assertIn("Nothing was restored", self.run_backup("restore secret", 1))

    def test_old_bases_expire(self) -> None:
        version = self.client.commit([Put("north/expiring/a", 1)]).version
        self.start_follower("expiring north/expiring/ --name expiring --base-interval-days 0 --retention-days 0")
        self.wait_for_backup("expiring", version)
        location = self.directory / "expiring"
        names = ("base-0000000001", "changes-000000/0000000000")
        wait_until(lambda: not any((location / name).exists() for name in names), "the first base is deleted")
        self.client.commit([Put("north/expiring/b", 2)])
        self.assertGreater(self.list_periods("expiring")[0][0], version)

    def test_status_has_the_age(self) -> None:
        def get_backup() -> dict[str, str]:
            backups = self.client.call_admin("GetStatus")["backups"]
            return next((backup for backup in backups if backup["name"] == "aged"), {})

        def has_finding() -> bool:
            return "BACKUP_BEHIND" in [finding["code"] for finding in self.client.call_admin("GetStatus")["findings"]]

        follower = self.start_follower("aged north/aged/ --name aged")
        wait_until(lambda: "ageSeconds" in get_backup(), "the status has the backup's age")
        self.assertFalse(has_finding())
        self.stop_follower(follower)
        self.run_command("backup forget aged")
        self.assertEqual(get_backup(), {})
        version = self.list_periods("aged")[0][1] - 600 * 10**6
        report = {"name": "aged", "repositoryId": "aged", "restorableVersion": version, "savedVersion": version}
        self.client.call_admin("ReportBackup", report)
        self.assertGreaterEqual(int(get_backup()["ageSeconds"]), 600)
        self.assertTrue(has_finding())
        self.run_command("backup forget aged")

    def create_location_without_room_for_bases(self, name: str) -> Path:
        """Returns a backup of north/`name`/ that has a catalog, and files in place of its first bases' directories."""
        location = self.directory / name
        while not (location / "catalog").exists() or any(location.glob("base-*")):
            shutil.rmtree(location, ignore_errors=True)
            self.run_program("sh", "-c", f"twinstore backup forget {name}; true")
            follower = self.start_follower(f"{name} north/{name}/ --name {name}")
            wait_until((location / "catalog").exists, "the catalog exists")
            self.stop_follower(follower)
        for index in range(1, 10):
            (location / f"base-{index:010}").touch()
        return location

    def test_backup_falls_behind_while_its_first_base_fails(self) -> None:
        self.create_location_without_room_for_bases("failing")
        errors = self.start_follower_with_pipe("failing north/failing/ --name failing")
        failures = (line for line in errors if b"Not a directory" in line)
        next(failures)
        version = self.client.commit([Put("north/failing/a", 1)]).version
        # Each attempt takes at least 2 s, and a report is sent every 5 s.
        for _ in range(4):
            next(failures)
        backups = {backup["name"]: backup for backup in self.client.call_admin("GetStatus")["backups"]}
        self.assertLess(int(backups["failing"]["savedVersion"]), version)

    def test_restarts_do_not_hide_a_first_base_that_fails(self) -> None:
        location = self.create_location_without_room_for_bases("restarted")
        saved_versions = set()
        for _ in range(3):
            self.client.commit([Add("north/restarted/a", 1)])
            segment_count = len(list(location.glob("changes-*/*")))
            follower = self.start_follower("restarted north/restarted/ --name restarted")
            # The first report follows the first segment.
            wait_until(
                lambda count=segment_count: len(list(location.glob("changes-*/*[0-9]"))) > count + 1,
                "there are 2 more segments",
            )
            self.stop_follower(follower)
            backups = {backup["name"]: backup for backup in self.client.call_admin("GetStatus")["backups"]}
            saved_versions.add(backups["restarted"]["savedVersion"])
        self.assertEqual(len(saved_versions), 1)

    def test_second_follower_stops_one(self) -> None:
        followers = [self.start_follower("shared north/shared/ --name shared")]
        self.wait_for_backup("shared")
        followers.append(self.start_follower("shared north/shared/ --name shared"))
        wait_until(lambda: any(follower.poll() == 1 for follower in followers), "one follower has stopped")
        self.wait_for_backup("shared", self.client.commit([Put("north/shared/a", 1)]).version)
        self.run_backup("verify shared")

    def test_lost_segments_are_noticed(self) -> None:
        follower = self.start_follower("lost north/lost/ --name lost")
        segments = [self.directory / f"lost/changes-000000/{index:010}" for index in range(7)]
        wait_until(segments[-1].exists, "there are 7 segments")
        self.stop_follower(follower)
        segments[3].unlink()
        self.assertIn(segments[3].name, self.run_backup("verify lost", 1))
        segments[4].unlink()
        self.assertIn(segments[3].name, self.run_backup("verify lost", 1))

        # A new base makes later moments restorable, after a loss before the follower's start or during its run.
        follower = self.start_follower("lost north/lost/ --name lost")
        self.wait_for_backup("lost", self.client.commit([Put("north/lost/a", 1)]).version)
        newest_base = max((self.directory / "lost").glob("base-*"))
        (newest_base / "0000-00000000").unlink()
        wait_until(lambda: max((self.directory / "lost").glob("base-*")) > newest_base, "a new base has started")
        self.assertIsNone(follower.poll())
        self.assertFalse(segments[3].exists())
        self.assertIn(segments[3].name, self.run_backup("verify lost", 1))

    def test_follower_waits_while_its_location_is_missing(self) -> None:
        mount_point, file_system = self.directory / "mount", self.directory / "file-system"
        file_system.mkdir()
        mount_point.symlink_to(file_system)
        errors = self.start_follower_with_pipe("mount/main north/mount/ --name mount")
        self.wait_for_backup("mount/main")
        mount_point.unlink()
        version = self.client.commit([Put("north/mount/a", 1)]).version
        self.assertTrue(any(b"retrying" in line and b"mount/main" in line for line in errors))
        mount_point.symlink_to(file_system)
        self.wait_for_backup("mount/main", version)
        self.assertEqual(len(self.list_periods("mount/main")), 1)
        self.run_backup("verify mount/main")


class ExpiryTest(BackupTestCase):
    lab_options = BackupTestCase.lab_options + " --log-retention-mib 2"

    def test_expired_position_is_an_error_and_the_backup_starts_again(self) -> None:
        follower = self.start_follower("repository")
        self.wait_for_backup("repository")
        version = self.client.commit([Add("north/sum", 1)], transaction_id="before-1").version
        self.wait_for_backup("repository", version)
        self.stop_follower(follower)
        self.client.commit([Add("north/sum", 10)], transaction_id="within-1")
        token = self.client.read_changes("north/").next_token

        def has_expired() -> bool:
            for index in range(20):
                self.client.commit([Put(f"north/{index}", os.urandom(2**19))])
            try:
                self.client.read_changes("north/", token)
            except TwinstoreError as error:
                self.assertEqual(error.code, "aborted")
                self.assertIn("token has expired", error.message)
                return True
            return False

        gap_version = self.client.commit([Put("north/gap", 1)]).version
        wait_until(has_expired, "the logs are trimmed")
        expected = self.scan_values("")
        follower = self.start_follower("repository")
        wait_until(lambda: len(self.list_periods("repository")) == 2, "a second base is complete")
        self.stop_follower(follower)
        self.assertIn("cannot be restored", self.run_backup(f"restore repository --at {gap_version}", 1))
        self.client.commit([Delete("north/gap"), Delete("north/0")])
        self.run_backup("restore repository")
        self.assertTrue(self.scan_values("") == expected)

        for job in ("before", "within", "after"):
            self.client.commit([Add("north/sum", 100)], transaction_id=f"{job}-2")
        for job in ("before", "within"):
            self.assertIn(f'"{job}-1" committed', self.run_backup(f"undo repository {job}-", 1))
        self.assertEqual(self.run_undo("repository after-"), {"north/sum": "reverted"})
        self.run_undo(f"repository within- --after {self.list_periods('repository')[1][0]}")
        self.assertEqual(self.client.get(["north/sum"])[0].value, 111)


class NoControllerTest(BackupTestCase):
    def test_backups_need_no_controller(self) -> None:
        follower = self.start_follower("repository")
        self.wait_for_backup("repository")
        self.stop_follower(follower)
        for controller in self.client.call_admin("GetStatus")["controllers"]:
            self.run_lab("fault", "kill", f"controller:{controller['name']}")
        self.start_follower("repository")
        self.wait_for_backup("repository", self.client.commit([Put("north/a", 1)]).version)
        self.assertIn("1 records", self.run_command("backup create snapshot"))


class ResumedBaseTest(BackupTestCase):
    def test_base_continues_from_a_new_snapshot(self) -> None:
        for index in range(80):
            self.client.commit([Put(f"state/{index:02}/photo", os.urandom(2**20)), Add(f"state/{index:02}/sum", 1)])
        follower = self.start_follower("repository state/ --partitions 1")
        first_chunk = self.directory / "repository/base-0000000001/0000-00000000"
        while not first_chunk.exists():
            self.assertIsNone(follower.poll())
        self.stop_follower(follower)
        contents = first_chunk.read_bytes()
        self.assertEqual(self.list_periods("repository"), [])
        for index in (0, 78):
            self.client.commit([Add(f"state/{index:02}/sum", 1), Delete(f"state/{index + 1:02}/photo")])
        expected = self.scan_values("state/")
        follower = self.start_follower("repository state/ --partitions 1")
        self.wait_for_backup("repository")
        self.stop_follower(follower)
        self.assertTrue(first_chunk.read_bytes() == contents)
        self.client.commit([Delete(key) for key in expected])
        self.run_backup("restore repository state/7")
        self.assertTrue(self.scan_values("state/") == {key: expected[key] for key in expected if key >= "state/7"})
        self.run_backup("restore repository")
        self.assertTrue(self.scan_values("state/") == expected)

    def test_base_continues_after_a_chunk_of_another_follower(self) -> None:
        for index in range(100):
            self.client.commit([Put(f"north/{index:02}/photo", os.urandom(2**20))])
        follower = self.start_follower("original north/ --partitions 1")
        while not (self.directory / "original/base-0000000001/0000-00000000").exists():
            self.assertIsNone(follower.poll())
        follower.send_signal(signal.SIGSTOP)
        os.waitid(os.P_PID, follower.pid, os.WSTOPPED)
        # Another follower's chunks appear, but none of its segments.
        shutil.copytree(self.directory / "original", self.directory / "copy")
        other = self.start_follower("copy north/ --partitions 1")
        self.wait_for_backup("copy")
        self.stop_follower(other)
        for path in self.directory.glob("copy/base-0000000001/0000-*[0-9]"):
            target = self.directory / "original/base-0000000001" / path.name
            if not target.exists():
                shutil.copy(path, target)
        follower.send_signal(signal.SIGCONT)
        wait_until(lambda: self.list_periods("original") or follower.poll() is not None, "the base is complete")
        self.assertIsNone(follower.poll())
        self.run_backup("restore original --into south")
        self.assertTrue(list(self.scan_values("south/").values()) == list(self.scan_values("north/").values()))


if __name__ == "__main__":
    unittest.main()
