"""G14: a scan that is in progress while a keyspace is added must not show half of a transaction.

Transfers move 1 from north/account to an account in the newest keyspace, so every snapshot totals 0.
With --control the keyspaces are added before the scans start.
"""

import threading
import time
import uuid

from lab_support import IS_CONTROL, Lab, run_test

KEYSPACES = ["permits", "plates", "titles"]
SCANNER_COUNT = 24


def add_keyspace(lab: Lab, name: str) -> None:
    lab.run_cli_command("keyspace", "add", name, "--volumes", "1", "--site", "north").check_returncode()


def detect_bug() -> bool:
    options = ("--nodes-per-site", "2", "--disk-groups", "2", "--volumes", "2", "--disk-mode", "modelled")
    with Lab(*options, "--link-rtt-ms", "20") as lab:
        stop_event = threading.Event()
        snapshots: list[dict[str, int]] = []

        def scan_accounts() -> None:
            while not stop_event.is_set():
                reply = lab.send_request("north-01", "Scan", {}, "batch", timeout_ms=10_000)
                if reply.code == "ok" and not reply.body["nextPageToken"]:
                    snapshots.append(
                        {record["key"]: int(record["value"]["integer"]) for record in reply.body["records"]}
                    )
                else:
                    time.sleep(0.1)

        for keyspace in KEYSPACES if IS_CONTROL else []:
            add_keyspace(lab, keyspace)
        threads = [threading.Thread(target=scan_accounts, daemon=True) for _ in range(SCANNER_COUNT)]
        for thread in threads:
            thread.start()
        time.sleep(2)
        for keyspace in KEYSPACES:
            if not IS_CONTROL:
                add_keyspace(lab, keyspace)
            mutations = [
                {"key": "north/account", "add": {"delta": "-1"}},
                {"key": f"{keyspace}/account", "add": {"delta": "1"}},
            ]
            for _ in range(60):
                lab.retry_request("north-02", "Commit", {"transactionId": uuid.uuid4().hex, "mutations": mutations})
        stop_event.set()
        for thread in threads:
            thread.join()
        if not snapshots:
            raise RuntimeError("no scan succeeded")
        unbalanced = [snapshot for snapshot in snapshots if sum(snapshot.values()) != 0]
        print(f"expected: all {len(snapshots)} scans total 0")
        print(f"actual:   {len(unbalanced)} do not", *unbalanced[:3], sep="\n  ")
        return bool(unbalanced)


run_test(detect_bug)
