"""The open snapshots of one report-only token with a prefix stop every batch export of the keyspace.

The token opens snapshots of its own prefix until it gets a busy reply, and reads each once. --control closes each
snapshot after its read.
"""

import contextlib
import dataclasses
import json
import subprocess
import time

from lab_fixture import IS_CONTROL, Lab, run_script
from twinstore import Client, ClientConfig, TwinstoreError

MAX_SNAPSHOT_COUNT = 130
EXPORT_TIMEOUT_S = 90
RENEWAL_INTERVAL_S = 15


def check_export() -> bool:
    with Lab() as lab:
        # Over one page of an export.
        lab.put_records("load", [f"north/office17/plate{index:05}" for index in range(12_000)])
        options = ("--role", "reader", "--prefix", "north/office9/", "--highest-priority", "report", "--json")
        token = json.loads(lab.require_command("token", "create", "office9", *options))["token"]
        client = Client(dataclasses.replace(ClientConfig.read_file(lab.config_path), token=token), timeout=5)
        snapshots = []
        with contextlib.suppress(TwinstoreError):
            while len(snapshots) < MAX_SNAPSHOT_COUNT:
                snapshots.append(client.open_snapshot(["north/office9/"]))
                snapshots[-1].aggregate("north/office9/")
                if IS_CONTROL:
                    snapshots[-1].close()
        print(f"the report token opened {len(snapshots)} snapshots")
        start_time = time.monotonic()
        command = lab.make_cli_command("export", "north/office17/", "--priority", "batch", "--output", "north.jsonl")
        export = lab.start_process(*command, cwd=lab.root_directory, stderr=subprocess.DEVNULL)
        while export.poll() is None and time.monotonic() < start_time + EXPORT_TIMEOUT_S:
            for snapshot in [] if IS_CONTROL else snapshots:
                with contextlib.suppress(TwinstoreError):
                    snapshot.renew()
            with contextlib.suppress(subprocess.TimeoutExpired):
                export.wait(RENEWAL_INTERVAL_S)
        exit_code = export.poll()
        print(f"export after {time.monotonic() - start_time:.0f} s: exit code {exit_code}; {lab.describe_health()}")
        print("batch scan:", lab.send_request(None, "Scan", {"prefix": "north/office17/", "limit": 10}, "batch"))
        return exit_code != 0


run_script(check_export)
