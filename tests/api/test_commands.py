"""The record, status, import and export commands, and the curl examples of docs/api.md."""

import json
import os
import re
import signal
import socket
import subprocess
import unittest

from lab_test_case import REPOSITORY
from maintenance_test_case import MaintenanceTestCase


class CommandTest(MaintenanceTestCase):
    def test_put_get_and_delete(self) -> None:
        version = json.loads(self.run_command("put north/cli/a Zoë --if-version 0 --json"))["version"]
        self.assertEqual(self.run_command("get north/cli/a --home-site south"), f'north/cli/a\t{version}\t"Zoë"\n')
        self.assertIn("Zoë", self.run_command("put north/cli/a other --if-version 0", exit_code=2))
        self.run_command(f"delete north/cli/a --if-version {version}")
        self.assertIn("absent", self.run_command("get north/cli/a", exit_code=2))

    def test_largest_value(self) -> None:
        value = "x" * (8 << 20)
        self.run_command("put south/cli/large --file - --timeout 60", stdin=value)
        self.assertTrue(self.run_command("get south/cli/large --raw --timeout 60") == value)
        self.assertIn("8388608", self.run_command("put south/cli/large --file -", exit_code=1, stdin=value + "x"))

    def test_commit_applies_once_per_id(self) -> None:
        request = json.dumps({"mutations": [{"key": "state/cli/sum", "add": {"delta": "7"}}]})
        outputs = {self.run_command("commit - --transaction-id cli-once", stdin=request) for _ in range(2)}
        self.assertEqual(len(outputs), 1)
        self.assertEqual(self.run_command("get state/cli/sum --raw"), "7")

    def test_errors_name_the_cause(self) -> None:
        self.assertIn('unknown keyspace "west"', self.run_command("put west/a text", exit_code=1))
        self.assertIn("mutatons", self.run_command("commit -", exit_code=1, stdin='{"mutatons": []}'))
        self.assertIn("missing.json", self.run_command("status --config missing.json", exit_code=3))

    def test_import_is_repeatable_and_matches_export(self) -> None:
        records = [{"key": f"state/bulk/{index:05}", "value": {"text": f"=é,\n{index}"}} for index in range(12000)]
        (self.directory / "input.jsonl").write_text("".join(json.dumps(record) + "\n" for record in records))
        self.assertIn("12000 written", self.run_command("import input.jsonl"))
        exported = self.run_command("export state/bulk/")
        rows = [json.loads(line) for line in exported.splitlines()]
        self.assertTrue([{"key": row["key"], "value": row["value"]} for row in rows] == records)

        self.run_command("export state/bulk/ --output bulk.csv")
        self.assertEqual((self.directory / "bulk.csv").stat().st_mode & 0o777, 0o600)
        self.assertIn("--overwrite", self.run_command("export state/bulk/ --output bulk.csv", exit_code=1))
        self.assertIn("0 written, 12000 unchanged", self.run_command("import bulk.csv"))
        self.assertTrue(self.run_command("export state/bulk/") == exported)
        self.assertEqual(len(self.run_command("scan state/bulk/ --limit 1500 --allow-stale-pages").splitlines()), 1500)

    def test_import_keeps_existing_records(self) -> None:
        self.run_command("put north/kept/b edited")
        (self.directory / "kept.csv").write_text("key,value\nnorth/kept/a,new\nnorth/kept/b,old\n")
        self.assertIn("kept.csv:3", self.run_command("import kept.csv", exit_code=2))
        self.assertEqual(self.run_command("get north/kept/b --raw"), "edited")
        self.assertIn("1 written, 1 unchanged", self.run_command("import kept.csv --overwrite"))

    def test_import_is_conditional_on_the_versions_of_an_export(self) -> None:
        for extension in ("jsonl", "csv"):
            prefix, path = f"north/edit-{extension}/", self.directory / f"edit.{extension}"
            for name in ("deleted", "suspended", "untouched"):
                self.run_command(f"put {prefix}{name} valid")
            self.run_command(f"export {prefix} --output {path}")
            self.run_command(f"put {prefix}suspended suspended")
            self.run_command(f"delete {prefix}deleted")
            path.write_text(path.read_text().replace("valid", "edited"))
            output = self.run_command(f"import {path} --overwrite --rejects rejects.{extension}", exit_code=2)
            self.assertIn("1 written, 0 unchanged, 2 in conflict", output)
            self.assertRegex(output, r'deleted" is absent')
            self.assertRegex(output, r'suspended" has version \d+, and the row has \d+')
            self.assertEqual(re.findall(r'"(.*)"', self.run_command(f"scan {prefix}")), ["suspended", "edited"])
            # The rejected rows keep their versions.
            self.assertIn("2 in conflict", self.run_command(f"import rejects.{extension} --overwrite", exit_code=2))
            self.assertIn("2 written", self.run_command(f"import rejects.{extension} --overwrite --ignore-versions"))
        self.assertIn("2 rows with --overwrite --ignore-versions as import-", self.run_command("events --audit"))

    def test_import_names_and_saves_every_skipped_row(self) -> None:
        rows = [f"state/plates/{index},{vin}\n" for vin in ("first", "second") for index in range(600)]
        (self.directory / "plates.csv").write_text("key,value\n" + "".join(rows))
        output = self.run_command("import plates.csv", exit_code=2)
        self.assertEqual(sorted(map(int, re.findall(r"plates.csv:(\d+)", output))), list(range(602, 1202)))
        [rejects_path] = self.directory.glob("plates.import-*-rejects.csv")
        self.assertEqual(rejects_path.stat().st_mode & 0o777, 0o600)
        self.assertIn("already exists", self.run_command(f"import plates.csv --rejects {rejects_path}", exit_code=105))
        output = self.run_command("import plates.csv --rejects absent/rejects.csv", exit_code=3)
        self.assertIn("--rejects", output)
        self.assertIn("Delete absent/rejects.csv, and run it again", output)
        self.assertIn("600 rows: 600 written", self.run_command(f"import {rejects_path} --overwrite"))
        self.assertEqual(self.run_command("get state/plates/599 --raw"), "second")

    def test_rejects_file_has_the_format_of_its_own_name(self) -> None:
        self.run_command("put state/rejected/a stored")
        (self.directory / "rows.csv").write_text("key,value\nstate/rejected/a,imported\n")
        self.run_command("import rows.csv --rejects skipped.jsonl", exit_code=2)
        self.assertIn("1 written", self.run_command("import skipped.jsonl --overwrite"))

    def test_bad_row_stops_import_before_any_write(self) -> None:
        (self.directory / "bad.csv").write_text("key,value\nnorth/bad/a,1\nwest/bad/b,2\n")
        self.assertIn("bad.csv:3", self.run_command("import bad.csv", exit_code=1))
        self.run_command("get north/bad/a", exit_code=2)

    def test_repeated_field_stops_import(self) -> None:
        (self.directory / "fields.jsonl").write_text(
            '{"key":"north/field/a","key":"north/field/b","value":{"text":""}}'
        )
        self.assertIn("same name", self.run_command("import fields.jsonl", exit_code=1))

    def test_import_writes_only_the_last_row_of_a_key(self) -> None:
        (self.directory / "twice.csv").write_text("key,value\nsouth/twice,valid\nsouth/twice,revoked\n")
        for counts in ("1 written, 1 unchanged", "0 written, 2 unchanged"):
            self.assertIn(counts, self.run_command("import twice.csv --overwrite"))
            self.assertEqual(self.run_command("get south/twice --raw"), "revoked")

    def test_export_keeps_a_file_that_appears_meanwhile(self) -> None:
        path = self.directory / "contended.jsonl"
        # The command reads its configuration after it has checked the output path.
        fifo_path = self.config_path.with_name("client.fifo")
        os.mkfifo(fifo_path)
        with subprocess.Popen(
            ["twinstore", "export", "north/", "--output", path, "--config", fifo_path], stderr=subprocess.PIPE
        ) as export:
            with fifo_path.open("w") as fifo:
                path.write_text("another job")
                fifo.write(self.config_path.read_text())
            self.assertIn(b"File exists", export.communicate()[1])
        self.assertEqual((export.returncode, path.read_text()), (1, "another job"))

    def test_import_checks_that_the_token_may_write_every_row(self) -> None:
        (self.directory / "scope.csv").write_text("key,value\nnorth/scope/a/1,x\nnorth/scope/b/1,x\n")
        config_path = self.config_path.with_name("scope.json")
        for name, options, line_number in (
            ("office", "--role writer --prefix north/scope/a/ --read-prefix north/scope/b/", 3),
            ("viewer", "--role reader", 2),
        ):
            token = json.loads(self.run_command(f"token create {name} {options} --json"))["token"]
            config_path.write_text(json.dumps(json.loads(self.config_path.read_text()) | {"token": token}))
            # A node accepts a new token once it has the next map.
            line = f"until twinstore import scope.csv --config {config_path} 2>&1 | grep 'scope.csv:'; do :; done"
            output = self.run_program("timeout", "30", "bash", "-c", line)
            self.assertIn(f"scope.csv:{line_number}: the token may not write", output)
        self.run_command("get north/scope/a/1", exit_code=2)

    def test_terminated_export_leaves_no_file(self) -> None:
        # The command reads its configuration after it has created its temporary file.
        fifo_path = self.config_path.with_name("terminated.fifo")
        os.mkfifo(fifo_path)
        path = self.directory / "terminated.jsonl"
        with (
            subprocess.Popen(["twinstore", "export", "north/", "--output", path, "--config", fifo_path]) as export,
            fifo_path.open("w"),
        ):
            export.terminate()
            self.assertEqual(export.wait(), -signal.SIGTERM)
        self.assertEqual(list(self.directory.glob("terminated.jsonl*")), [])

    def test_terminated_import_exits_with_3(self) -> None:
        path = self.directory / "terminated.csv"
        path.write_text("key,value\n" + "".join(f"south/terminated/{index},x\n" for index in range(200000)))
        command = ["twinstore", "import", str(path), "--config", str(self.config_path)]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process:
            assert process.stderr is not None
            next(line for line in process.stderr if "The transaction ids start" in line)
            process.terminate()
            self.assertIn("The import may be partial", process.stderr.read())
        self.assertEqual(process.returncode, 3)

    def test_standard_input_is_read_from_its_offset(self) -> None:
        (self.directory / "lines.txt").write_text("header\nvalue")
        self.run_program("sh", "-c", "{ read header; twinstore put north/input --file -; } <lines.txt")
        self.assertEqual(self.run_command("get north/input --raw"), "value")
        output = self.run_program("sh", "-c", "twinstore put north/input --file - <&-", exit_code=1)
        self.assertIn("standard input", output)

    def test_terminated_changes_ends_with_a_whole_line(self) -> None:
        arguments = "changes north/lines/ --token-file lines.token"
        self.run_command(f"{arguments} --until-now")
        self.run_command("put north/lines/long --file -", stdin="x" * 1000000)
        command = ["twinstore", *arguments.split(), "--config", str(self.config_path)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=self.directory) as process:
            assert process.stdout is not None
            output = process.stdout.read(10000)
            process.terminate()
            output += process.stdout.read()
        self.assertEqual(process.returncode, -signal.SIGTERM)
        self.assertEqual(sum("record" in json.loads(line) for line in output.splitlines()), 1)

    def test_one_signal_ends_changes_whose_consumer_has_stopped(self) -> None:
        arguments = "changes north/stopped/ --token-file stopped.token"
        self.run_command(f"{arguments} --until-now")
        for index in range(3):
            self.run_command(f"put north/stopped/{index} --file -", stdin="x" * 200_000)
        command = ["twinstore", *arguments.split(), "--config", str(self.config_path)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=self.directory) as process:
            assert process.stdout is not None
            output = process.stdout.read(10000)
            process.terminate()
            try:
                self.assertEqual(process.wait(30), -signal.SIGTERM)
            finally:
                process.kill()
            output += process.stdout.read()
        self.assertTrue(output.endswith(b"}\n"))

    def test_backup_commands_leave_a_hung_directory(self) -> None:
        self.run_command("put north/hung/a text")
        self.run_command("backup create hung north/hung/")
        # Opening a FIFO blocks until it has a writer.
        for path in [*(self.directory / "hung").glob("base-*/*"), self.directory / "hung/catalog"]:
            path.unlink()
            os.mkfifo(path)
        for name in ("verify", "restore", "create"):
            self.assertIn("has not answered", self.run_command(f"backup {name} hung --store-timeout 1", exit_code=1))

    def test_lost_output_is_an_error(self) -> None:
        for size in (10, 100000):
            self.run_command("put north/output --file -", stdin="x" * size)
            for line, exit_code in (
                ("get north/output --raw >/dev/full", 1),
                ("get north/output >&-", 1),
                ("scan north/output >/dev/full", 1),
                ("volume list >/dev/full", 1),
                ("put north/output text >/dev/full", 3),
            ):
                output = self.run_program("sh", "-c", f"twinstore {line}", exit_code=exit_code)
                self.assertIn("cannot write standard output", output)

    def test_empty_paths_are_refused(self) -> None:
        for line, name in (
            ("twinstore changes --until-now --token-file", "--token-file"),
            ("twinstore changes --token-file= --until-now --config", "--token-file"),
            ("twinstore export north/absent/ --output", "--output"),
            ("twinstore put north/a --file", "--file"),
            ("twinstore get north/a --config", "--config"),
            ("twinstore import", "FILE"),
            ("twinstore backup create", "LOCATION"),
            ("twinstore backup verify", "LOCATION"),
            ("twinstore backup verify absent --key-file", "--key-file"),
            ("twinstore init absent.toml --output", "--output"),
            ("twinstore-lab down --dir", "--dir"),
        ):
            with self.subTest(line):
                self.assertIn(f"{name}: the path is empty", self.run_program(*line.split(), "", exit_code=105))

    def test_missing_option_values_are_refused(self) -> None:
        self.run_command("put north/cli/missing-value current")
        for line, message in (
            ("put north/cli/missing-value other --transaction-id= --if-version=0", "the value is empty"),
            ("put north/cli/missing-value other --transaction-id --if-version=0", "missing before --if-version=0"),
            ("backup restore absent --existing=replace --start= --dry-run", "--start: the value is empty"),
            ("backup restore absent --existing=replace --start --dry-run", "missing before --dry-run"),
            ("put north/cli/missing-value other --transaction-id -h", "missing before -h"),
            ("scan --start= north/", "--start: the value is empty"),
        ):
            with self.subTest(line):
                self.assertIn(message, self.run_command(line, exit_code=105))
        for line in (
            "twinstore put north/cli/missing-value other --transaction-id",
            "twinstore backup restore absent --existing=replace --into",
            "twinstore token create empty-expiry --role reader --expires",
        ):
            with self.subTest(line):
                self.assertIn("the value is empty", self.run_program(*line.split(), "", exit_code=105))
        self.assertEqual(self.run_command("get north/cli/missing-value --raw"), "current")
        self.run_command("put north/cli/missing-value --transaction-id=--json -- --transaction-id=")
        self.assertEqual(self.run_command("get north/cli/missing-value --raw"), "--transaction-id=")

    def test_changes_refuses_an_empty_token_file(self) -> None:
        (self.directory / "empty.token").touch()
        self.assertIn("is empty", self.run_command("changes --token-file empty.token --until-now", exit_code=1))

    def test_changes_saves_no_token_unless_its_output_is_synced(self) -> None:
        source = "#include <errno.h>\nint fdatasync(int descriptor) { errno = EIO; return -(descriptor == 1); }"
        self.run_program("cc", "-shared", "-fPIC", "-o", "fail_sync.so", "-xc", "-", stdin=source)
        line = "LD_PRELOAD=./fail_sync.so twinstore changes --token-file sync.token --until-now >changes.jsonl"
        self.assertIn("cannot sync the changes", self.run_program("sh", "-c", line, exit_code=1))
        self.assertFalse((self.directory / "sync.token").exists())

    def test_terminated_commit_names_its_transaction_id(self) -> None:
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        listener.settimeout(60)
        sites = {"north": [f"https://127.0.0.1:{listener.getsockname()[1]}"]}
        config_path = self.config_path.with_name("unresponsive.json")
        config_path.write_text(json.dumps(json.loads(self.config_path.read_text()) | {"sites": sites}))
        command = ["twinstore", "put", "north/a", "text", "--timeout", "60", "--config", str(config_path)]
        with subprocess.Popen(command, stderr=subprocess.PIPE, text=True) as process, listener.accept()[0]:
            process.terminate()
            self.assertRegex(process.communicate()[1], r"--transaction-id \w+")
        self.assertEqual(process.returncode, 3)

    def test_closed_pipe_exits_with_3_and_names_the_transaction_id(self) -> None:
        read_descriptor, write_descriptor = os.pipe()
        os.close(read_descriptor)
        self.addCleanup(os.close, write_descriptor)
        command = ["twinstore", "put", "north/pipe", "text", "--config", str(self.config_path)]
        process = subprocess.run(command, stdout=write_descriptor, stderr=subprocess.PIPE, text=True, check=False)
        self.assertEqual(process.returncode, 3)
        self.assertIn("--transaction-id", process.stderr)
        output = self.run_program("sh", "-c", "twinstore put north/pipe text >/dev/full", exit_code=3)
        self.assertIn("--transaction-id", output)

    def test_default_priority_is_within_the_limit_of_the_token(self) -> None:
        token = self.run_command("token create reports --role writer --highest-priority report").strip()
        config_path = self.config_path.with_name("reports.json")
        config_path.write_text(json.dumps(json.loads(self.config_path.read_text()) | {"token": token}))
        (self.directory / "report.csv").write_text("key,value\nnorth/report/a,x\n")
        self.assertIn("1 written", self.run_command(f"import report.csv --config {config_path}"))
        line = f"export north/report/ --config {config_path}"
        self.assertIn("north/report/a", self.run_command(line))
        self.assertIn("is limited to report", self.run_command(f"{line} --priority batch", exit_code=1))

    def test_import_detects_a_file_that_changes_between_its_passes(self) -> None:
        (self.directory / "changed.csv").write_text("key,value\nnorth/changed/a,12345\n")
        # The command prints its id prefix between the passes.
        source = """#include <string.h>
            #include <unistd.h>
            size_t fwrite(const void* data, size_t size, size_t count, void* file) {
              if (strncmp(data, "The transaction", 15) == 0) truncate("changed.csv", 28);
              return write(2, data, size * count) / size;
            }"""
        self.run_program("cc", "-shared", "-fPIC", "-o", "truncate.so", "-xc", "-", stdin=source)
        output = self.run_program("sh", "-c", "LD_PRELOAD=./truncate.so twinstore import changed.csv", exit_code=1)
        self.assertIn("changed.csv was modified", output)
        self.run_command("get north/changed/a", exit_code=2)

    def test_changes_refuses_a_token_file_that_is_in_use(self) -> None:
        line = "changes north/shared/ --token-file shared.token"
        command = ["twinstore", *line.split(), "--config", str(self.config_path)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, cwd=self.directory) as process:
            assert process.stdout is not None
            try:
                process.stdout.readline()
                self.assertIn("another process", self.run_command(f"{line} --until-now", exit_code=1))
            finally:
                process.kill()
        self.run_command(f"{line} --until-now")

    def test_a_healthy_status(self) -> None:
        # On a loaded machine a stalled disk rightly degrades the health for a moment.
        output = self.run_program("timeout", "60", "bash", "-c", "until twinstore status; do sleep 0.2; done")
        self.assertRegex(output, r"Health: +ok")
        self.assertTrue(self.wait_until_healthy()["volumes"])

    def test_documented_curl_examples(self) -> None:
        """Runs the sh blocks in one shell. A json block is a subset of what the block before it prints."""
        blocks = re.findall(r"```(sh|json)\n(.*?)```", (REPOSITORY / "docs/api.md").read_text(), re.DOTALL)
        script = "\n".join(repeat_until_healthy(text) if language == "sh" else "echo" for language, text in blocks)
        replies = [json.loads(line) for line in self.run_program("bash", "-euc", script).splitlines()]
        expected_replies = [json.loads(text) for language, text in blocks if language == "json"]
        self.assertGreater(len(expected_replies), 4)
        for reply, expected in zip(replies, expected_replies, strict=True):
            self.assertEqual(mask_versions({name: reply.get(name) for name in expected}), mask_versions(expected))


class FullSiteTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --disk-mode modelled"

    def test_import_and_restore_stop_and_resume(self) -> None:
        nodes = ("north-01", "north-02", "south-01", "south-02")
        self.write_records("imported", value_bytes=10_000)
        self.run_command("backup create backup")
        self.run_command("delete north/imported/000")
        self.set_disk_capacity(1, *nodes)
        # Until a disk of its volume is full, the put fails on its condition.
        probe = "twinstore put north/imported/000 probe --if-version 1 2>&1; :"
        self.wait_for_status(lambda _: "is full" in self.run_program("bash", "-c", probe))
        for line in ("import input.csv", "backup restore backup"):
            message = self.run_program("timeout", "120", "twinstore", *line.split(), exit_code=3)
            self.assertRegex(message, r"disk \S+ of volume \d+ is full.*\n.*Run it again")

        self.set_disk_capacity(1024, *nodes)
        self.wait_for_status(
            lambda status: (
                [row["code"] for row in status["findings"] if row["health"] != "HEALTH_OK"] == ["RESTORE_UNFINISHED"]
            )
        )
        self.assertIn("unfinished restore", self.run_command("import input.csv", exit_code=3))
        self.run_command("backup restore backup")
        self.wait_until_healthy()
        self.run_command("delete north/imported/000")
        self.assertIn("1 written, 599 unchanged", self.run_command("import input.csv"))


def mask_versions(document: object) -> str:
    return re.sub(r'"version": "[1-9]\d*"', '"version": "N"', json.dumps(document, sort_keys=True))


def repeat_until_healthy(block: str) -> str:
    """Repeats a block that calls GetStatus for up to 60 s, since a stalled disk degrades the health briefly."""
    if "GetStatus" not in block:
        return block
    return (
        f"for _ in $(seq 300); do reply=$({block}); [[ $reply == *'\"HEALTH_OK\"'* ]] && break; sleep 0.2; done\n"
        'printf %s "$reply"\n'
    )


if __name__ == "__main__":
    unittest.main()
