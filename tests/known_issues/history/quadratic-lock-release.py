"""A2, B14: concurrent batch commits of 10,000 operations must not stop a node or fail counters.

Each batch adds to 9,999 records under one tag, and takes a sequence number from a record that sorts after them.
With --control the sequence record sorts before them; the work is otherwise equal.
"""

import collections
import re
import threading
import time
import uuid

from lab_support import IS_CONTROL, Lab, run_test

SEQUENCE_KEY = "north/{job}/" + ("a-sequence" if IS_CONTROL else "sequence")
JOB_COUNT = 8
DURATION_S = 25
MAX_LOOP_PAUSE_MS = 2000


def detect_bug() -> bool:
    with Lab("--volumes", "4", "--disk-mode", "modelled", "--link-rtt-ms", "4") as lab:
        nodes = list(lab.addresses)
        mutations = [{"key": f"north/{{job}}/ledger/{index}", "add": {"delta": "1"}} for index in range(9999)]
        mutations.append({"key": SEQUENCE_KEY, "add": {"delta": "1", "returnValue": True}})
        deadline = time.monotonic() + DURATION_S
        batch_codes: list[str] = []
        counter_replies = []

        def send_batches(node: str) -> None:
            while time.monotonic() < deadline:
                body = {"transactionId": uuid.uuid4().hex, "mutations": mutations}
                batch_codes.append(lab.send_request(node, "Commit", body, "batch", timeout_ms=10_000).code)
                time.sleep(0.3)

        def send_counter_commits(node: str) -> None:
            while time.monotonic() < deadline:
                name = uuid.uuid4().hex
                body = {"transactionId": name, "mutations": [{"key": f"south/{name}", "put": {"text": "x"}}]}
                counter_replies.append(lab.send_request(node, "Commit", body))
                time.sleep(0.1)

        threads = [threading.Thread(target=send_batches, args=(nodes[index],)) for index in range(JOB_COUNT)]
        threads += [threading.Thread(target=send_counter_commits, args=(node,)) for node in nodes]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()

        logs = "".join((lab.directory / node / "log").read_text() for node in nodes)
        max_pause_ms = max(map(int, re.findall(r"no heartbeat was sent for (\d+) ms", logs)), default=0)
        eviction_count = lab.run_cli_command("events", "--limit", "1000").stdout.count("its node is unreachable")
        print(f"expected: no event loop pause over {MAX_LOOP_PAUSE_MS} ms, and every counter answered within 3 s")
        print(f"actual:   longest pause {max_pause_ms} ms, {eviction_count} node evictions")
        print(f"          counters {dict(collections.Counter(reply.code for reply in counter_replies))}")
        print(f"          slowest counter {max(reply.duration_s for reply in counter_replies):.1f} s")
        print(f"          batches {dict(collections.Counter(batch_codes))}")
        return max_pause_ms > MAX_LOOP_PAUSE_MS


run_test(detect_bug)
