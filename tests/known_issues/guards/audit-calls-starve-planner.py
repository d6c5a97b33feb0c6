# ruff: noqa: ANN001, ANN201
"""AuditTransfer calls of a reader token must not stop the return to full redundancy.

Eight connections repeat a dry-run AuditTransfer while site south is killed and restarted.
--control sends GetStatus instead.
"""

import collections
import threading
import time

from guard_lab import IS_CONTROL, Lab, run_script, wait_until

RECOVERY_TIMEOUT = 45


def repeat_call(connection, stop_event, status_counts):
    while not stop_event.wait(0.01):
        if IS_CONTROL:
            reply = connection.call("AdminService/GetStatus", {"omitVolumes": True})
        else:
            reply = connection.call(
                "AdminService/AuditTransfer", {"kind": "KIND_EXPORT", "subject": "x", "isDryRun": True}
            )
        status_counts[reply.status] += 1


def check_for_bug():
    with Lab() as lab:
        token = lab.create_token("office17", prefixes=["north/office17/"], highestPriority="report")
        stop_event, status_counts = threading.Event(), collections.Counter()
        for _ in range(8):
            threading.Thread(
                target=repeat_call, args=(lab.connect(token=token), stop_event, status_counts), daemon=True
            ).start()
        start_time = time.monotonic()
        for node in ("south-01", "south-02"):
            lab.run_lab_command("fault", "kill", f"node:{node}")
        time.sleep(3)
        mutations = [{"key": f"south/{index}", "put": {"text": "x"}} for index in range(100)]
        lab.connect().call_checked("RecordService/Commit", {"transactionId": "during", "mutations": mutations})
        for node in ("south-01", "south-02"):
            lab.run_lab_command("fault", "start", f"node:{node}")
        restart_time = time.monotonic()
        is_healthy = wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", RECOVERY_TIMEOUT, 0.5)
        elapsed, status = time.monotonic() - restart_time, lab.get_status()
        outcome = lab.connect().call_checked("RecordService/Commit", {"transactionId": "after", "mutations": mutations})
        rate = sum(status_counts.values()) / (time.monotonic() - start_time)
        print(f"calls by HTTP status: {dict(status_counts)}, {rate:.0f} per second")
        print(f"expected: HEALTH_OK within {RECOVERY_TIMEOUT} s of the restart")
        print(f"actual: {status['health']} after {elapsed:.1f} s; a commit has {outcome['durability']}")
        print("findings:", [finding["message"] for finding in status["findings"]])
        print(
            "owners away from home:",
            status["summary"]["awayOwnerCount"],
            "syncing copies:",
            status["summary"]["syncingReplicaCount"],
        )
        stop_event.set()
        stop_time = time.monotonic()
        if not is_healthy and wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", 20):
            print(f"HEALTH_OK returned {time.monotonic() - stop_time:.1f} s after the calls stopped")
        return not is_healthy


run_script(check_for_bug)
