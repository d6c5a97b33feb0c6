"""Scenarios for the programs that run beside a cluster: the Python client library and `twinstore alert`."""

import http.server
import importlib
import json
import random
import ssl
import subprocess
import sys
import threading
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from audit_history import Json, get_time
from audit_lab import FAULT_DURATION_S, SITES, Lab
from audit_load import make_transaction_id
from audit_transfers import expect_values, run_across_fault

# docs/monitoring.md: a poll every second, and any change but a new critical code is held for 10 s.
ALERT_DELAY_S, ALERT_HOLD_S = 5, 10
SETTLE_TIMEOUT_S = 30


def increment_with_library(lab: Lab) -> None:
    """The Python client's transaction helper increments shared records across faults, and settles unknown outcomes."""
    sys.path.append(str(Path(__file__).resolve().parents[1] / "clients/python"))
    library = importlib.import_module("twinstore")
    config = library.ClientConfig.read_file(lab.directory / "client.json")
    clients = [library.Client(config, timeout=timeout_s) for timeout_s in (0.1, 0.4, 1.5)]
    prefix = "state/library/"
    incremented_keys: list[str] = []
    unknown_ids: set[str] = set()

    def increment_record(_: int) -> None:
        key, transaction_id = f"{prefix}{random.randrange(3)}", make_transaction_id()
        deadline = get_time() + SETTLE_TIMEOUT_S
        while True:
            try:
                random.choice(clients).run_transaction(
                    [key],
                    lambda records: [library.Put(key, (records[0].value or 0) + 1), library.Add(prefix + "total", 1)],
                    transaction_id=transaction_id,
                )
            except library.TwinstoreError as error:
                if error.code == "already_exists" and transaction_id in unknown_ids:
                    break
                if error.is_outcome_unknown:
                    unknown_ids.add(transaction_id)
                if transaction_id not in unknown_ids:
                    return
                if get_time() > deadline:
                    raise TimeoutError(f"{transaction_id} was not settled in {SETTLE_TIMEOUT_S} s: {error}") from error
            else:
                break
        incremented_keys.append(key)

    with ThreadPoolExecutor(12) as executor:
        for action in ("pause", "power-loss", "hang"):
            for site in SITES:
                run_across_fault(lab, action, f"site:{site}", lambda: list(executor.map(increment_record, range(24))))
    for client in clients:
        client.close()
    lab.destroy_site("south")
    counts = Counter(incremented_keys) | Counter({prefix + "total": len(incremented_keys)})
    expect_values(lab, prefix, {key: {"integer": str(count)} for key, count in counts.items()}, "the increments")
    lab.figures |= {"increments": len(incremented_keys), "settled": len(unknown_ids)}


def post_alerts(lab: Lab) -> None:
    """Disks fail until volumes are on their last copy; `twinstore alert` must post that, and then the recovery."""
    alerts: list[Json] = []

    class WebhookHandler(http.server.BaseHTTPRequestHandler):
        def do_POST(self) -> None:
            alerts.append(json.loads(self.rfile.read(int(self.headers["Content-Length"]))))
            self.send_response_only(204)
            self.end_headers()

    def wait_for_alert(text: str, timeout_s: float) -> None:
        deadline = get_time() + timeout_s
        while text not in json.dumps(alerts[-1:]):
            if get_time() > deadline:
                raise TimeoutError(f"no alert with {text} within {timeout_s} s; the last was {alerts[-1:]}")
            time.sleep(0.05)

    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(lab.directory / "north-01/certificate.pem", lab.directory / "north-01/key.pem")
    with http.server.HTTPServer(("127.0.0.1", 0), WebhookHandler) as server:
        server.socket = context.wrap_socket(server.socket, server_side=True)
        threading.Thread(target=server.serve_forever, daemon=True).start()
        options = f"--webhook https://127.0.0.1:{server.server_port}/ --webhook-ca-file ca/ca.pem --config client.json"
        with subprocess.Popen(
            [lab.cli_binary, "alert", *options.split()],
            cwd=lab.directory,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.DEVNULL,
        ) as process:
            try:
                wait_for_alert('"health": "ok"', ALERT_DELAY_S)
                with lab.allow_outage("one disk group is left"), ExitStack() as faults:
                    for target in ("site:north", "group:south-g1", "group:south-g2", "group:south-g3"):
                        faults.enter_context(lab.hold_fault("fail", target))
                    wait_for_alert("VOLUMES_ON_LAST_COPY", ALERT_DELAY_S)
                    time.sleep(FAULT_DURATION_S)
                lab.wait_until_healthy()
                wait_for_alert('"health": "ok"', ALERT_HOLD_S + ALERT_DELAY_S)
            finally:
                process.terminate()
                server.shutdown()
    lab.destroy_site("south")
