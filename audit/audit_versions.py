"""Checks that conditions and snapshots match the records' states in commit timestamp order.

The dependency graph cannot tell which deletion a read of an absent record saw, and omits keys that receive adds.
Replaying the writes by version covers both.
"""

import bisect
import math
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass, field

from audit_history import RESTORE, History, Json, Transaction
from audit_records import Access, Violation, apply_writes


@dataclass
class Timeline:
    """A record's value from each commit timestamp on. None means absent."""

    timestamps: list[int] = field(default_factory=lambda: [0])
    values: list[Json | None] = field(default_factory=lambda: [None])

    def find_index(self, timestamp: float) -> int:
        return bisect.bisect_right(self.timestamps, timestamp) - 1

    def get_version(self, index: int) -> int:
        return 0 if self.values[index] is None else self.timestamps[index]

    def find_next_match(self, read: Access, timestamp: float) -> float:
        """Returns the lowest timestamp from `timestamp` on at which the record equals `read`, or infinity."""
        first_index = self.find_index(max(timestamp, read.version))
        for index in range(first_index, first_index + 1 if read.version else len(self.timestamps)):
            if self.get_version(index) == read.version and (read.is_condition or self.values[index] == read.value):
                return max(timestamp, self.timestamps[index])
        return math.inf


def build_timelines(accesses: list[Access]) -> dict[str, Timeline]:
    writes_by_key = defaultdict(list)
    for write in sorted((access for access in accesses if access.is_write), key=lambda write: write.version):
        writes_by_key[write.key].append(write)
    timelines: dict[str, Timeline] = defaultdict(Timeline)
    for key, writes in writes_by_key.items():
        for write, _, value in apply_writes(writes):
            timelines[key].timestamps.append(write.version)
            timelines[key].values.append(value)
    return timelines


def check_snapshot(reads: list[Access], timelines: dict[str, Timeline]) -> Iterator[Violation]:
    """Checks that one timestamp exists at which every record equals its read."""
    previous_timestamp: float = -1
    timestamp: float = max(read.version for read in reads)
    while previous_timestamp != timestamp:
        previous_timestamp = timestamp
        for read in reads:
            if (match := timelines[read.key].find_next_match(read, timestamp)) == math.inf:
                promise = "serializable" if read.is_condition else "consistent-scan"
                yield promise, f"{read.describe_access()}, but its other reads need timestamp {timestamp} or later"
                return
            timestamp = match


def check_restores(history: History, accesses: list[Access]) -> Iterator[Violation]:
    """Checks that each restored moment has exactly the transactions up to its version."""
    restores = [call for call in history.calls if call.method == RESTORE]
    timelines = build_timelines(accesses if restores else [])
    for call in restores:
        values, version = {record["key"]: record["value"] for record in call.response["records"]}, call.request["at"]
        for key in sorted(values.keys() | timelines.keys()):
            if values.get(key) != (expected := timelines[key].values[timelines[key].find_index(version)]):
                yield "restored-moment", f"{key} is {values.get(key)} at version {version}; expected {expected}"


def check_version_order(accesses: list[Access], transactions: dict[str, Transaction]) -> Iterator[Violation]:
    unresolved = [transaction for transaction in transactions.values() if transaction.is_unresolved]
    unknown_keys = {mutation["key"] for transaction in unresolved for mutation in transaction.request["mutations"]}
    timelines = build_timelines(accesses)
    commit_timestamps = {access.source: access.version for access in accesses if access.is_write}
    snapshots = defaultdict(list)
    for read in accesses:
        if not read.is_atomic or read.key in unknown_keys:
            continue
        if read.source not in commit_timestamps:
            snapshots[read.source].append(read)
            continue
        timeline, timestamp = timelines[read.key], commit_timestamps[read.source]
        if (version := timeline.get_version(timeline.find_index(timestamp - 1))) != read.version:
            yield "serializable", f"{read.describe_access()}, but it had version {version} before commit {timestamp}"
    for reads in snapshots.values():
        yield from check_snapshot(reads, timelines)
