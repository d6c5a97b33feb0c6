"""A temporary lab cluster and a JSON client, for the scripts in tests/regression and tests/known_issues.

A script runs from a checkout's root, with this directory and clients/python on PYTHONPATH. With --control it omits its
trigger.
"""

import base64
import http.client
import itertools
import json
import os
import random
import shlex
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
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass
from pathlib import Path
from typing import Any, NoReturn, Self, TypeVar

BINARY_DIRECTORY = Path(__file__).resolve().parents[2] / "build/release/bin"
IS_CONTROL = "--control" in sys.argv
DEFAULT_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --volumes 2"
# Below CTest's timeout, whose SIGKILL would leave the lab running.
SCRIPT_TIMEOUT_S = 540
ADMIN_METHODS = ("GetStatus", "AddKeyspace", "BeginRestore", "FinishRestore")
_MASK = (1 << 64) - 1
_PRIMES = (11400714785074694791, 14029467366897019727, 1609587929392839161, 9650029242287828579, 2870177450012600261)
Json = dict[str, Any]
T = TypeVar("T")


def poll_until(predicate: Callable[[], T], timeout_s: float, interval_s: float = 0.2) -> T | None:
    """Returns the first true result of `predicate`, or None after `timeout_s`."""
    deadline = time.monotonic() + timeout_s
    while time.monotonic() < deadline:
        if result := predicate():
            return result
        time.sleep(interval_s)
    return None


def wait_until(
    predicate: Callable[[], T | None], description: str, timeout_s: float = 60, interval_s: float = 0.2
) -> T:
    if not (result := poll_until(predicate, timeout_s, interval_s)):
        raise TimeoutError(f"{description}: not true after {timeout_s} s")
    return result


def make_put(key: str, value: int | str | bytes) -> Json:
    if isinstance(value, bytes):
        return {"key": key, "put": {"data": base64.b64encode(value).decode()}}
    return {"key": key, "put": {"integer": str(value)} if isinstance(value, int) else {"text": value}}


def make_add(key: str, delta: int) -> Json:
    return {"key": key, "add": {"delta": str(delta)}}


def make_commit(*mutations: Json, transaction_id: str | None = None) -> Json:
    return {"transactionId": transaction_id or uuid.uuid4().hex, "mutations": list(mutations)}


def generate_names(prefix: str, volume_index: int, volume_count: int) -> Iterator[str]:
    """Yields keys or transaction ids that start with `prefix` and hash to `volume_index`."""
    names = (f"{prefix}{number}" for number in itertools.count())
    return (name for name in names if compute_xxh64(name) % volume_count == volume_index)


def get_disk_names(volume: Json) -> set[str]:
    return {replica["disk"] for replica in volume["replicas"]}


def describe_process(process: subprocess.CompletedProcess[str]) -> str:
    return f"exit {process.returncode}: {' '.join((process.stdout + process.stderr).split())[-400:]}"


def compute_xxh64(text: str) -> int:
    """Returns XXH64 (seed 0) of `text`, which must be shorter than 32 bytes."""
    data = text.encode()
    assert len(data) < 32, f"text has {len(data)} bytes; the limit is 31"
    p1, p2, p3, p4, p5 = _PRIMES

    def rotate_left(value: int, bit_count: int) -> int:
        value &= _MASK
        return (value << bit_count | value >> 64 - bit_count) & _MASK

    state = p5 + len(data)
    while len(data) >= 8:
        state ^= rotate_left(int.from_bytes(data[:8], "little") * p2, 31) * p1 & _MASK
        state, data = rotate_left(state, 27) * p1 + p4 & _MASK, data[8:]
    if len(data) >= 4:
        state ^= int.from_bytes(data[:4], "little") * p1 & _MASK
        state, data = rotate_left(state, 23) * p2 + p3 & _MASK, data[4:]
    for byte in data:
        state = rotate_left(state ^ byte * p5 & _MASK, 11) * p1 & _MASK
    state = (state ^ state >> 33) * p2 & _MASK
    state = (state ^ state >> 29) * p3 & _MASK
    return state ^ state >> 32


@dataclass
class Reply:
    # "ok", an error code of the API, or "broken" if the connection failed.
    code: str
    body: Json
    is_not_applied: bool
    duration_s: float

    def __str__(self) -> str:
        return f"{self.code} after {self.duration_s:.2f} s: {json.dumps(self.body)[:240]}"


class ApiError(RuntimeError):
    def __init__(self, message: str, code: str) -> None:
        super().__init__(message)
        self.code = code


class Lab:
    """A cluster in a temporary directory. Each thread has its own connections.

    A request without a node goes to a random one of `default_nodes`: all with `spreads_requests`, or else north-01.
    `retry_s` is the default for how long require_reply and commit_mutations resend.
    """

    def __init__(self, options: str = DEFAULT_OPTIONS, *, spreads_requests: bool = False, retry_s: float = 20) -> None:
        self._retry_s = retry_s
        self._options = shlex.split(options)
        self._spreads_requests = spreads_requests
        self._processes: list[subprocess.Popen[str]] = []
        self._thread_state = threading.local()
        self.root_directory = Path(tempfile.mkdtemp(prefix="twinstore-script-"))
        self.directory = self.root_directory / "lab"
        self.config_path = self.directory / "client.json"

    def __enter__(self) -> Self:
        try:
            self.run_lab_command("up", *self._options)
            self.config: Json = json.loads(self.config_path.read_text())
            self.token: str = self.config["token"]
            self.tls_context = ssl.create_default_context(cafile=self.directory / self.config["ca_file"])
            self.urls: dict[str, str] = {"": self.config["sites"]["north"][0]}
            self.urls = {node["name"]: node["url"] for node in self.require_reply("", "GetRoutes", {})["nodes"]}
            self.nodes = sorted(self.urls)
            self.default_nodes = self.nodes if self._spreads_requests else ["north-01"]
            if not (self.directory / "disks").exists():
                # Modelled disks are in /dev/shm.
                texts = (self.directory / "topology.toml").read_text().split('"')
                disk_path = next(text for text in texts if text.startswith("/") and "/disks/" in text)
                (self.directory / "disks").symlink_to(Path(disk_path).parents[1])
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        for process in self._processes:
            process.kill()
            process.wait()
        if log_directory := os.environ.get("LAB_LOG_DIRECTORY"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*/log"):
                shutil.copy(path, Path(log_directory) / f"{path.parent.name}.log")
        subprocess.run(
            [BINARY_DIRECTORY / "twinstore-lab", "down", "--destroy", "--dir", self.directory], capture_output=True
        )
        shutil.rmtree(self.root_directory, ignore_errors=True)

    def start_process(self, *arguments: object, **options: Any) -> subprocess.Popen[str]:  # noqa: ANN401
        """Starts a process that is killed with the lab. `options` are those of subprocess.Popen."""
        self._processes.append(subprocess.Popen(list(map(str, arguments)), text=True, **options))
        return self._processes[-1]

    def run_lab_command(self, *arguments: str) -> None:
        command: list[str | Path] = [BINARY_DIRECTORY / "twinstore-lab", *arguments, "--dir", self.directory]
        process = subprocess.run(command, capture_output=True, text=True, timeout=240)
        if process.returncode != 0:
            raise RuntimeError(f"twinstore-lab {arguments} exited with {process.returncode}: {process.stderr[-500:]}")

    def inject_fault(self, action: str, target: str, *options: object) -> None:
        self.run_lab_command("fault", action, target, *map(str, options))

    def make_cli_command(self, *arguments: object) -> list[str | Path]:
        return [BINARY_DIRECTORY / "twinstore", *map(str, arguments), "--config", self.config_path]

    def run_cli_command(self, *arguments: object) -> subprocess.CompletedProcess[str]:
        command = self.make_cli_command(*arguments)
        return subprocess.run(command, capture_output=True, text=True, timeout=120, cwd=self.root_directory)

    def require_command(self, *arguments: object) -> str:
        if (process := self.run_cli_command(*arguments)).returncode != 0:
            raise RuntimeError(f"twinstore {arguments}: {describe_process(process)}")
        return process.stdout

    def start_continuous_backup(self, *options: object) -> None:
        """Starts `backup follow`, and waits for its first restorable moment."""
        key_path = self.root_directory / "backup.key"
        subprocess.run(
            [BINARY_DIRECTORY / "twinstore", "backup", "create-key", key_path], check=True, capture_output=True
        )
        self._backup_arguments = (self.root_directory / "continuous", "--key-file", key_path)
        command = self.make_cli_command("backup", "follow", *self._backup_arguments, *options)
        self.start_process(*command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
        self.wait_until_restorable(0)

    def run_backup_command(self, name: str, *arguments: object) -> subprocess.CompletedProcess[str]:
        return self.run_cli_command("backup", name, *self._backup_arguments, *arguments)

    def list_restorable_periods(self) -> list[tuple[int, int]]:
        command: list[str | Path] = [BINARY_DIRECTORY / "twinstore", "backup", "list", *self._backup_arguments]
        output = subprocess.run([*command, "--json"], capture_output=True, text=True).stdout
        return [(int(row["firstVersion"]), int(row["lastVersion"])) for row in map(json.loads, output.splitlines())]

    def wait_until_restorable(self, version: int) -> None:
        wait_until(
            lambda: any(last >= version for _, last in self.list_restorable_periods()), f"{version} is restorable"
        )

    def get_process_id(self, name: str) -> int:
        return int((self.directory / name / "pid").read_text().split()[0])

    def list_disks(self) -> list[str]:
        return sorted(f"{path.parent.name}-{path.name}" for path in self.directory.glob("disks/*/*"))

    def get_disk_directory(self, disk_name: str) -> Path:
        node, _, disk = disk_name.rpartition("-")
        return self.directory / "disks" / node / disk

    def set_disk_faults(self, disk_names: Iterable[str], **faults: object) -> None:
        """Replaces the fault plans (src/disk/fault_plan.h) of the disks' nodes at the same moment."""
        plans: dict[str, Json] = {}
        for name in disk_names:
            disk_id = next(self.get_disk_directory(name).glob("cluster-*.disk-*")).name.rpartition("-")[2]
            plans.setdefault(name.rpartition("-")[0], {})[disk_id] = faults
        for node, disks in plans.items():
            (self.directory / node / "faults.json").write_text(json.dumps({"version": 1, "disks": disks}))
        for process_id in [self.get_process_id(node) for node in plans]:
            os.kill(process_id, signal.SIGUSR1)

    def send_request(
        self,
        node: str | None,
        method: str,
        body: Json | bytes,
        priority: str = "counter",
        timeout_ms: int = 3000,
        token: str | None = None,
    ) -> Reply:
        """Makes one attempt. `body` is a dictionary, or encoded JSON."""
        node = random.choice(self.default_nodes) if node is None else node
        service = "AdminService" if method in ADMIN_METHODS else "RecordService"
        service = "MonitorService" if method == "GetStatistics" else service
        headers = {
            "Authorization": f"Bearer {token or self.token}",
            "Content-Type": "application/json",
            "Connect-Timeout-Ms": str(timeout_ms),
            "Twinstore-Priority": priority,
        }
        connections = self._thread_state.__dict__
        connection: Any = connections.pop(node, None) or http.client.HTTPSConnection(
            self.urls[node].removeprefix("https://"), timeout=3, context=self.tls_context
        )
        payload = body if isinstance(body, bytes) else json.dumps(body).encode()
        start_time = time.monotonic()
        try:
            if connection.sock is None:
                connection.connect()
            connection.sock.settimeout(timeout_ms / 1000 + 2)
            connection.request("POST", f"/twinstore.v1.{service}/{method}", payload, headers)
            response = connection.getresponse()
            decoded = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            return Reply("broken", {"message": repr(error)}, False, time.monotonic() - start_time)
        connections[node] = connection
        code = "ok" if response.status == 200 else decoded["code"]
        is_not_applied = response.getheader("Twinstore-Not-Applied") == "true"
        return Reply(code, decoded, is_not_applied, time.monotonic() - start_time)

    def require_reply(
        self,
        node: str | None,
        method: str,
        body: Json | bytes,
        priority: str = "counter",
        timeout_ms: int = 3000,
        retry_s: float | None = None,
    ) -> Json:
        """Returns the body of a successful reply. Resends for `retry_s`, then raises ApiError."""
        deadline = time.monotonic() + (self._retry_s if retry_s is None else retry_s)
        while (reply := self.send_request(node, method, body, priority, timeout_ms)).code != "ok":
            if time.monotonic() > deadline:
                raise ApiError(f"{method} failed: {reply.code}: {reply.body.get('message')}", reply.code)
            time.sleep(0.05)
        return reply.body

    def commit_mutations(
        self, *mutations: Json, transaction_id: str | None = None, node: str | None = None, retry_s: float | None = None
    ) -> Json:
        request = make_commit(*mutations, transaction_id=transaction_id)
        return self.require_reply(node, "Commit", request, retry_s=retry_s)

    def put_records(self, transaction_id: str, keys: list[str], text: str = "value") -> None:
        for offset in range(0, len(keys), 400):
            mutations = (make_put(key, text) for key in keys[offset : offset + 400])
            self.commit_mutations(*mutations, transaction_id=f"{transaction_id}-{offset}")

    def get_value(self, key: str, node: str | None = None) -> int | str | None:
        """Returns None for an absent record."""
        value = self.require_reply(node, "Get", {"keys": [key]})["records"][0].get("value", {})
        return int(value["integer"]) if "integer" in value else value.get("text")

    def get_status(self, node: str | None = None) -> Json:
        return self.require_reply(node, "GetStatus", {})

    def list_volumes(self, keyspace: str, node: str | None = None) -> list[Json]:
        return [volume for volume in self.get_status(node)["volumes"] if volume["keyspace"] == keyspace]

    def get_used_percentages(self) -> dict[str, int]:
        disks = [disk for disk in self.get_status()["disks"] if "usedBytes" in disk]
        return {disk["name"]: round(100 * int(disk["usedBytes"]) / int(disk["capacityBytes"])) for disk in disks}

    def describe_health(self, node: str | None = None) -> str:
        status = self.get_status(node)
        return f"{status['health']} {[finding['code'] for finding in status.get('findings', [])]}"

    def find_log_lines(self, text: str) -> list[str]:
        return [
            f"{node}: {line}"
            for node in self.nodes
            for line in (self.directory / node / "log").read_text(errors="replace").splitlines()
            if text in line
        ]


def run_script(check: Callable[[], object]) -> NoReturn:
    """Prints BUG and exits with 1 if `check` returns true. Exits with 0 if it returns false, and 2 if it raises."""
    for signal_number in (signal.SIGALRM, signal.SIGTERM):
        # The exception unwinds the stack, so the lab is destroyed.
        signal.signal(signal_number, signal.default_int_handler)
    signal.alarm(SCRIPT_TIMEOUT_S)
    try:
        has_bug = check()
    except (Exception, KeyboardInterrupt):
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print("BUG" if has_bug else "OK")
    sys.exit(1 if has_bug else 0)
