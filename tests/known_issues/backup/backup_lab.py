# ruff: noqa: ANN001, ANN002, ANN003, ANN201, ANN204
"""Shared set-up of the backup reproduction scripts. Run them from the root of a checkout."""

import argparse
import json
import shutil
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

sys.dont_write_bytecode = True
sys.path.insert(0, str(Path("clients/python").resolve()))
from twinstore import Add, Client, ClientConfig, Delete, Put, TwinstoreError  # noqa: E402, F401

BINARY_DIRECTORY = Path("build/release/bin").absolute()


def wait_until(predicate, description, timeout_seconds=60, interval_seconds=0.2):
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            raise TimeoutError(f"{description}: not true after {timeout_seconds} s")
        time.sleep(interval_seconds)
    return result


class Lab:
    """A cluster in a temporary directory, with a client and a continuous backup's key."""

    def __init__(self, *up_options):
        self.directory = Path(tempfile.mkdtemp(prefix="backup-"))
        self.lab_directory = self.directory / "lab"
        self.config_path = self.lab_directory / "client.json"
        self.key_path = self.directory / "backup.key"
        self.location = self.directory / "continuous"
        self.follow_log_path = self.directory / "follow.log"
        self.up_options = up_options or ("--nodes-per-site", "2", "--disk-groups", "2", "--volumes", "4")
        self.processes = []

    def __enter__(self):
        try:
            self.run_lab_command("up", *self.up_options)
            self.client = Client(ClientConfig.read_file(self.config_path), timeout=20)
            self.run_cli("backup", "create-key", self.key_path, needs_cluster=False, check=True)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.processes:
            process.kill()
            process.wait()
        self.run_lab_command("down", "--destroy", check=False)
        shutil.rmtree(self.directory, ignore_errors=True)

    def run_lab_command(self, *arguments, check=True):
        command = [BINARY_DIRECTORY / "twinstore-lab", *arguments, "--dir", self.lab_directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=180)
        if check and result.returncode != 0:
            raise RuntimeError(f"twinstore-lab {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def make_command(self, arguments, needs_cluster=True):
        config = ["--config", self.config_path] if needs_cluster else []
        return [str(argument) for argument in (BINARY_DIRECTORY / "twinstore", *arguments, *config)]

    def run_cli(self, *arguments, needs_cluster=True, check=False, timeout_seconds=120):
        command = self.make_command(arguments, needs_cluster)
        result = subprocess.run(command, capture_output=True, text=True, timeout=timeout_seconds, cwd=self.directory)
        if check and result.returncode != 0:
            raise RuntimeError(f"twinstore {arguments} exited with {result.returncode}: {result.stderr}")
        return result

    def start_cli(self, *arguments, log_path):
        with open(log_path, "a") as log:
            process = subprocess.Popen(self.make_command(arguments), stdout=log, stderr=log, cwd=self.directory)
        self.processes.append(process)
        return process

    def start_follower(self, *options):
        arguments = ("backup", "follow", self.location, "--key-file", self.key_path, *options)
        return self.start_cli(*arguments, log_path=self.follow_log_path)

    def run_repository_command(self, name, *arguments, **options):
        """Runs `twinstore backup NAME` on the continuous backup."""
        needs_cluster = name not in ("list", "verify", "history")
        arguments = ("backup", name, self.location, *arguments, "--key-file", self.key_path)
        return self.run_cli(*arguments, needs_cluster=needs_cluster, **options)

    def list_periods(self):
        periods = map(json.loads, self.run_repository_command("list", "--json").stdout.splitlines())
        return [(int(period["firstVersion"]), int(period["lastVersion"])) for period in periods]

    def wait_until_restorable(self, version=0, timeout_seconds=60):
        wait_until(
            lambda: any(last >= version for _, last in self.list_periods()),
            f"version {version} is restorable",
            timeout_seconds,
        )

    def get_value(self, key):
        return self.client.get([key])[0].value

    def get_status(self):
        return self.client.call_admin("GetStatus", {"omitVolumes": True})


def describe_result(result):
    return f"exit {result.returncode}: {(result.stdout + result.stderr).strip()}"


def run_main(run_scenario):
    """`run_scenario(is_control)` returns whether the system behaved. Exits 0 if so, 1 if not, 2 on an exception."""
    parser = argparse.ArgumentParser(description=sys.modules["__main__"].__doc__)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    is_control = parser.parse_args().control
    try:
        is_correct = run_scenario(is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_correct else "FAIL")
    sys.exit(0 if is_correct else 1)
