"""A1, B7, G11: a node whose map is behind must not answer invalid_argument for a keyspace that holds records.

A node is paused while a keyspace is added and written. With --control the keyspace is added before the pause.
"""

import time
from concurrent.futures import ThreadPoolExecutor
from threading import Barrier

from lab_support import IS_CONTROL, Lab, Reply, run_test

PAUSED_NODE = "south-03"
ROUND_COUNT = 3


def run_round(lab: Lab, keyspace: str) -> dict[str, Reply]:
    key = f"{keyspace}/record"
    commit = {"transactionId": keyspace, "mutations": [{"key": key, "add": {"delta": "1"}}]}
    requests = {"Get": {"keys": [key]}, "Commit": commit, "GetTransaction": {"transactionId": keyspace, "key": key}}
    barrier = Barrier(len(requests) + 1, timeout=60)

    def send_during_pause(method: str) -> Reply:
        lab.retry_request(PAUSED_NODE, "GetRoutes", {})  # Opens this thread's connection.
        barrier.wait()
        barrier.wait()
        return lab.send_request(PAUSED_NODE, method, requests[method])

    def add_keyspace() -> None:
        lab.run_cli_command("keyspace", "add", keyspace, "--volumes", "1").check_returncode()
        lab.retry_request("north-01", "Commit", commit)

    with ThreadPoolExecutor(len(requests)) as executor:
        futures = {method: executor.submit(send_during_pause, method) for method in requests}
        barrier.wait()
        if IS_CONTROL:
            add_keyspace()
            time.sleep(1)
        lab.inject_fault("pause", f"node:{PAUSED_NODE}")
        time.sleep(2)
        if not IS_CONTROL:
            add_keyspace()
        barrier.wait()
        time.sleep(0.2)
        lab.inject_fault("resume", f"node:{PAUSED_NODE}")
        return {method: future.result() for method, future in futures.items()}


def detect_bug() -> bool:
    with Lab("--nodes-per-site", "3", "--disk-groups", "3", "--volumes", "1", "--disk-mode", "modelled") as lab:
        print("expected: the committed record or outcome, or a retryable error")
        for index in range(ROUND_COUNT):
            replies = run_round(lab, f"permits{index}")
            for method, reply in replies.items():
                print(f"actual: {method}: {reply.describe()[:110]}")
            if any(reply.code == "invalid_argument" for reply in replies.values()):
                return True
        return False


run_test(detect_bug)
