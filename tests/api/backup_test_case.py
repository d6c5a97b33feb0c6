"""A lab cluster with a Python client, and helpers for continuous backups."""

import contextlib
import json
import os
import subprocess
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from lab_test_case import LabTestCase
from twinstore import Client, ClientConfig, Value

WAIT_TIMEOUT_SECONDS = 120


def wait_until(is_reached: Callable[[], object], description: str) -> None:
    deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
    while not is_reached():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting until {description}")
        time.sleep(0.1)


class BackupTestCase(LabTestCase):
    lab_options = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --disk-mode modelled"
    client: Client

    @classmethod
    def setUpClass(cls) -> None:
        super().setUpClass()
        cls.client = cls.enterClassContext(Client(ClientConfig.read_file(cls.config_path), timeout=30))
        subprocess.run(["twinstore", "backup", "create-key", cls.directory / "key"], check=True)

    def run_backup(self, line: str, exit_code: int = 0) -> str:
        return self.run_command(f"backup {line} --key-file key", exit_code)

    def start_follower(self, arguments: str) -> subprocess.Popen[bytes]:
        command = f"twinstore backup follow {arguments} --key-file key --config {self.config_path}"
        process = subprocess.Popen(command.split(), cwd=self.directory)
        self.addCleanup(self.stop_follower, process)
        return process

    def stop_follower(self, process: subprocess.Popen[bytes]) -> None:
        process.kill()
        process.wait()

    def write_three_bases(self, name: str) -> list[int]:
        """Backs up north/`name`/ to the location `name`. Returns the first segments of its bases."""
        follower = self.start_follower(f"{name} north/{name}/ --name {name} --base-interval-days 0")
        location = self.directory / name

        def has_third_base() -> bool:
            counts = [len(list(base.glob("*[0-9]"))) for base in sorted(location.glob("base-*"))]
            return len(counts) >= 3 and counts[2] == counts[0]

        # The catalog has a base as unfinished until the next segment.
        wait_until(has_third_base, "the third base has all its chunks")
        self.stop_follower(follower)
        return sorted(int(path.name.removeprefix("base-")) for path in location.glob("base-*"))

    def start_other_cluster(self, name: str = "other") -> Path:
        """Returns the path of its client configuration."""
        directory = self.directory / name
        self.addCleanup(subprocess.run, ["twinstore-lab", "down", "--destroy", "--dir", directory], check=True)
        subprocess.run(["twinstore-lab", "up", *self.lab_options.split(), "--dir", directory], check=True)
        return directory / "client.json"

    @contextlib.contextmanager
    def pause_restore(self, arguments: str, chunk_path: Path, *, is_verified_first: bool = True) -> Iterator[None]:
        """Runs a restore that has begun, and blocks in its read of `chunk_path`, until the context ends."""
        chunk = chunk_path.read_bytes()

        def create_fifo() -> None:
            chunk_path.unlink()
            os.mkfifo(chunk_path)

        create_fifo()
        with ThreadPoolExecutor() as executor:
            restore = executor.submit(self.run_command, f"backup restore {arguments}")
            if is_verified_first:
                with chunk_path.open("wb") as fifo:
                    create_fifo()
                    fifo.write(chunk)
            with chunk_path.open("wb") as fifo:
                chunk_path.unlink()
                chunk_path.write_bytes(chunk)
                yield
                fifo.write(chunk)
            restore.result()

    def list_periods(self, location: str) -> list[tuple[int, int]]:
        """Returns the first and last restorable version of each period; none before the first base is complete."""
        command = f"twinstore backup list {location} --key-file key --json".split()
        output = subprocess.run(command, cwd=self.directory, capture_output=True, check=False).stdout
        return [(int(row["firstVersion"]), int(row["lastVersion"])) for row in map(json.loads, output.splitlines())]

    def wait_for_backup(self, location: str, version: int = 0) -> None:
        wait_until(
            lambda: any(last >= version for _, last in self.list_periods(location)), f"{location} has version {version}"
        )

    def scan_values(self, prefix: str) -> dict[str, Value | None]:
        return {record.key: record.value for record in self.client.scan(prefix)}

    def run_undo(self, arguments: str, exit_code: int = 0) -> dict[str, Any]:
        lines = self.run_backup(f"undo {arguments} --json", exit_code).splitlines()
        return {row["key"]: row["result"] for row in (json.loads(line) for line in lines if line.startswith("{"))}
