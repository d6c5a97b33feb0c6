"""What each token role may do, and what the audit records say, on a lab cluster."""

import http.client
import json
import re
import ssl
import subprocess
import unittest
from contextlib import closing
from http import HTTPStatus

from lab_test_case import REPOSITORY
from maintenance_test_case import MaintenanceTestCase
from twinstore import Client, ClientConfig, Put

SECRET = "c1042"
KEY = f"north/{{{SECRET}}}/license"
ROLES = ("monitor", "backup", "reader", "writer", "admin")
WRITE = "Commit with mutations"
OTHER_METHODS = "Every other method"


def list_method_paths() -> dict[str, str]:
    """Returns the path of every method of the public API, by name."""
    text = "".join(path.read_text() for path in (REPOSITORY / "proto/twinstore/v1").glob("*.proto"))
    return {
        method: f"/twinstore.v1.{service}/{method}"
        for service, body in re.findall(r"^service (\w+) \{(.*?)^\}", text, re.MULTILINE | re.DOTALL)
        for method in re.findall(r"rpc (\w+)", body)
    }


def read_documented_access() -> dict[str, list[bool]]:
    """Returns the manual's columns for each operation: one for each of ROLES, and one for a token with prefixes."""
    section = (REPOSITORY / "docs/deployment.md").read_text().split("### Roles")[1].split("\n#")[0]
    header, _, *rows = ([cell.strip() for cell in line.split("|")[1:-1]] for line in re.findall(r"\n(\|.*)", section))
    assert header[1:-1] == [f"`{role}`" for role in ROLES], header
    return {name: [cell == "yes" for cell in row[1:]] for row in rows for name in row[0].replace("`", "").split(", ")}


class RoleTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 2"

    def setUp(self) -> None:
        self.config = json.loads(self.config_path.read_text())
        self.admin = self.enterContext(Client(ClientConfig.read_file(self.config_path), timeout=30))
        self.admin.commit([Put(KEY, "valid")])

    def create_token(self, name: str, options: str) -> str:
        """Writes NAME.json, and returns the secret once every node knows it."""
        token = self.run_command(f"token create {name} {options}").strip()
        (self.directory / f"{name}.json").write_text(json.dumps(self.config | {"token": token}))
        revision = int(self.wait_for_status(bool)["mapRevision"])
        self.wait_for_status(
            lambda status: all(int(node.get("mapRevision", 0)) >= revision for node in status["nodes"])
        )
        return token

    def send_request(self, token: str, path: str, request: object = None) -> tuple[int, str]:
        context = ssl.create_default_context(cafile=self.config["ca_file"])
        address = self.config["sites"]["north"][0].removeprefix("https://")
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        with closing(http.client.HTTPSConnection(address, context=context, timeout=30)) as connection:
            if request is None:
                connection.request("GET", path, headers=headers)
            else:
                connection.request("POST", path, json.dumps(request), headers)
            response = connection.getresponse()
            return response.status, response.read().decode()

    def test_every_method_follows_the_documented_table(self) -> None:
        paths = list_method_paths()
        # An empty request changes nothing. The others stay within the prefix.
        calls: dict[str, tuple[str, object]] = {name: (path, {}) for name, path in paths.items()}
        calls["Scan"] = (paths["Scan"], {"prefix": "north/own/"})
        calls["ReadChanges"] = (paths["ReadChanges"], {"prefix": "north/own/"})
        mutation = {"key": "north/own/a", "put": {"text": "a"}}
        calls[WRITE] = (paths["Commit"], {"transactionId": "write", "mutations": [mutation]})
        undo_fields = {"transactionId": "undo", "outcomeKey": mutation["key"], "undoVersion": str(2**62)}
        calls["Commit with undoVersion"] = (paths["Commit"], {"mutations": [mutation]} | undo_fields)
        for name in ("GetConfiguration", "PollBaseTask", "PollRestoreTask"):
            calls[name] = (f"/twinstore.wire.BackupService/{name}", {})
        calls["/metrics"] = ("/metrics", None)
        access = read_documented_access()
        self.assertLessEqual(access.keys() - {OTHER_METHODS}, calls.keys())

        tokens = [self.create_token(f"all-{role}", f"--role {role}") for role in ROLES]
        tokens.append(self.create_token("all-prefix", "--role writer --prefix north/own/"))
        for name, (path, request) in calls.items():
            statuses = [self.send_request(token, path, request)[0] for token in tokens]
            self.assertNotIn(HTTPStatus.UNAUTHORIZED, statuses, name)
            self.assertEqual(self.send_request("", path, request)[0], HTTPStatus.UNAUTHORIZED, name)
            is_allowed = [status != HTTPStatus.FORBIDDEN for status in statuses]
            self.assertEqual(is_allowed, access.get(name, access[OTHER_METHODS]), name)
        for role in ("monitor", "backup"):
            refusal = self.run_command(f"token create limited --role {role} --prefix north/", exit_code=1)
            self.assertIn("cannot have prefixes", refusal)

    def test_lookup_by_key_finds_only_transactions_that_the_token_may_read(self) -> None:
        request = {"transactionId": "suspension", "mutations": [{"key": KEY, "put": {"text": "suspended"}}]}
        paths = list_method_paths()
        self.assertEqual(self.send_request(self.config["token"], paths["Commit"], request)[0], HTTPStatus.OK)
        for index, (options, key, expected) in enumerate(
            (
                ("--role reader --prefix north/kiosk/", "north/kiosk/a", "OUTCOME_NOT_FOUND"),
                ("--role writer --prefix north/kiosk/", "north/kiosk/a", "OUTCOME_NOT_FOUND"),
                ("--role writer --read-prefix north/kiosk/", "north/kiosk/a", "OUTCOME_NOT_FOUND"),
                (f"--role reader --prefix {KEY}", KEY, "OUTCOME_COMMITTED"),
                ("--role reader --prefix north/", "north/kiosk/a", "OUTCOME_COMMITTED"),
            )
        ):
            token = self.create_token(f"lookup-{index}", options)
            _, reply = self.send_request(token, paths["GetTransaction"], {"transactionId": "suspension", "key": key})
            self.assertEqual(json.loads(reply)["outcome"], expected, options)

    def test_monitor_sees_no_key_and_the_audit_says_what_was_asked(self) -> None:
        prefix = KEY.removesuffix("license")
        self.run_command(f"token create clerk --role reader --prefix {prefix} --expires 2099-06-30")
        self.run_command(f"export {prefix}")
        self.run_command(f"backup create single {prefix}")
        for mode in ("refuse", "keep", "replace"):
            self.run_command(f"delete {KEY}")
            self.run_command(f"backup restore single --existing {mode}")
        self.run_command("site undrain north")
        audit = self.run_command("events --audit")
        self.assertIn(f'token clerk: highest priority counter, prefix "{prefix}", expires 2099-06-30', audit)
        modes = [re.findall(r"failing if|keeping|replacing", line) for line in re.findall("RESTORE_STARTED.*", audit)]
        self.assertEqual(modes, [["failing if"], ["keeping"], ["replacing"]])

        token = self.create_token("dashboard", "--role monitor")
        replies = [self.send_request(token, path, {})[1] for path in list_method_paths().values()]
        replies.append(self.send_request(token, "/metrics")[1])
        self.assertEqual([reply for reply in replies if SECRET in reply], [])
        events = self.run_command("events --config dashboard.json")
        self.assertIn("RESTORE_STARTED", events)
        self.assertIn("Return site north to service", events)
        self.wait_until_healthy()
        for command in ("disk list", "volume list", "settings show"):
            self.run_command(f"{command} --config dashboard.json")

    def test_backup_token_makes_both_kinds_of_backup(self) -> None:
        self.create_token("archiver", "--role backup")
        self.run_command("backup create snapshot --config archiver.json")
        self.assertRegex(self.run_command("events --audit"), "TRANSFER_BACKUP.*archiver|archiver.*TRANSFER_BACKUP")
        self.run_command("backup create-key backup.key")
        command = "twinstore backup follow repository --key-file backup.key --config archiver.json"
        follower = self.enterContext(subprocess.Popen(command.split(), cwd=self.directory))
        self.addCleanup(follower.kill)
        self.wait_for_status(lambda status: any(int(row["restorableVersion"]) for row in status.get("backups", [])))
        self.admin.commit([Put(KEY, "changed")])
        restore_command = "backup restore snapshot --existing replace --config archiver.json"
        self.assertIn("role, which token", self.run_command(restore_command, exit_code=1))
        self.assertEqual(self.admin.get([KEY])[0].value, "changed")


if __name__ == "__main__":
    unittest.main()
