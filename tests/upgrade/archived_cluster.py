"""Runs the processes of a directory that `twinstore init` wrote from topology.toml. twinstore must be on PATH."""

import fcntl
import http.client
import json
import os
import signal
import ssl
import subprocess
import time
import urllib.parse
from collections.abc import Callable
from contextlib import ExitStack, closing, suppress
from pathlib import Path
from typing import Any, Self

NODES = ("north-01", "north-02", "south-01", "south-02")
CONTROLLERS = ("north-c1", "north-c2", "south-c1", "south-c2", "witness")
KEYSPACES = ("north", "south", "state")
WAIT_TIMEOUT_SECONDS = 180
TRANSIENT_CODES = ("unknown", "deadline_exceeded", "unavailable", "resource_exhausted")
Json = dict[str, Any]


class CallError(Exception):
    """The call has no reply, or an error reply."""

    def __init__(self, message: str, code: str = "unknown") -> None:
        super().__init__(message)
        self.code = code


class ArchivedCluster(ExitStack):
    def __init__(self, directory: Path) -> None:
        super().__init__()
        self.directory = directory
        self.processes: dict[str, subprocess.Popen[bytes]] = {}

    def __enter__(self) -> Self:
        # The addresses are fixed, so clusters in one network namespace run in turn.
        fcntl.flock(self.enter_context(Path("/proc/self/ns/net").open()), fcntl.LOCK_EX)
        self.callback(lambda: self.kill_processes(*self.processes))
        return self

    def start_processes(self, *node_options: str) -> None:
        for name in (*CONTROLLERS, *NODES):
            self.start_process(name, *node_options)

    def start_process(self, name: str, *node_options: str) -> None:
        is_controller = name in CONTROLLERS or name.startswith("witness-")
        role, options = ("controller", ()) if is_controller else ("node", node_options)
        command = ["twinstore", role, "run", "--config", str(self.directory / name / "config.toml"), *options]
        with (self.directory.parent / f"{name}.log").open("ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log, start_new_session=True)

    def kill_processes(self, *names: str) -> None:
        for name in names:
            process = self.processes.pop(name)
            with suppress(ProcessLookupError):
                os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def run_command(self, *arguments: str | Path) -> str:
        environment = {**os.environ, "TWINSTORE_CONFIG": str(self.directory / "client.json")}
        command = ["twinstore", *arguments]
        return subprocess.run(command, env=environment, check=True, stdout=subprocess.PIPE, text=True).stdout

    def call_api(self, method: str, request: Json, node_index: int = 0, token: str | None = None) -> Json:
        """Sends the request once, by default with the admin token."""
        config = json.loads((self.directory / "client.json").read_text())
        urls = [*config["sites"]["north"], *config["sites"]["south"]]
        context = ssl.create_default_context(cafile=self.directory / config["ca_file"])
        address = urllib.parse.urlsplit(urls[node_index % len(urls)]).netloc
        headers = {"Authorization": f"Bearer {token or config['token']}", "Content-Type": "application/json"}
        try:
            with closing(http.client.HTTPSConnection(address, context=context, timeout=30)) as connection:
                connection.request("POST", f"/twinstore.v1.{method}", json.dumps(request), headers)
                response = connection.getresponse()
                body: Json = json.loads(response.read())
        except (OSError, http.client.HTTPException) as error:
            raise CallError(f"{method}: {error!r}") from error
        if response.status != http.HTTPStatus.OK:
            raise CallError(f"{method}: {body}", body["code"])
        return body

    def wait_for_reply(self, method: str, request: Json, predicate: Callable[[Json], object] = bool) -> Json:
        """Repeats the request until its reply satisfies `predicate`."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        last_reply: object = None
        while time.monotonic() < deadline:
            for name, process in self.processes.items():
                if process.poll() is not None:
                    log = (self.directory.parent / f"{name}.log").read_text()
                    raise RuntimeError(f"{name} exited with {process.returncode}:\n{log[-4000:]}")
            try:
                last_reply = reply = self.call_api(method, request)
                if predicate(reply):
                    return reply
            except CallError as error:
                last_reply = error
            time.sleep(0.2)
        raise TimeoutError(f"{method} {str(request)[:200]}: the last reply was {str(last_reply)[:4000]}")

    def wait_for_status(self, predicate: Callable[[Json], object]) -> Json:
        return self.wait_for_reply("AdminService/GetStatus", {}, predicate)

    def wait_until_healthy(self) -> Json:
        return self.wait_for_status(lambda status: status.get("health") == "HEALTH_OK")

    def commit_request(self, request: Json) -> Json:
        return self.wait_for_reply("RecordService/Commit", request)

    def settle_request(self, request: Json, token: str) -> Json:
        """Resends the Commit until it has a final reply. An error is returned as {"code": ..., "message": ...}."""
        deadline = time.monotonic() + WAIT_TIMEOUT_SECONDS
        while True:
            try:
                return self.call_api("RecordService/Commit", request, token=token)
            except CallError as error:
                if error.code not in TRANSIENT_CODES:
                    return {"code": error.code, "message": str(error)}
                if time.monotonic() > deadline:
                    raise
            time.sleep(0.2)

    def create_token(self, name: str, *options: str) -> str:
        """Returns the secret of a new writer token."""
        return self.run_command("token", "create", name, "--role", "writer", *options).strip()

    def export_records(self) -> dict[str, Json]:
        rows = (json.loads(line) for name in KEYSPACES for line in self.run_command("export", f"{name}/").splitlines())
        return {row["key"]: row["value"] for row in rows}
