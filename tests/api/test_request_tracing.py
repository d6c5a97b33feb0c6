"""Who changed and read a record, and where load and latency come from, on a lab cluster."""

import http.client
import json
import re
import ssl
import unittest
from contextlib import closing

from backup_test_case import BackupTestCase, wait_until

ACTOR = 'Zoë <b>"Park"</b> 100%'


class RequestTracingTest(BackupTestCase):
    def setUp(self) -> None:
        self.config = json.loads(self.config_path.read_text())

    def send_request(self, token: str, path: str, request: object = None, **headers: str) -> http.client.HTTPResponse:
        """Calls south-01. The reply's `text` is its body."""
        context = ssl.create_default_context(cafile=self.config["ca_file"])
        address = self.config["sites"]["south"][0].removeprefix("https://")
        headers = {name.replace("_", "-"): value for name, value in headers.items()}
        headers |= {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        with closing(http.client.HTTPSConnection(address, context=context, timeout=30)) as connection:
            if request is None:
                connection.request("GET", path, headers=headers)
            else:
                connection.request("POST", f"/twinstore.v1.{path}", json.dumps(request), headers)
            response = connection.getresponse()
            response.text = response.read().decode()
            return response

    def create_token(self, name: str, options: str) -> str:
        token = self.run_command(f"token create {name} {options}").strip()
        (self.directory / f"{name}.json").write_text(json.dumps(self.config | {"token": token}))
        wait_until(lambda: self.send_request(token, "RecordService/GetRoutes", {}).status == 200, "the token is known")
        return token

    def read_node_log(self) -> str:
        return (self.lab_directory / "south-01/log").read_text()

    def restore_health(self) -> None:
        self.run_lab("up", *self.lab_options.split())

    def test_authors_survive_a_failover_an_undo_and_a_restore(self) -> None:
        key = "north/authors/{c1042}/license"
        self.create_token("office17", "--role writer")
        self.create_token("repairer", "--role admin")
        self.run_command("settings set audit.read_log_policy=required")
        self.start_follower("authors north/authors/ --name authors")
        self.wait_for_backup("authors")
        self.run_command("changes north/authors/ --token-file feed --until-now")

        self.run_program("twinstore", "put", key, "issued", "--config", "office17.json", "--actor", ACTOR, "--json")
        self.run_command(f"get {key} --actor police --home-site south")
        self.run_command(f"aggregate {key} --actor analyst")
        self.run_command("backup create snapshot north/authors/")
        self.run_lab("fault", "kill", "site:north")
        self.run_command(f"put {key} revoked --transaction-id job-1 --config office17.json --timeout 60")
        partial = self.run_command(f"audit {key} --timeout 1", exit_code=2)
        self.assertRegex(partial, "(?s)job-1.*node north-01: its read log was not searched")
        self.restore_health()
        self.run_backup("undo authors job- --config repairer.json --actor undo-run")
        self.run_command(f"delete {key} --actor cleaner")
        self.run_command("backup restore snapshot --config repairer.json --actor restore-run")
        expected = [
            ("office17", ACTOR),
            ("office17", ""),
            ("repairer", "undo-run"),
            ("admin", "cleaner"),
            ("repairer", "restore-run"),
        ]

        def list_authors(output: str) -> list[tuple[str, str]]:
            rows = [row for row in map(json.loads, output.splitlines()) if row.get("transactionId")]
            return [(row["tokenName"], row["actor"]) for row in rows]

        feed = self.run_command("changes north/authors/ --token-file feed --until-now")
        self.assertEqual(list_authors(feed), expected)
        self.wait_for_backup("authors", self.client.get([key])[0].version)
        self.assertEqual(list_authors(self.run_backup(f"history authors {key} --json")), expected)
        self.assertIn('"issued"\toffice17\t"Zoë <b>\\"Park\\"</b> 100%"\n', self.run_backup(f"history authors {key}"))

        accesses = [json.loads(line) for line in self.run_command(f"audit {key} --json").splitlines()]
        # Each node that answered a hedged request has a line.
        changes = {row["version"]: (row["tokenName"], row["actor"]) for row in accesses if row["kind"] == "KIND_CHANGE"}
        self.assertEqual(list(changes.values()), expected)
        self.assertEqual({row["kind"] for row in accesses if row["actor"] == "analyst"}, {"KIND_RANGE_READ"})
        police = [row for row in accesses if row["actor"] == "police"]
        self.assertEqual(
            {(row["kind"], row["method"], row["address"]) for row in police}, {("KIND_READ", "Get", "127.0.0.1")}
        )
        later = self.run_command(f"audit {key} --after {int(police[-1]['timeMicros']) + 1}")
        self.assertEqual((later.count("police"), "restore-run" in later), (0, True))
        self.assertIn("needs the admin role", self.run_command(f"audit {key} --config office17.json", exit_code=1))

    def test_denials_are_logged_with_their_address_at_a_bounded_rate(self) -> None:
        token = self.create_token("office9", "--role reader --prefix north/office9/")
        request = {"keys": ["north/{c77}/name"]}
        denial = self.send_request(token, "RecordService/Get", request)
        request_id = denial.headers["Twinstore-Request-Id"]
        self.assertIn(
            f"denied request {request_id}: Get from 127.0.0.1: permission_denied for token office9",
            self.read_node_log(),
        )
        for _ in range(60):
            self.assertEqual(self.send_request("guess", "RecordService/Get", request).status, 401)
        log = self.read_node_log()
        self.assertIn("Get from 127.0.0.1: unauthenticated: the token in the Authorization header is unknown", log)
        self.assertLess(log.count("denied request"), 30)
        self.assertNotRegex(log, "c77|guess")
        metrics = self.send_request(self.config["token"], "/metrics").text
        self.assertGreaterEqual(int(re.search(r"\ntwinstore_requests_denied_total (\d+)", metrics)[1]), 61)
        refusal = self.send_request(token, "RecordService/GetRoutes", {}, Twinstore_Actor="a%0Ab")
        self.assertRegex(refusal.text, "invalid_argument.*Twinstore-Actor")

    def test_load_names_its_office_and_key_and_a_slow_request_its_stage(self) -> None:
        key = "north/{c2001}/plate"
        monitor_token = self.create_token("wallboard", "--role monitor")
        admin_token = self.config["token"]
        request = {"conditions": [{"key": key, "version": "1"}]}
        office = 'office "17"'

        def has_load() -> bool:
            for _ in range(20):
                self.send_request(admin_token, "RecordService/Commit", request, Twinstore_Office=office)
            load = json.loads(self.run_command("load --json"))
            return (
                load["conflictsPerSecond"] > 0.9 * load["commitsPerSecond"] and load["offices"][0]["office"] == office
            )

        wait_until(has_load, "the load has only these commits")
        self.assertRegex(self.run_command("status"), f'Load: .*failed condition.*17.*most contended "{re.escape(key)}"')
        metrics = self.send_request(monitor_token, "/metrics").text
        self.assertRegex(metrics, r'twinstore_office_conflicts_per_second\{office="office \\"17\\""\} [0-9.]*[1-9]')
        self.assertIn('twinstore_most_contended_key_conflicts_per_second{keyspace="north"}', metrics)

        # North owns the key, and its nodes take this long for the Lock, and for the record.
        self.run_lab("fault", "delay", "site:north", "--latency-ms", "120")
        self.addCleanup(self.restore_health)
        slow = self.send_request(
            admin_token, "RecordService/Commit", request, Connect_Timeout_Ms="30000", Twinstore_Office="slow"
        )
        self.assertEqual(slow.status, 200, slow.text)
        stages = {name: float(ms) for name, ms in re.findall(r"(\w+);dur=([0-9.]+)", slow.headers["Server-Timing"])}
        self.assertEqual(list(stages), ["receive", "queue", "lock", "commit", "reply"])
        self.assertGreaterEqual(stages["lock"] + stages["commit"], 120)
        request_id = slow.headers["Twinstore-Request-Id"]
        self.assertRegex(
            self.read_node_log(), rf"slow request {request_id}: Commit from 127.0.0.1.*last vote from volume"
        )
        self.assertRegex(self.run_command("load"), rf"{request_id} .* lock \d+ \(volume \d+\).*c2001")
        hidden = self.run_command("load --config wallboard.json")
        self.assertIn("(a key of north)", hidden)
        self.assertIn(request_id, hidden)
        statistics = self.send_request(monitor_token, "MonitorService/GetStatistics", {}).text
        self.assertNotIn("c2001", hidden + statistics + metrics + self.read_node_log())


if __name__ == "__main__":
    unittest.main()
