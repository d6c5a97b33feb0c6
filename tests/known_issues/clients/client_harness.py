# ruff: noqa: ANN001, ANN002, ANN003, ANN201, ANN202, ANN204
"""A temporary lab, a TCP proxy and the exit code protocol that the reproduction scripts share.

Run the scripts from the root of a checkout. Exit codes: 0 correct behaviour, 1 the bug shows, 2 set-up failure.
"""

import contextlib
import json
import socket
import subprocess
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path
from urllib.parse import urlsplit

sys.dont_write_bytecode = True
ROOT = Path.cwd()
BIN_DIRECTORY = ROOT / "build/release/bin"
sys.path.insert(0, str(ROOT / "clients/python"))
IS_CONTROL = "--control" in sys.argv


class Lab:
    def __init__(self, directory):
        self.directory = Path(directory)
        self.config_path = self.directory / "client.json"

    def run_lab_command(self, *arguments):
        command = [BIN_DIRECTORY / "twinstore-lab", *arguments, "--dir", self.directory]
        process = subprocess.run(command, capture_output=True, text=True, timeout=180)
        if process.returncode != 0:
            raise RuntimeError(f"twinstore-lab {arguments} exited with {process.returncode}: {process.stderr[-500:]}")

    def inject_fault(self, *arguments):
        self.run_lab_command("fault", *arguments)

    def read_config(self):
        config = json.loads(self.config_path.read_text())
        for field in ("ca_file", "crl_file"):
            if config.get(field):
                config[field] = str(self.directory / config[field])
        return config

    def write_config(self, name, **overrides):
        path = self.directory.parent / name
        path.write_text(json.dumps(self.read_config() | overrides))
        return path

    def make_cli_command(self, *arguments, config_path=None):
        return [
            str(item) for item in (BIN_DIRECTORY / "twinstore", *arguments, "--config", config_path or self.config_path)
        ]

    def run_cli(self, *arguments, config_path=None, timeout=120):
        command = self.make_cli_command(*arguments, config_path=config_path)
        return subprocess.run(command, capture_output=True, text=True, timeout=timeout)

    def import_records(self, prefix, record_count, value_bytes=10):
        path = self.directory.parent / "records.csv"
        rows = (f"{prefix}{index:08},{'x' * value_bytes}\n" for index in range(record_count))
        path.write_text("key,value\n" + "".join(rows))
        process = self.run_cli("import", path)
        if process.returncode != 0:
            raise RuntimeError(f"import exited with {process.returncode}: {process.stderr[-500:]}")

    def make_node_command(self, name, source, *arguments):
        """Returns the command that runs `source`, an ES module in which `twinstore` is the TypeScript client."""
        module_path = ROOT / "clients/typescript/dist/src/index.js"
        if not module_path.exists():
            raise RuntimeError("run `npm ci && npm run build` in clients/typescript first")
        path = self.directory.parent / name
        path.write_text(f'import * as twinstore from "{module_path.as_uri()}";\n{source}')
        return ["node", str(path), *map(str, arguments)]


@contextlib.contextmanager
def start_lab(*options, nodes_per_site=2):
    with tempfile.TemporaryDirectory(prefix="twinstore-") as directory:
        lab = Lab(Path(directory) / "lab")
        try:
            group_count = min(nodes_per_site, 4)
            lab.run_lab_command(
                "up", "--nodes-per-site", str(nodes_per_site), "--disk-groups", str(group_count), *options
            )
            yield lab
        finally:
            with contextlib.suppress(RuntimeError):
                lab.run_lab_command("down", "--destroy")


class TcpProxy:
    """Relays loopback connections to `target_url`. `filter_chunk(is_reply, chunk)` may sleep; False closes the "
    "connection."""

    def __init__(self, target_url, filter_chunk=lambda is_reply, chunk: True):
        target = urlsplit(target_url)
        self._target = (target.hostname, target.port)
        self.filter_chunk = filter_chunk
        self._listener = socket.create_server((target.hostname, 0), backlog=512)
        self.url = f"https://{target.hostname}:{self._listener.getsockname()[1]}"
        threading.Thread(target=self._accept_connections, daemon=True).start()

    def _accept_connections(self):
        while True:
            client, _ = self._listener.accept()
            try:
                server = socket.create_connection(self._target)
            except OSError:
                client.close()
                continue
            for connection in (client, server):
                connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
            for source, destination, is_reply in ((client, server, False), (server, client, True)):
                threading.Thread(target=self._relay_chunks, args=(source, destination, is_reply), daemon=True).start()

    def _relay_chunks(self, source, destination, is_reply):
        with contextlib.suppress(OSError):
            while (chunk := source.recv(65536)) and self.filter_chunk(is_reply, chunk):
                destination.sendall(chunk)
        for connection in (source, destination):
            with contextlib.suppress(OSError):
                connection.shutdown(socket.SHUT_RDWR)


def wait_until(predicate, timeout_seconds, description):
    deadline = time.monotonic() + timeout_seconds
    while not predicate():
        if time.monotonic() > deadline:
            raise RuntimeError(f"timeout after {timeout_seconds} s: {description}")
        time.sleep(0.2)


def run_check(check):
    """`check` returns True if the bug shows."""
    try:
        has_bug = check()
    except Exception:
        traceback.print_exc()
        print("SET-UP FAILED")
        sys.exit(2)
    print("BUG" if has_bug else "OK")
    sys.exit(1 if has_bug else 0)
