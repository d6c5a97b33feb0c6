"""Checks of the status replies against the fault windows, and against the commits around them."""

import bisect
from collections import defaultdict
from collections.abc import Iterator

from audit_history import OK, Call, History, Transaction
from audit_records import Violation
from audit_service import STATUS_GRACE_S, count_keyspace_volumes, list_commit_times, list_written_volumes

# docs/lab.md: a slow node is named within 5 s.
SLOW_NODE_GRACE_S = 5.0
# docs/monitoring.md: a volume is stopped once its owner has not served it for a second.
STOP_DELAY_S = 1.0
# This many failed writes, and no commit, show that a volume is not served.
MIN_FAILURE_COUNT = 3


def check_copies(history: History, call: Call) -> Iterator[str]:
    down_disks = tuple(
        prefix
        for window in history.windows
        if window.start + STATUS_GRACE_S < call.start and call.end < window.end
        for prefix in window.down_disks
    )
    volumes, commit_logs = call.response.get("volumes", []), call.response.get("commitLogs", [])
    for volume in volumes + commit_logs:
        working_disks = [
            replica["disk"]
            for replica in volume.get("replicas", [])
            if replica.get("state") == "REPLICA_STATE_IN_SYNC" and not replica["disk"].startswith(down_disks)
        ]
        is_ok = "HEALTH_OK" in (call.response.get("health"), volume.get("health"))
        claimed_count = max(volume.get("healthyCopies", 0), volume["targetCopies"] if is_ok else 0)
        if claimed_count > len(working_disks):
            yield f"claims {claimed_count} copies of volume {volume.get('id', 0)}; {working_disks} work"
    survivable_count = max((volume.get("survivableFailureCount", 0) for volume in volumes), default=0)
    if any(log.get("survivableFailureCount", 0) < survivable_count for log in commit_logs):
        yield f"claims that a volume survives {survivable_count} failures, and a commit log fewer"
    if volumes and not commit_logs:
        yield "lists volumes and no commit log"


def check_slow_nodes(history: History, call: Call) -> Iterator[str]:
    findings = call.response.get("findings", [])
    names = [name for finding in findings if finding["code"] == "NODES_SLOW" for name in finding["names"]]
    for window in history.windows:
        is_inside = window.start + SLOW_NODE_GRACE_S < call.start and call.end < window.end
        if is_inside and window.slow_node and window.slow_node not in names:
            yield f"names {names} as slow; expected {window.slow_node}"


def count_between(times: list[float], start: float, end: float) -> int:
    return bisect.bisect(times, end) - bisect.bisect(times, start)


def check_counter_service(history: History, transactions: dict[str, Transaction]) -> Iterator[tuple[Call, str]]:
    """`SERVED` is wrong while a volume fails every write, and `STOPPED` while every volume commits each second."""
    volume_counts, commit_times = count_keyspace_volumes(history), list_commit_times(history, transactions)
    failure_times: dict[tuple[str, int], list[float]] = defaultdict(list)
    for transaction in transactions.values():
        if len(volumes := list_written_volumes(transaction, volume_counts)) == 1:
            failed = (call for call in transaction.attempts if call.result in ("unavailable", "deadline_exceeded"))
            failure_times[volumes.pop()] += [call.end for call in failed]
    for times in failure_times.values():
        times.sort()
    for call in list_status_calls(history):
        state, start = call.response.get("counters", {}).get("state"), call.start - STATUS_GRACE_S
        if state == "SERVICE_STATE_SERVED":
            for volume, times in failure_times.items():
                is_failing = count_between(times, start, call.start - STOP_DELAY_S) >= MIN_FAILURE_COUNT
                if is_failing and not count_between(commit_times[volume], start, call.end + STATUS_GRACE_S):
                    yield call, f"claims that counters are served, while volume {volume} fails every write"
        elif state == "SERVICE_STATE_STOPPED" and not call.response.get("isMapUnconfirmed"):
            starts = [start + index * STOP_DELAY_S for index in range(int((call.end - start) / STOP_DELAY_S) + 1)]
            if all(count_between(times, at, at + STOP_DELAY_S) for times in commit_times.values() for at in starts):
                yield call, "claims that counters are stopped, while every volume commits"


def list_status_calls(history: History) -> list[Call]:
    return [call for call in history.calls if call.method == "GetStatus" and call.result == OK]


def check_status(history: History, transactions: dict[str, Transaction]) -> Iterator[Violation]:
    for call in list_status_calls(history):
        name = f"status {call.id} at {call.start:.3f}"
        for finding in call.response.get("findings", []):
            if finding["code"] in ("REPLICA_MISMATCH", "MAP_CONFLICT"):
                yield "single-history", f"{name} reports {finding['message']}"
        yield from (("honest-status", f"{name} {text}") for text in check_copies(history, call))
        yield from (("slow-node", f"{name} {text}") for text in check_slow_nodes(history, call))
    for call, text in check_counter_service(history, transactions):
        yield "counter-status", f"status {call.id} at {call.start:.3f} {text}"
