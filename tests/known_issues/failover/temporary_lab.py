# ruff: noqa: ANN001, ANN002, ANN201, ANN204
"""Runs a scenario on a temporary twinstore-lab cluster."""

import json
import subprocess
import sys
import tempfile
import traceback
from pathlib import Path

BIN_DIRECTORY = Path("build/release/bin")


class Lab:
    def __init__(self, directory):
        self.directory = directory

    def run_lab_command(self, *arguments):
        subprocess.run(
            [BIN_DIRECTORY / "twinstore-lab", *arguments, "--dir", self.directory],
            check=True,
            stdout=subprocess.DEVNULL,
        )

    def run_cli_command(self, *arguments, config_name="client.json"):
        command = [BIN_DIRECTORY / "twinstore", *arguments, "--config", self.directory / config_name]
        return subprocess.run(command, capture_output=True, text=True)

    def get_status(self):
        return json.loads(self.run_cli_command("status", "--json").stdout)


def run_in_lab(scenario, *options):
    """Exits with the result of `scenario`, or with 2 after an exception."""
    with tempfile.TemporaryDirectory() as parent_directory:
        lab = Lab(Path(parent_directory) / "lab")
        try:
            lab.run_lab_command(
                "up", "--nodes-per-site", "3", "--disks-per-node", "1", "--disk-mode", "modelled", *options
            )
            exit_code = scenario(lab)
        except Exception:
            traceback.print_exc()
            exit_code = 2
        finally:
            subprocess.run(
                [BIN_DIRECTORY / "twinstore-lab", "down", "--destroy", "--dir", lab.directory], capture_output=True
            )
    sys.exit(exit_code)
