"""Debian's Prometheus, set up for a lab cluster as docs/monitoring.md describes."""

import json
import re
import shutil
import subprocess
import time
import urllib.error
import urllib.request
from typing import Any

from lab_test_case import REPOSITORY, LabTestCase
from maintenance_test_case import WAIT_TIMEOUT_SECONDS, find_free_addresses

RULES = (REPOSITORY / "deploy/prometheus/alerts.yml").read_text()


class PrometheusServer:
    """Runs until `test` ends. It uses the example configuration, with the lab's nodes and intervals of 3 s."""

    def __init__(self, test: LabTestCase, rules: str = RULES) -> None:
        self.test = test
        self.address = find_free_addresses()[0]
        self.directory = test.directory / f"prometheus-{self.address}"
        self.directory.mkdir()
        sites = json.loads(test.config_path.read_text())["sites"]
        targets = [url.removeprefix("https://") for urls in sites.values() for url in urls]
        # The interval is also the scrape timeout, and a node without a controller answers after 2 s.
        config = (REPOSITORY / "deploy/prometheus/prometheus.yml").read_text().replace("15s", "3s")
        (self.directory / "prometheus.yml").write_text(re.sub(r"targets: .*", f"targets: {targets}", config))
        (self.directory / "alerts.yml").write_text(rules)
        shutil.copy(test.lab_directory / "ca/ca.pem", self.directory)
        self.create_token("monitoring")
        command = ["prometheus", "--config.file=prometheus.yml", "--storage.tsdb.path=data", "--log.level=error"]
        process = subprocess.Popen([*command, f"--web.listen-address={self.address}"], cwd=self.directory)
        test.enterContext(process)
        test.addCleanup(process.kill)

    def create_token(self, name: str) -> None:
        (self.directory / "twinstore-token").write_text(self.test.run_command(f"token create {name} --role monitor"))

    def fetch_data(self, path: str) -> dict[str, Any]:
        with urllib.request.urlopen(f"http://{self.address}/api/v1/{path}", timeout=WAIT_TIMEOUT_SECONDS) as response:
            return dict(json.load(response)["data"])

    def wait_for_alert(self, name: str, is_firing: bool = True, **labels: str) -> None:
        """Waits until an alert with that name and those labels fires, or with `is_firing` false, until none does."""
        expected_labels = {"alertname": name, **labels}.items()
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while True:
            try:
                alerts = self.fetch_data("alerts")["alerts"]
            except urllib.error.URLError as error:
                # The server is starting.
                alerts = error
            else:
                if is_firing == any(
                    alert["state"] == "firing" and expected_labels <= alert["labels"].items() for alert in alerts
                ):
                    return
            self.test.assertLess(time.monotonic(), deadline, f"{name} {labels} is_firing={is_firing}: {alerts}")
            time.sleep(0.2)
