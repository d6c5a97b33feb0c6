"""twinstore certificate revoke, following docs/deployment.md."""

import dataclasses
import json
import signal
import ssl
import tomllib
import unittest

from client_driver import ClientDriver
from lab_test_case import REPOSITORY
from maintenance_test_case import MaintenanceTestCase
from twinstore import Client, ClientConfig, TwinstoreError


class RevocationTest(MaintenanceTestCase):
    lab_options = "--nodes-per-site 3 --disk-groups 3 --volumes 4 --disk-mode modelled"

    def check_clients_refuse_node(self, url: str) -> None:
        config = dataclasses.replace(ClientConfig.read_file(self.config_path), sites={"north": [url]})
        (self.directory / "single.json").write_text(json.dumps(dataclasses.asdict(config)))
        self.assertIn("revoked", self.run_command("get north/key --config single.json --timeout 5", exit_code=1))
        with Client(config, timeout=5) as client, self.assertRaisesRegex(TwinstoreError, "revoked"):
            client.get(["north/key"])
        script = (
            f"const module = await import('{REPOSITORY}/clients/typescript/dist/src/index.js');"
            "await new module.Client(module.readClientConfig('single.json')).get(['north/key']);"
        )
        self.assertIn("revoked", self.run_program("node", "--input-type=module", "--eval", script, exit_code=1))
        with ClientDriver("java", "lab") as driver:
            driver.send_command({"op": "open", "config": str(self.directory / "single.json"), "timeout_ms": 10_000})
            self.assertIn("revoked", driver.send_command({"op": "get", "keys": ["north/key"]})["message"])

    def test_revoked_node_is_evicted_until_it_has_the_new_key(self) -> None:
        expected = self.write_records("before")
        self.assertIn("east-01", self.run_command("certificate revoke east-01 --directory lab", exit_code=1))
        revocation_list = (self.lab_directory / "ca/crl.pem").read_text()
        self.run_command("certificate revoke north-01 --directory lab --dry-run")
        self.assertEqual((self.lab_directory / "ca/crl.pem").read_text(), revocation_list)

        names = json.loads(self.run_command("certificate revoke north-01 --directory lab --json"))["processes"]
        for name in set(names) - {"north-01"}:
            self.signal_process(name, signal.SIGHUP)
        self.wait_for_disk_state("north-01-d01", "DOWN")
        self.check_clients_refuse_node(ClientConfig.read_file(self.config_path).sites["north"][0])
        self.write_records("revoked")

        self.signal_process("north-01", signal.SIGHUP)
        self.wait_for_disk_state("north-01-d01", "UP")
        self.wait_until_healthy()
        self.assertEqual(self.read_records("before"), expected)

    def test_etcd_presents_a_renewed_certificate_after_the_reload(self) -> None:
        self.run_command("certificate renew witness --directory lab")
        self.signal_process("witness", signal.SIGHUP)
        directory = self.lab_directory / "witness"
        expected = ssl.PEM_cert_to_DER_cert((directory / "certificate.pem").read_text())
        controllers = tomllib.loads((directory / "topology.toml").read_text())["controllers"]
        address = next(row["etcd_client_address"] for row in controllers if row["name"] == "witness")
        host, port = address.split(":")
        self.wait_for_status(
            lambda _: ssl.PEM_cert_to_DER_cert(ssl.get_server_certificate((host, int(port)))) == expected
        )


if __name__ == "__main__":
    unittest.main()
