# ruff: noqa: ANN201
"""A node whose read log blocks must answer reads `unavailable` by their deadline, and keep committing.

A FIFO without a reader replaces the log, so open() blocks as on a hung file system. --control keeps the file.
"""

import os
import time

from guard_lab import IS_CONTROL, Lab, run_script


def check_for_bug():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--extra-topology", 'audit.read_log = "reads.log"') as lab:
        put = {"key": "north/license", "put": {"text": "valid"}}
        lab.connect().call_checked("RecordService/Commit", {"transactionId": "small", "mutations": [put]})
        log_path = lab.directory / "north-01" / "reads.log"
        if not IS_CONTROL:
            log_path.unlink()
            os.mkfifo(log_path)
        read = lab.connect(timeout=10).call("RecordService/Get", {"keys": ["north/license"]})
        photo = {"key": "north/photo", "put": {"text": "x" * 100_000}}
        commit = lab.connect(timeout=10).call("RecordService/Commit", {"transactionId": "photo", "mutations": [photo]})
        time.sleep(1)
        status = lab.get_status("south-01")
        print("expected: a reply to each request within its 3 s deadline")
        print(f"actual: Get: {read}\n        Commit of 100 KB: {commit}")
        print(f"        status: {status['health']}, {status['counters']['message']}")
        return any(reply.status == 0 or reply.seconds > 4 for reply in (read, commit))


run_script(check_for_bug)
