"""Checks /metrics, the alert rules and `twinstore alert` against a lab cluster."""

import json
import queue
import re
import signal
import ssl
import subprocess
import threading
import time
import unittest
import urllib.error
import urllib.request
from http.server import BaseHTTPRequestHandler, HTTPServer
from pathlib import Path
from typing import Any

from lab_test_case import REPOSITORY, LabTestCase
from maintenance_test_case import MaintenanceTestCase
from prometheus_server import RULES, PrometheusServer

TIMEOUT_SECONDS = 120


class Webhook(HTTPServer):
    """Answers the first post with status 503, and queues the bodies of later ones. Replies have no length."""

    def __init__(self, context: ssl.SSLContext) -> None:
        super().__init__(("127.0.0.1", 0), WebhookHandler)
        self.socket = context.wrap_socket(self.socket, server_side=True)
        self.bodies: queue.Queue[dict[str, Any]] = queue.Queue()
        self.paths: list[str] = []

    def wait_for_post(self, health: str, code: str | None) -> dict[str, Any]:
        """Skips other posts. A `code` of None matches any findings."""
        while True:
            body = self.bodies.get(timeout=TIMEOUT_SECONDS)
            if body["health"] == health and code in [None, *(finding["code"] for finding in body["findings"])]:
                return body


class WebhookHandler(BaseHTTPRequestHandler):
    server: Webhook

    def do_POST(self) -> None:
        body = json.loads(self.rfile.read(int(self.headers["Content-Length"])))
        self.server.paths.append(self.path)
        is_accepted = len(self.server.paths) > 1
        self.send_response(200 if is_accepted else 503)
        self.end_headers()
        if is_accepted:
            self.server.bodies.put(body)


class MetricsTest(LabTestCase):
    def fetch_metrics(self, token: str | None = None) -> str:
        config = json.loads(self.config_path.read_text())
        request = urllib.request.Request(
            config["sites"]["south"][0] + "/metrics", headers={"Authorization": f"Bearer {token or config['token']}"}
        )
        context = ssl.create_default_context(cafile=self.lab_directory / config["ca_file"])
        with urllib.request.urlopen(request, context=context, timeout=TIMEOUT_SECONDS) as response:
            return str(response.read().decode())

    def wait_for_metric(self, line: str) -> str:
        deadline = time.monotonic() + TIMEOUT_SECONDS
        while line not in (metrics := self.fetch_metrics()).splitlines():
            self.assertLess(time.monotonic(), deadline, f"{line} is missing from:\n{metrics}")
            time.sleep(0.2)
        return metrics

    def test_metrics_are_valid_and_cover_rules_and_manual(self) -> None:
        with self.assertRaisesRegex(urllib.error.HTTPError, "401"):
            self.fetch_metrics("wrong")
        self.run_lab("fault", "fail", "disk:north-01-d01")
        metrics = self.wait_for_metric('twinstore_finding{code="DISKS_FAILED"} 1')
        self.run_program("promtool", "check", "metrics", stdin=metrics)
        self.wait_for_metric("twinstore_map_confirmed 1")
        for controller in ("north-c1", "north-c2", "south-c1", "south-c2", "witness"):
            self.run_lab("fault", "kill", f"controller:{controller}")
        self.assertNotIn("twinstore_volumes{", self.wait_for_metric("twinstore_health 0"))
        self.wait_for_metric("twinstore_map_confirmed 0")
        # The nodes know without a controller that the lost site's volumes are not served.
        self.run_lab("fault", "kill", "site:north")
        outage_metrics = self.wait_for_metric('twinstore_partial_view_finding{code="COUNTERS_NOT_SERVED"} 3')
        self.assertNotIn("twinstore_volumes", outage_metrics)

        metrics += outage_metrics
        exported = set(re.findall(r"^twinstore_\w+", metrics, re.MULTILINE))
        self.assertLessEqual(set(re.findall(r"twinstore_\w+", RULES)), exported)
        manual = (REPOSITORY / "docs/monitoring.md").read_text()
        for name in re.findall(r"^# TYPE twinstore_(\w+)", metrics, re.MULTILINE):
            self.assertIn(f"`{name}`", manual)


class PrometheusTest(LabTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --copies-per-site 1 --disk-mode modelled"

    def test_shipped_rule_fires_and_resolves(self) -> None:
        prometheus = PrometheusServer(self)
        self.run_lab("fault", "fail", "site:north")
        self.run_lab("fault", "fail", "group:south-g1")
        prometheus.wait_for_alert("TwinstoreCritical", code="VOLUMES_REFUSE_WRITES", severity="critical")
        self.run_lab("fault", "heal", "all")
        prometheus.wait_for_alert("TwinstoreCritical", is_firing=False)


class CertificateAlertTest(MaintenanceTestCase):
    lab_options = PrometheusTest.lab_options

    def test_certificate_alert_follows_the_loaded_certificate(self) -> None:
        prometheus = PrometheusServer(self)
        for day_count in (29, 31):
            self.run_command(f"certificate renew north-01 --directory lab --days {day_count}")
            self.signal_process("north-01", signal.SIGHUP)
            prometheus.wait_for_alert("TwinstoreCertificateExpiring", is_firing=day_count < 30)


class WebhookTest(LabTestCase):
    def test_invalid_url_is_refused(self) -> None:
        for url in ("http://127.0.0.1/", "https://", "https://user@127.0.0.1/", "https://127.0.0.1/a b"):
            self.assertIn("--webhook must be", self.run_program("twinstore", "alert", "--webhook", url, exit_code=1))

    def start_alert(self, config_path: Path, log_path: Path) -> Webhook:
        node_directory = self.lab_directory / "north-01"
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(node_directory / "certificate.pem", node_directory / "key.pem")
        webhook = self.enterContext(Webhook(context))
        threading.Thread(target=webhook.serve_forever, daemon=True).start()
        self.addCleanup(webhook.shutdown)
        url = f"https://127.0.0.1:{webhook.server_port}/hook?key=secret"
        command = ["twinstore", "alert", "--config", str(config_path), "--webhook", url, "--hold", "1"]
        command += ["--webhook-ca-file", str(node_directory / "ca.pem"), "--interval", "0.2"]
        log = self.enterContext(log_path.open("w"))
        process = self.enterContext(subprocess.Popen(command, stdout=log, stderr=log))
        self.addCleanup(process.terminate)
        return webhook

    def test_reconnect_uses_discovered_nodes(self) -> None:
        config = json.loads(self.config_path.read_text())
        config_path = self.lab_directory / "outdated-client.json"
        first_url, second_url = config["sites"]["north"][:2]
        config_path.write_text(json.dumps(config | {"sites": {"north": [first_url], "south": [second_url]}}))
        log_path = self.directory / "discovery.log"
        webhook = self.start_alert(config_path, log_path)
        webhook.wait_for_post("ok", None)
        log_offset = len(log_path.read_text())
        self.addCleanup(self.run_lab, "fault", "start", "site:north")
        self.run_lab("fault", "kill", "site:north")
        webhook.wait_for_post("degraded", "SITE_DOWN")
        # The command replaces its client every 5 s, and a call to the listed nodes would fail after another 5 s.
        time.sleep(20)
        self.assertNotIn("CLUSTER_UNREACHABLE", log_path.read_text()[log_offset:])

    def test_changes_are_posted_and_retried(self) -> None:
        log_path = self.directory / "alert.log"
        webhook = self.start_alert(self.config_path, log_path)
        self.addCleanup(self.run_lab, "fault", "start", "all")
        webhook.wait_for_post("ok", None)
        self.run_lab("fault", "kill", "site:north")
        self.assertIn("north", webhook.wait_for_post("degraded", "SITE_DOWN")["text"])
        self.run_lab("fault", "start", "site:north")
        webhook.wait_for_post("ok", None)
        self.run_lab("fault", "kill", "all")
        self.assertTrue(webhook.wait_for_post("unknown", "CLUSTER_UNREACHABLE")["clusterId"])
        self.assertEqual(set(webhook.paths), {"/hook?key=secret"})
        self.assertIn("HTTP status 503", log_path.read_text())
        self.assertNotIn("secret", log_path.read_text())


class RunbookTest(unittest.TestCase):
    def test_every_code_and_alert_has_runbook(self) -> None:
        source = (REPOSITORY / "src/cluster/health_findings.cc").read_text()
        names = re.findall(r'finding\(\s*status,\s*"(\w+)"', source)
        self.assertIn("VOLUMES_ON_LAST_COPY", names)
        names += [rule.split()[0] for rule in RULES.split("- alert: ")[1:] if "code:finding:max" not in rule]
        headings = re.findall(r"^#+ .*", (REPOSITORY / "docs/runbooks.md").read_text(), re.MULTILINE)
        self.assertEqual(set(names) - set(re.findall(r"\w+", " ".join(headings))), set())


if __name__ == "__main__":
    unittest.main()
