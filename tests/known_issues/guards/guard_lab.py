# ruff: noqa: ANN001, ANN002, ANN003, ANN201, ANN204
"""A temporary lab, a raw HTTPS client and a counter load for the reproduction scripts."""

import base64
import hashlib
import http.client
import json
import os
import secrets
import shutil
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.parse
from dataclasses import dataclass
from pathlib import Path

BIN_DIRECTORY = Path("build/release/bin").absolute()
IS_CONTROL = "--control" in sys.argv


class SetupError(Exception):
    pass


@dataclass
class Reply:
    """`status` is 0 if the connection failed or timed out."""

    status: int
    headers: dict
    body: bytes
    seconds: float

    @property
    def json(self):
        return json.loads(self.body)

    def __str__(self):
        return f"HTTP {self.status} after {self.seconds:.2f} s: {self.body[:300].decode(errors='replace')}"


class Connection:
    """One keep-alive connection to one node, without retries."""

    def __init__(self, lab, url, token=None, timeout=70):
        address = urllib.parse.urlsplit(url)
        self.token = token or lab.admin_token
        self.connection = http.client.HTTPSConnection(
            address.hostname, address.port, context=lab.tls_context, timeout=timeout
        )

    def call(self, method, body, headers=None):
        all_headers = {"Authorization": f"Bearer {self.token}", "Content-Type": "application/json", **(headers or {})}
        if not isinstance(body, bytes):
            body = json.dumps(body, separators=(",", ":")).encode()
        start_time = time.monotonic()
        try:
            self.connection.request("POST", f"/twinstore.v1.{method}", body, all_headers)
            response = self.connection.getresponse()
            reply_headers = {name.lower(): value for name, value in response.getheaders()}
            return Reply(response.status, reply_headers, response.read(), time.monotonic() - start_time)
        except (OSError, http.client.HTTPException) as error:
            self.connection.close()
            return Reply(0, {}, repr(error).encode(), time.monotonic() - start_time)

    def call_checked(self, method, body, headers=None):
        """Retries refusals and unknown outcomes for 30 s."""
        deadline = time.monotonic() + 30
        while (reply := self.call(method, body, headers)).status != 200:
            if reply.status not in (0, 429, 503, 504) or time.monotonic() > deadline:
                raise SetupError(f"{method}: {reply}")
            time.sleep(0.2)
        return reply.json


class Lab:
    def __init__(self, *options):
        self.options = [str(option) for option in options] or ["--nodes-per-site", "2", "--disk-groups", "2"]

    def __enter__(self):
        self.root_directory = Path(tempfile.mkdtemp(prefix="twinstore-guards-"))
        self.directory = self.root_directory / "lab"
        try:
            self.run_lab_command("up", *self.options)
            self.load_config()
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *exception):
        command = [BIN_DIRECTORY / "twinstore-lab", "down", "--destroy", "--dir", self.directory]
        subprocess.run(command, capture_output=True, timeout=120, check=False)
        shutil.rmtree(self.root_directory, ignore_errors=True)

    def load_config(self):
        self.config_path = self.directory / "client.json"
        self.config = json.loads(self.config_path.read_text())
        self.admin_token = self.config["token"]
        self.tls_context = ssl.create_default_context(cafile=self.directory / self.config["ca_file"])
        self.urls = {
            f"{site}-{index + 1:02}": url
            for site, urls in self.config["sites"].items()
            for index, url in enumerate(urls)
        }

    def run_lab_command(self, *arguments):
        command = [BIN_DIRECTORY / "twinstore-lab", *arguments, "--dir", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, timeout=180, check=False)
        if result.returncode != 0:
            raise SetupError(f"twinstore-lab {arguments}: {result.stdout}{result.stderr}")

    def run_cli(self, *arguments, timeout=120, config_path=None):
        environment = {**os.environ, "TWINSTORE_CONFIG": str(config_path or self.config_path)}
        command = [BIN_DIRECTORY / "twinstore", *map(str, arguments)]
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout, env=environment, check=False)

    def connect(self, node="north-01", token=None, timeout=70):
        return Connection(self, self.urls[node], token, timeout)

    def create_token(self, name, role="reader", **fields):
        """Returns the secret once every node accepts it."""
        secret = secrets.token_hex(24)
        token = {"name": name, "role": role, "highestPriority": "counter", **fields}
        digest = base64.b64encode(hashlib.sha256(secret.encode()).digest()).decode()
        self.connect().call_checked("AdminService/CreateToken", {"token": token, "hash": digest})
        for node in self.urls:
            if not wait_until(lambda: self.connect(node, secret).call("RecordService/GetRoutes", {}).status == 200, 10):  # noqa: B023
                raise SetupError(f"node {node} does not accept token {name}")
        return secret

    def list_processes(self):
        """Returns the process id of each running node and controller of this lab, by name."""
        processes = {}
        for entry in Path("/proc").glob("[0-9]*"):
            try:
                arguments = (entry / "cmdline").read_bytes().decode(errors="replace").split("\0")
            except OSError:
                continue
            for argument in arguments:
                if (
                    "run" in arguments
                    and argument.startswith(f"{self.directory}/")
                    and argument.endswith("config.toml")
                ):
                    processes[Path(argument).parent.name] = int(entry.name)
        return processes

    def get_memory_mib(self, field="VmHWM"):
        memory = {}
        for name, process_id in sorted(self.list_processes().items()):
            try:
                lines = Path(f"/proc/{process_id}/status").read_text().splitlines()
            except OSError:
                continue
            memory.update({name: int(line.split()[1]) // 1024 for line in lines if line.startswith(field)})  # noqa: B035
        return memory

    def get_status(self, node="north-01"):
        return self.connect(node).call_checked("AdminService/GetStatus", {"omitVolumes": True})

    def list_events(self, after_revision=0, node="north-01"):
        return self.connect(node).call_checked("AdminService/ListEvents", {"afterRevision": str(after_revision)})[
            "events"
        ]


class CounterLoad:
    """One thread per node commits one small put every `interval` seconds, with the default 3 s timeout."""

    def __init__(self, lab, nodes=None, prefix="state/load/", interval=0.02):
        self.lab, self.prefix, self.interval = lab, prefix, interval
        self.replies = []
        self.stop_event = threading.Event()
        self.threads = [
            threading.Thread(target=self.send_commits, args=(node,), daemon=True) for node in nodes or lab.urls
        ]

    def send_commits(self, node):
        connection = self.lab.connect(node, timeout=5)
        while not self.stop_event.wait(self.interval):
            name = secrets.token_hex(8)
            request = {
                "transactionId": name,
                "mutations": [{"key": self.prefix + name, "put": {"text": "value-" + name}}],
            }
            self.replies.append(connection.call("RecordService/Commit", request))

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *exception):
        self.stop_event.set()
        for thread in self.threads:
            thread.join()

    def list_failures(self):
        return [reply for reply in self.replies if reply.status != 200]

    def __str__(self):
        failures = self.list_failures()
        maximum = max((reply.seconds for reply in self.replies), default=0)
        example = f"; first failure: {failures[0]}" if failures else ""
        return (
            f"{len(failures)} of {len(self.replies)} counter commits failed, maximum latency {maximum:.2f} s{example}"
        )


def wait_until(predicate, timeout, interval=0.1):
    deadline = time.monotonic() + timeout
    while not predicate():
        if time.monotonic() > deadline:
            return False
        time.sleep(interval)
    return True


def run_script(check_for_bug):
    """Exits 1 if `check_for_bug` returns true, 0 if it returns false, and 2 if it raises."""
    try:
        has_bug = check_for_bug()
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("BUG" if has_bug else "OK")
    sys.exit(1 if has_bug else 0)
