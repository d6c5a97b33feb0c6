# ruff: noqa: ANN001, ANN002, ANN201, ANN204
"""A temporary lab cluster and a minimal JSON client, shared by the scripts in this directory."""

import base64
import http.client
import json
import os
import random
import re
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from pathlib import Path

BINARY_DIRECTORY = Path(__file__).resolve().parents[3] / "build/release/bin"


class SetupError(Exception):
    """A step before the judged behaviour failed."""


class ApiError(Exception):
    def __init__(self, code, message):
        super().__init__(f"{code}: {message}")
        self.code = code


def make_put(key, data):
    return {"key": key, "put": {"data": base64.b64encode(data).decode()}}


class Lab:
    def __init__(self, *options):
        self.options = [str(option) for option in options]
        self.root = Path(tempfile.mkdtemp(prefix="lab-"))
        self.directory = self.root / "lab"
        self.local = threading.local()

    def __enter__(self):
        try:
            self.run_lab_command("up", *self.options)
        except BaseException:
            self.__exit__()
            raise
        self.config = json.loads((self.directory / "client.json").read_text())
        if not (self.directory / "disks").exists():
            # Modelled disks are in /dev/shm.
            path = re.search(r'"(/.*/disks)/', (self.directory / "topology.toml").read_text())[1]
            (self.directory / "disks").symlink_to(path)
        self.tls_context = ssl.create_default_context(cafile=self.config["ca_file"])
        self.urls = self.config["sites"]["north"] + self.config["sites"]["south"]
        return self

    def __exit__(self, *_):
        if log_directory := os.environ.get("LAB_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*/log"):
                shutil.copy(path, Path(log_directory) / f"{path.parent.name}.log")
        self.run_lab_command("down", "--destroy", check=False)
        shutil.rmtree(self.root, ignore_errors=True)

    def run_lab_command(self, *arguments, check=True):
        command = [BINARY_DIRECTORY / "twinstore-lab", *map(str, arguments), "--dir", self.directory]
        process = subprocess.run(command, capture_output=True, text=True, check=False)
        if check and process.returncode != 0:
            raise SetupError(f"twinstore-lab {arguments} exited with {process.returncode}: {process.stderr[-600:]}")
        return process

    def inject_fault(self, *arguments, check=True):
        return self.run_lab_command("fault", *arguments, check=check)

    def get_disk_directory(self, disk_name):
        node, _, disk = disk_name.rpartition("-")
        return self.directory / "disks" / node / disk

    def get_process_id(self, name):
        return int((self.directory / name / "pid").read_text().split()[0])

    def set_disk_faults(self, faults):
        """Gives every disk the fields `faults` of the node's fault plan (src/disk/fault_plan.h)."""
        for node_directory in (self.directory / "disks").iterdir():
            disk_ids = [path.name.rpartition("-")[2] for path in node_directory.glob("*/cluster-*.disk-*")]
            plan = {"version": 1, "disks": dict.fromkeys(disk_ids, faults)}
            (self.directory / node_directory.name / "faults.json").write_text(json.dumps(plan))
            os.kill(self.get_process_id(node_directory.name), signal.SIGUSR1)

    def get_used_percentages(self):
        return {
            disk["name"]: round(100 * int(disk["usedBytes"]) / int(disk["capacityBytes"]))
            for disk in self.get_status()["disks"]
            if "usedBytes" in disk
        }

    def send_request(self, url, method, body, timeout_s=3):
        """Sends one attempt. Raises ApiError, with the code `transport` for a connection error."""
        connections = self.local.__dict__.setdefault("connections", {})
        headers = {
            "Authorization": f"Bearer {self.config['token']}",
            "Content-Type": "application/json",
            "Connect-Timeout-Ms": str(int(timeout_s * 1000)),
        }
        try:
            if url not in connections:
                address = url.removeprefix("https://")
                connections[url] = http.client.HTTPSConnection(address, context=self.tls_context, timeout=timeout_s + 2)
            connections[url].request("POST", f"/twinstore.v1.{method}", json.dumps(body), headers)
            connections[url].sock.settimeout(timeout_s + 2)
            response = connections[url].getresponse()
            reply = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            connections.pop(url).close()
            raise ApiError("transport", repr(error)) from error
        if response.status != 200:
            raise ApiError(reply.get("code"), reply.get("message"))
        return reply

    def call_api(self, method, body, timeout_s=60):
        """Resends the same request to random nodes of `self.urls` until it has an answer or `timeout_s` elapses."""
        deadline = time.monotonic() + timeout_s
        while True:
            try:
                return self.send_request(random.choice(self.urls), method, body)
            except ApiError as error:
                retryable_codes = ("transport", "unavailable", "deadline_exceeded", "unknown", "resource_exhausted")
                if error.code not in retryable_codes or time.monotonic() > deadline:
                    raise
                time.sleep(0.02)

    def commit_mutations(self, mutations, timeout_s=60):
        request = {"transactionId": uuid.uuid4().hex, "mutations": mutations}
        return self.call_api("RecordService/Commit", request, timeout_s)

    def get_status(self):
        return self.call_api("AdminService/GetStatus", {})


def fill_disks(lab, target_percent):
    record_count = 0
    while (used_percent := max(lab.get_used_percentages().values())) < target_percent:
        keys = [f"{random.choice(['north', 'south', 'state'])}/photo/{record_count + index}" for index in range(40)]
        lab.commit_mutations([make_put(key, os.urandom(20_000)) for key in keys])
        record_count += len(keys)
        if used_percent > target_percent - 15:
            time.sleep(0.2)


def run_main(run_scenario):
    """Exits with the result of `run_scenario(is_control)`, or with 2 if it raises."""
    try:
        exit_code = run_scenario("--control" in sys.argv)
    except Exception:
        traceback.print_exc()
        exit_code = 2
    sys.exit(exit_code)
