# ruff: noqa: ANN001, ANN201
"""A8, G17, F2: one Commit within the API's limits must not stop the transactions of unrelated keyspaces.

No fault is injected. The Commit has 10,000 returnValue adds (10 MB) over 96 keyspaces. The nodes need several GB of
memory while the bug shows. With --control the adds do not set returnValue. --restart also restarts every process
afterwards, and probes again.
"""

import sys
import time
import uuid
from concurrent.futures import ThreadPoolExecutor

from lab_support import IS_CONTROL, Lab, run_script

KEYSPACE_COUNT = 96
PROBE_COUNT = 24
RECOVERY_TIMEOUT_S = 45


def send_probe(lab, index):
    key = f"{('north', 'south', 'state')[index % 3]}/probe/{index}"
    request = {"transactionId": uuid.uuid4().hex, "mutations": [{"key": key, "put": {"text": "value"}}]}
    return lab.send_request(lab.nodes[index % len(lab.nodes)], "Commit", request).code


def wait_for_commits(lab):
    """Returns whether three consecutive rounds of counter commits succeed within RECOVERY_TIMEOUT_S."""
    start_time, successful_round_count = time.monotonic(), 0
    with ThreadPoolExecutor(PROBE_COUNT) as executor:
        while successful_round_count < 3 and time.monotonic() < start_time + RECOVERY_TIMEOUT_S:
            commit_count = list(executor.map(lambda index: send_probe(lab, index), range(PROBE_COUNT))).count("ok")
            print(f"{time.monotonic() - start_time:3.0f} s: expected {PROBE_COUNT} commits; actual {commit_count}")
            successful_round_count = successful_round_count + 1 if commit_count == PROBE_COUNT else 0
            time.sleep(2)
    print(lab.run_cli_command("status").stdout[:600])
    return successful_round_count == 3


def check_cluster():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--disks-per-node", 1, "--volumes", 8) as lab:
        for index in range(KEYSPACE_COUNT):
            lab.run_cli_command(
                "keyspace", "add", f"office{index}", "--site", "north", "--volumes", 1
            ).check_returncode()
        time.sleep(2)
        add = {"delta": "1", "returnValue": not IS_CONTROL}
        mutations = [
            {"key": f"office{index % KEYSPACE_COUNT}/{index}/".ljust(1000, "x"), "add": add} for index in range(10000)
        ]
        request = {"transactionId": "bulk-1", "mutations": mutations}
        print("Commit:", str(lab.send_request("north-01", "Commit", request, timeout_ms=20000))[:120])
        has_recovered = wait_for_commits(lab)
        if "--restart" in sys.argv:
            lab.inject_fault("kill", "all")
            lab.inject_fault("start", "all")
            print("all processes restarted")
            wait_for_commits(lab)
        return not has_recovered


run_script(check_cluster)
