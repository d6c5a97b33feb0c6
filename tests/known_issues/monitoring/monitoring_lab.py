# ruff: noqa: ANN001, ANN002, ANN003, ANN201, ANN202, ANN204
"""A temporary lab with `twinstore alert`, a loopback webhook and Prometheus. Run from a checkout's root."""

import dataclasses
import http.server
import json
import os
import shutil
import signal
import socket
import ssl
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import urllib.request
from pathlib import Path

sys.dont_write_bytecode = True
BIN_DIRECTORY = Path("build/release/bin").absolute()
sys.path.insert(0, str(Path("clients/python").absolute()))

from twinstore import Add, Client, ClientConfig, Put, TwinstoreError  # noqa: E402,F401

# SIGTERM unwinds the stack, so that the lab is destroyed.
signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
START_TIME = time.monotonic()


class SetupError(Exception):
    """A step before the checked behaviour failed."""


def log_message(message):
    print(f"[{time.monotonic() - START_TIME:6.1f}] {message}", flush=True)


def wait_until(predicate, timeout_seconds, interval_seconds=0.25):
    """Returns the first true result of `predicate`, or None after `timeout_seconds`."""
    deadline = time.monotonic() + timeout_seconds
    while not (result := predicate()):
        if time.monotonic() > deadline:
            return None
        time.sleep(interval_seconds)
    return result


def require_until(predicate, timeout_seconds, description):
    result = wait_until(predicate, timeout_seconds)
    if not result:
        raise SetupError(f"timeout of {timeout_seconds} s while waiting for {description}")
    return result


def get_codes(status):
    """Returns the health codes of a status response or of a webhook body."""
    return sorted(finding["code"] for finding in status.get("findings", []))


class Webhook:
    """An HTTPS server on loopback. `posts` holds the bodies that it answered with status 200."""

    def __init__(self, directory):
        self.posts = []
        self.mode = "accept"  # Or "refuse" (status 503), or "hang" (no response).
        self.ca_file = directory / "webhook.pem"
        key_file = directory / "webhook.key"
        command = "openssl req -x509 -newkey rsa:2048 -nodes -subj /CN=webhook -addext subjectAltName=IP:127.0.0.1"
        subprocess.run([*command.split(), "-keyout", key_file, "-out", self.ca_file], check=True, capture_output=True)
        webhook = self

        class Handler(http.server.BaseHTTPRequestHandler):
            def do_POST(self):
                body = json.loads(self.rfile.read(int(self.headers["content-length"])))
                mode = webhook.mode
                if mode == "hang":
                    self.rfile.read(1)
                    return
                if mode == "accept":
                    log_message(f"webhook: {body['health']} {get_codes(body)}")
                    webhook.posts.append(body)
                self.send_response(200 if mode == "accept" else 503)
                self.send_header("content-length", "0")
                self.end_headers()

            def log_message(self, *_):
                pass

        server = http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler)
        server.handle_error = lambda *_: None
        context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
        context.load_cert_chain(self.ca_file, key_file)
        server.socket = context.wrap_socket(server.socket, server_side=True)
        self.url = f"https://127.0.0.1:{server.server_port}/secret-path"
        threading.Thread(target=server.serve_forever, daemon=True).start()


class Lab:
    def __init__(self, options):
        self.options = options.split()
        self.root = Path(tempfile.mkdtemp(prefix="twinstore-monitoring-"))
        self.directory = self.root / "lab"
        self.environment = {**os.environ, "TWINSTORE_CONFIG": str(self.directory / "client.json")}
        self.extra_processes = []

    def __enter__(self):
        try:
            self.run_lab("up", *self.options)
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_):
        for process in self.extra_processes:
            process.kill()
            process.wait()
        command = [BIN_DIRECTORY / "twinstore-lab", "down", "--destroy", "--dir", self.directory]
        subprocess.run(command, capture_output=True, check=False)
        shutil.rmtree(self.root, ignore_errors=True)

    def run_lab(self, *arguments):
        command = [BIN_DIRECTORY / "twinstore-lab", *arguments, "--dir", self.directory]
        result = subprocess.run(command, capture_output=True, text=True, check=False, timeout=200)
        if result.returncode != 0:
            raise SetupError(f"twinstore-lab {arguments} exited with {result.returncode}: {result.stderr[-1500:]}")

    def inject_fault(self, action, *targets):
        for target in targets:
            log_message(f"fault {action} {target}")
            self.run_lab("fault", action, *target.split())

    def run_command(self, line, expected_exit_code=None):
        """Runs `twinstore LINE`. Standard error is merged into `stdout`."""
        result = subprocess.run(
            [BIN_DIRECTORY / "twinstore", *line.split()],
            stdout=subprocess.PIPE,
            stderr=subprocess.STDOUT,
            text=True,
            env=self.environment,
            cwd=self.root,
            check=False,
            timeout=120,
        )
        if expected_exit_code is not None and result.returncode != expected_exit_code:
            raise SetupError(f"twinstore {line} exited with {result.returncode}: {result.stdout[-1500:]}")
        return result

    def start_process(self, command, log_name, **options):
        with (self.root / log_name).open("a") as log_file:
            process = subprocess.Popen(
                command, stdout=log_file, stderr=log_file, env=self.environment, cwd=self.root, **options
            )
        self.extra_processes.append(process)
        return process

    def start_command(self, line, log_name, **options):
        return self.start_process([BIN_DIRECTORY / "twinstore", *line.split()], log_name, **options)

    def start_alert(self, options=""):
        """Starts `twinstore alert`, and returns its Webhook after the first post."""
        webhook = Webhook(self.root)
        self.start_command(f"alert --webhook {webhook.url} --webhook-ca-file {webhook.ca_file} {options}", "alert.log")
        require_until(lambda: webhook.posts, 20, "the first post")
        return webhook

    def start_prometheus(self):
        """Starts Prometheus with the shipped rules. Returns a function that lists its pending and firing alerts."""
        config = json.loads((self.directory / "client.json").read_text())
        targets = [url.removeprefix("https://") for urls in config["sites"].values() for url in urls]
        job = {
            "job_name": "twinstore",
            "scheme": "https",
            "authorization": {"credentials": config["token"]},
            "tls_config": {"ca_file": str(self.directory / config["ca_file"])},
            "static_configs": [{"targets": targets}],
        }
        settings = {
            "global": {"scrape_interval": "5s", "evaluation_interval": "5s"},
            "rule_files": [str(Path("deploy/prometheus/alerts.yml").absolute())],
            "scrape_configs": [job],
        }
        (self.root / "prometheus.yml").write_text(json.dumps(settings))
        with socket.create_server(("127.0.0.1", 0)) as listener:
            address = f"127.0.0.1:{listener.getsockname()[1]}"
        self.start_process(
            [
                "prometheus",
                "--config.file=prometheus.yml",
                "--storage.tsdb.path=tsdb",
                f"--web.listen-address={address}",
            ],
            "prometheus.log",
        )
        opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))

        def fetch_data(path):
            with opener.open(f"http://{address}/api/v1/{path}", timeout=5) as response:
                return json.load(response)["data"]

        def is_scraping():
            try:
                return len(fetch_data("query?query=twinstore_health")["result"]) == len(targets)
            except OSError:
                return False

        def list_alerts():
            alerts = fetch_data("alerts")["alerts"]
            return sorted({(a["labels"]["alertname"], a["labels"].get("code", ""), a["state"]) for a in alerts})

        require_until(is_scraping, 40, "the first scrape")
        return list_alerts

    def get_status(self, options=""):
        try:
            return json.loads(self.run_command(f"status --json {options}").stdout)
        except ValueError:
            return {}

    def wait_until_healthy(self, timeout_seconds=60):
        def get_healthy_status():
            status = self.get_status()
            return status.get("health") == "HEALTH_OK" and status

        return require_until(get_healthy_status, timeout_seconds, "HEALTH_OK")

    def create_client(self, home_site="", **options):
        config = ClientConfig.read_file(self.directory / "client.json")
        return Client(dataclasses.replace(config, home_site=home_site), **options)

    def get_process_id(self, name):
        return int((self.directory / name / "pid").read_text().split()[0])


def run_main(check):
    """`check(is_control)` returns True if the system behaves. Exits with 0, 1 (bug) or 2 (set-up failed)."""
    try:
        is_correct = check("--control" in sys.argv[1:])
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("PASS" if is_correct else "FAIL")
    sys.exit(0 if is_correct else 1)
