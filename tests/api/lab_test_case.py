"""A test case with its own lab cluster. twinstore and twinstore-lab must be on PATH."""

import os
import subprocess
import tempfile
import unittest
from pathlib import Path

REPOSITORY = Path(__file__).resolve().parents[2]


class LabTestCase(unittest.TestCase):
    directory: Path
    lab_directory: Path
    config_path: Path
    lab_options = ""

    @classmethod
    def setUpClass(cls) -> None:
        cls.directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory(prefix="twinstore-api-")))
        cls.lab_directory = cls.directory / "lab"
        cls.config_path = cls.lab_directory / "client.json"
        cls.addClassCleanup(cls.run_lab, "down", "--destroy")
        cls.run_lab("up", *cls.lab_options.split())

    @classmethod
    def run_lab(cls, *arguments: str) -> None:
        subprocess.run(["twinstore-lab", *arguments, "--dir", cls.lab_directory], check=True, stdout=subprocess.DEVNULL)

    def run_program(self, *command: str | Path, exit_code: int = 0, stdin: str = "") -> str:
        """Returns stdout, followed by stderr if `exit_code` is not 0."""
        environment = {
            **os.environ,
            "TWINSTORE_CONFIG": str(self.config_path),
            "TWINSTORE_LAB_DIRECTORY": str(self.lab_directory),
        }
        result = subprocess.run(
            command, input=stdin, capture_output=True, text=True, env=environment, cwd=self.directory, check=False
        )
        self.assertEqual(result.returncode, exit_code, f"{command}\n{result.stdout}\n{result.stderr}")
        return result.stdout + (result.stderr if exit_code else "")

    def run_command(self, line: str, exit_code: int = 0, stdin: str = "") -> str:
        return self.run_program("twinstore", *line.split(), exit_code=exit_code, stdin=stdin)
