"""Running clients and commands outlast every node in their client.json."""

import json
import subprocess
import time
import unittest
from pathlib import Path

from lab_test_case import REPOSITORY, LabTestCase
from twinstore import Client, ClientConfig, Put
from twinstore.node_table import DISCOVERY_INTERVAL_SECONDS

TYPESCRIPT_READER = f"""
const module = await import("{REPOSITORY}/clients/typescript/dist/src/index.js");
const client = new module.Client(module.readClientConfig(process.argv[1]), {{ timeoutMs: 30_000 }});
for (;;) {{
  console.log((await client.get(["north/key"]))[0].value?.kind.value);
  await new Promise((resolve) => setTimeout(resolve, 200));
}}
"""


class NodeDiscoveryTest(LabTestCase):
    lab_options = "--nodes-per-site 3 --disk-groups 3 --volumes 2"

    def start_reader(self, name: str, *command: str | Path) -> Path:
        """Returns the path of the process's output."""
        output_path = self.directory / f"{name}.log"
        with output_path.open("w") as output:
            process = self.enterContext(subprocess.Popen(command, stdout=output, stderr=output))
        self.addCleanup(process.kill)
        return output_path

    def wait_for_output(self, output_path: Path, text: str) -> None:
        deadline = time.monotonic() + 40
        while text not in output_path.read_text():
            self.assertLess(time.monotonic(), deadline, f"{output_path.name} lacks {text!r}")
            time.sleep(0.1)

    def test_clients_fail_over_to_unlisted_nodes(self) -> None:
        writer = self.enterContext(Client(ClientConfig.read_file(self.config_path), timeout=30))
        node = writer.call_admin("GetStatus")["nodes"][0]
        config_path = self.lab_directory / "single-node.json"
        sites = {node["site"]: [node["clientUrl"]]}
        config_path.write_text(json.dumps(json.loads(self.config_path.read_text()) | {"sites": sites}))
        python_reader = self.enterContext(Client(ClientConfig.read_file(config_path), timeout=30))
        output_paths = [
            self.start_reader("typescript", "node", "--input-type=module", "--eval", TYPESCRIPT_READER, config_path),
            self.start_reader("changes", "twinstore", "changes", "north/", "--config", config_path),
        ]
        deadline = time.monotonic() + 2.5 * DISCOVERY_INTERVAL_SECONDS
        while time.monotonic() < deadline:
            python_reader.get(["north/key"])
            time.sleep(0.2)

        self.run_lab("fault", "kill", f"node:{node['name']}")
        writer.commit([Put("north/key", "after-failure")])
        with self.subTest("python"):
            self.assertEqual(python_reader.get(["north/key"])[0].value, "after-failure")
        for output_path in output_paths:
            with self.subTest(output_path.stem):
                self.wait_for_output(output_path, "after-failure")


if __name__ == "__main__":
    unittest.main()
