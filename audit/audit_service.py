"""Checks of availability, refusals and durability labels against the fault windows."""

import itertools
from collections import Counter, defaultdict
from collections.abc import Iterator
from functools import partial

from audit_client import Client, Cluster
from audit_feed import is_expiry
from audit_history import (
    ALREADY_EXISTS,
    BROKEN,
    NO_REPLY,
    NOT_SENT,
    OK,
    OTHER_OUTCOME_KEY,
    PENDING,
    Call,
    History,
    Json,
    Transaction,
    Window,
    get_time,
)
from audit_load import Worker, make_put, make_transaction_id
from audit_records import Violation

MAX_GAP_S = 30
PROBE_INTERVAL_S = 0.4
PROBE_TIMEOUT_MS = 1000
# The longest detection time in docs/failover.md is that of a hung disk in an overloaded cluster: 1 s + 3 s.
STATUS_GRACE_S = 4.0
# A fault command may return before its signal is handled, and takes time before it returns.
WINDOW_MARGIN_S = 0.5
# docs/api.md: the disks of a returned site rejoin the write sets within a few seconds.
REJOIN_S = 10
EXPECTED_RESULTS = frozenset(
    {OK, NOT_SENT, BROKEN, NO_REPLY, PENDING, "resource_exhausted", "unavailable", "deadline_exceeded", "unknown"}
)

_MASK = 2**64 - 1
_PRIMES = (0x9E3779B185EBCA87, 0xC2B2AE3D27D4EB4F, 0x165667B19E3779F9, 0x85EBCA77C2B2AE63, 0x27D4EB2F165667C5)


def hash_key(key: str) -> int:
    """Returns XXH64 with seed 0, for a key under 32 bytes."""

    def rotate_and_multiply(value: int, bit_count: int, factor: int) -> int:
        value &= _MASK
        return (value << bit_count | value >> 64 - bit_count) * factor & _MASK

    data = key.encode()
    if len(data) >= 32:
        raise ValueError(f"key {key} has {len(data)} bytes; the limit is 31")
    prime1, prime2, prime3, prime4, prime5 = _PRIMES
    state = prime5 + len(data)
    while len(data) >= 8:
        lane, data = rotate_and_multiply(int.from_bytes(data[:8], "little") * prime2, 31, prime1), data[8:]
        state = rotate_and_multiply(state ^ lane, 27, prime1) + prime4
    if len(data) >= 4:
        lane, data = int.from_bytes(data[:4], "little") * prime1, data[4:]
        state = rotate_and_multiply(state ^ lane, 23, prime2) + prime3
    for byte in data:
        state = rotate_and_multiply(state ^ byte * prime5, 11, prime1)
    state &= _MASK
    state = (state ^ state >> 33) * prime2 & _MASK
    state = (state ^ state >> 29) * prime3 & _MASK
    return state ^ state >> 32


def make_probe_workers(cluster: Cluster) -> list[Worker]:
    """Returns a writer of new records for each volume, so that the gaps do not depend on contended keys."""

    def insert_probe(keyspace: str, index: int, volume_count: int, client: Client) -> None:
        ids = iter(make_transaction_id, None)
        text = next(text for text in ids if hash_key(f"{keyspace}/audit/r/{text}") % volume_count == index)
        request = {"transactionId": text, "mutations": [make_put(f"{keyspace}/audit/r/{text}", text)]}
        client.send_request("Commit", request, timeout_ms=PROBE_TIMEOUT_MS)

    status_client = Client(cluster, cluster.urls)
    status = status_client.retry_request("GetStatus", {}, get_time() + MAX_GAP_S).response
    status_client.close_connections()
    return [
        (Client(cluster, cluster.urls), [partial(insert_probe, keyspace, index, volume_count)], PROBE_INTERVAL_S)
        for keyspace, volume_count in Counter(volume["keyspace"] for volume in status["volumes"]).items()
        for index in range(volume_count)
    ]


def get_first_status(history: History) -> Json:
    return next(call.response for call in history.calls if call.method == "GetStatus" and call.response.get("volumes"))


def count_keyspace_volumes(history: History) -> Counter[str]:
    return Counter(volume["keyspace"] for volume in get_first_status(history)["volumes"])


def list_written_volumes(transaction: Transaction, volume_counts: Counter[str]) -> set[tuple[str, int]]:
    """Returns the keyspace and index of each volume in which `transaction` mutates a key without a tag."""
    keys = [(mutation["key"].partition("/")[0], mutation["key"]) for mutation in transaction.request["mutations"]]
    return {(keyspace, hash_key(key) % volume_counts[keyspace]) for keyspace, key in keys if "{" not in key}


def measure_gap(times: list[float], outages: list[Window]) -> tuple[float, float]:
    """Returns the length and start of the longest interval without one of `times`, outside `outages`."""
    points = sorted([*times, *(bound for window in outages for bound in (window.start, window.end))])
    return max(
        (end - start, start)
        for start, end in itertools.pairwise(points)
        if times[0] <= start <= end <= times[-1]
        and not any(window.start <= start and end <= window.end for window in outages)
    )


def list_commit_times(history: History, transactions: dict[str, Transaction]) -> dict[tuple[str, int], list[float]]:
    """Returns, for each volume, the sorted times at which it acknowledged a new counter write."""
    volume_counts = count_keyspace_volumes(history)
    commit_times = defaultdict(list)
    for transaction in transactions.values():
        if transaction.is_committed and transaction.attempts[0].priority == "counter":
            for volume in list_written_volumes(transaction, volume_counts):
                commit_times[volume].append(transaction.replies[0].end)
    return defaultdict(list, {volume: sorted(times) for volume, times in commit_times.items()})


def measure_longest_gap(history: History, transactions: dict[str, Transaction]) -> tuple[float, float, str]:
    """Returns the length and start of the longest interval in which a volume acknowledged no new counter write."""
    volume_counts, commit_times = count_keyspace_volumes(history), list_commit_times(history, transactions)
    starts = [transaction.attempts[0].start for transaction in transactions.values()]
    load_start, load_end = min(starts), max(starts)
    outages = [window for window in history.windows if window.is_outage]
    gaps = []
    for keyspace, volume_count in volume_counts.items():
        for index in range(volume_count):
            times = sorted(time for time in commit_times[keyspace, index] if time < load_end)
            gaps.append((*measure_gap([load_start, *times, load_end], outages), f"{keyspace}[{index}]"))
    return max(gaps)


def check_replies(history: History) -> Iterator[Violation]:
    node_names = {node["clientUrl"]: node["name"] for node in get_first_status(history)["nodes"]}
    for call in history.calls:
        description = f"{call.priority} {call.method} {call.id} to {node_names[call.url]} at {call.start:.3f}"
        # check_shared_ids and check_feeds judge used ids and expired feeds.
        is_expected = (
            call.is_type_error
            or (call.method, call.result)
            in (("Scan", "aborted"), ("Commit", ALREADY_EXISTS), ("Commit", OTHER_OUTCOME_KEY))
            or is_expiry(call)
        )
        if call.result not in EXPECTED_RESULTS and not is_expected:
            yield "explicit-refusal", f"{description} got an undocumented error: {call.response}"
        if call.result == "resource_exhausted" and not call.has_retry_after:
            yield "explicit-refusal", f"{description} was busy without Retry-After"
        if call.result == NO_REPLY and not any(
            node_names[call.url].startswith(tuple(window.silent_nodes))
            for window in history.windows
            if window.start - WINDOW_MARGIN_S < call.end and call.start < window.end + WINDOW_MARGIN_S
        ):
            yield "explicit-refusal", f"{description} got no reply in {call.end - call.start:.1f} s"


def is_snapshot_refusal(call: Call) -> bool:
    return call.result == "resource_exhausted" and "open snapshots" in call.response["message"]


def spans_site_failure(history: History, start: float, end: float) -> bool:
    """Whether the period overlaps a site failure, an outage or the rejoining after one."""
    return any(
        window.start - STATUS_GRACE_S < end and start < window.end + REJOIN_S
        for window in history.windows
        if window.is_single_site or window.is_outage
    )


def check_durability(history: History, transactions: dict[str, Transaction]) -> Iterator[Violation]:
    windows = [window for window in history.windows if window.is_single_site]
    for transaction in transactions.values():
        if not transaction.is_committed:
            continue
        labels = [reply.response.get("durability") for reply in transaction.outcome_reports]
        # A report is a lower bound, which may change only if a site failed while the record was in flight. Volumes log
        # it within 100 ms of the first report, and spans_site_failure allows STATUS_GRACE_S for that.
        end = transaction.outcome_reports[0].end
        if len(set(labels)) > 1 and not spans_site_failure(history, transaction.start, end):
            yield "durability-label", f"transaction {transaction.id} has durabilities {labels}"
        for reply in transaction.outcome_reports:
            label = reply.response.get("durability")
            if label not in ("DURABILITY_TWO_SITES", "DURABILITY_TWO_DISK_GROUPS"):
                yield "durability-label", f"transaction {transaction.id} has durability {label}"
            for window in windows:
                is_inside = window.start + WINDOW_MARGIN_S < transaction.start and reply.end < window.end
                if is_inside and label == "DURABILITY_TWO_SITES":
                    yield "durability-label", f"transaction {transaction.id} has {label} during {window.description}"


def count_unexplained_labels(history: History, transactions: list[Transaction]) -> int:
    """Counts the first replies without DURABILITY_TWO_SITES, outside site failures, outages and the rejoining."""
    return sum(
        not spans_site_failure(history, start, reply.end)
        for start, reply in ((transaction.start, transaction.replies[0]) for transaction in transactions)
        if reply.response.get("durability") != "DURABILITY_TWO_SITES"
    )
