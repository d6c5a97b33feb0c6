"""`/readyz`, and Debian's HAProxy with the example configuration in front of a lab cluster."""

import http.client
import json
import re
import shutil
import ssl
import subprocess
import time
import unittest
from collections.abc import Callable
from contextlib import closing
from http import HTTPStatus

from lab_test_case import REPOSITORY
from maintenance_test_case import WAIT_TIMEOUT_SECONDS, MaintenanceTestCase, find_free_addresses

# Round robin sends this many consecutive requests to every node that HAProxy uses, several times.
REQUEST_COUNT = 24


class LoadBalancerTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 2"

    def setUp(self) -> None:
        self.config = json.loads(self.config_path.read_text())
        self.addresses = {
            site: [url.removeprefix("https://") for url in urls] for site, urls in self.config["sites"].items()
        }
        self.all_addresses = self.addresses["north"] + self.addresses["south"]
        self.balancer_address = find_free_addresses()[0]
        self.log_path = self.directory / "haproxy.log"
        self.commit_count = 0

    def start_haproxy(self) -> None:
        for name in ("ca.pem", "crl.pem"):
            shutil.copy(self.lab_directory / "ca" / name, self.directory)
        # A node's certificate is valid for the lab's host, which the load balancer shares.
        pem_texts = [(self.lab_directory / "north-01" / name).read_text() for name in ("certificate.pem", "key.pem")]
        (self.directory / "load-balancer.pem").write_text("".join(pem_texts))
        servers = "".join(f"    server node{index} {address}\n" for index, address in enumerate(self.all_addresses))
        config = (REPOSITORY / "deploy/haproxy/haproxy.cfg").read_text()
        config = re.sub(r"(    server .*\n)+", servers, config).replace("bind :7443", f"bind {self.balancer_address}")
        (self.directory / "haproxy.cfg").write_text(config)
        log = self.enterContext(self.log_path.open("w"))
        command = ["/usr/sbin/haproxy", "-f", str(self.directory / "haproxy.cfg")]
        process = self.enterContext(subprocess.Popen(command, stderr=log))
        self.addCleanup(process.kill)

    def send_request(self, address: str, method: str, path: str, body: object = None) -> int:
        """Returns the HTTP status, or 0 if nothing answers. Only a request with a body has a token."""
        context = ssl.create_default_context(cafile=self.config["ca_file"])
        headers = {"Authorization": f"Bearer {self.config['token']}", "Content-Type": "application/json"}
        try:
            with closing(http.client.HTTPSConnection(address, context=context, timeout=30)) as connection:
                if body is None:
                    connection.request(method, path)
                else:
                    connection.request(method, path, json.dumps(body), headers)
                return connection.getresponse().status
        except OSError:
            return 0

    def list_statuses(self, addresses: list[str], path: str, method: str = "GET") -> set[int]:
        return {self.send_request(address, method, path) for address in addresses}

    def do_all_commits_succeed(self) -> bool:
        def send_commit() -> int:
            self.commit_count += 1
            mutations = [{"key": f"{name}/a", "put": {"text": "a"}} for name in ("north", "south", "state")]
            request = {"transactionId": f"commit-{self.commit_count}", "mutations": mutations}
            return self.send_request(self.balancer_address, "POST", "/twinstore.v1.RecordService/Commit", request)

        return all(send_commit() == HTTPStatus.OK for _ in range(REQUEST_COUNT))

    def wait_until(self, description: str, condition: Callable[[], bool]) -> None:
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while not condition():
            self.assertLess(time.monotonic(), deadline, description)
            time.sleep(0.2)

    def wait_for_readiness(self, addresses: list[str], status: HTTPStatus) -> None:
        self.wait_until(f"{addresses}: {status}", lambda: self.list_statuses(addresses, "/readyz") == {status})

    def test_requests_avoid_an_isolated_site(self) -> None:
        self.start_haproxy()
        self.wait_until("commits in a healthy cluster", self.do_all_commits_succeed)
        self.wait_for_readiness(self.all_addresses, HTTPStatus.OK)
        self.assertEqual(self.list_statuses(self.all_addresses, "/healthz", "HEAD"), {HTTPStatus.OK})

        self.inject_faults("cut", "link")
        winner = self.wait_for_status(lambda status: status.get("winnerSite"))["winnerSite"]
        isolated_addresses = self.addresses["south" if winner == "north" else "north"]
        self.wait_for_readiness(isolated_addresses, HTTPStatus.SERVICE_UNAVAILABLE)
        self.wait_for_readiness(self.addresses[winner], HTTPStatus.OK)
        self.assertEqual(self.list_statuses(isolated_addresses, "/healthz"), {HTTPStatus.OK})
        self.wait_until("commits during the link cut", self.do_all_commits_succeed)

        self.inject_faults("heal", "link")
        self.wait_until_healthy()
        self.wait_for_readiness(self.all_addresses, HTTPStatus.OK)

        # With no node ready, the status must still be reachable.
        self.inject_faults("kill", "site:north", "controller:witness")
        self.wait_for_readiness(self.addresses["south"], HTTPStatus.SERVICE_UNAVAILABLE)
        self.wait_until("HAProxy's checks", lambda: "no server available" in self.log_path.read_text().splitlines()[-1])
        status_path = "/twinstore.v1.AdminService/GetStatus"
        self.wait_until(
            "the status", lambda: self.send_request(self.balancer_address, "POST", status_path, {}) == HTTPStatus.OK
        )


if __name__ == "__main__":
    unittest.main()
