"""The audit's history file: one JSON object per line, for each API call and each fault window."""

import json
import os
import time
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = dict[str, Any]

FORMAT_VERSION = 1

# Results of a call other than the API's error codes.
OK = "ok"
NOT_SENT = "not_sent"
BROKEN = "broken_connection"
NO_REPLY = "no_reply"
PENDING = "pending"

NOT_FOUND = "OUTCOME_NOT_FOUND"
ALREADY_EXISTS = "already_exists"
# The failed_precondition of a request whose keyspace name has a commit with another outcome key.
OTHER_OUTCOME_KEY = "other_outcome_key"
USED_ID_RESULTS = (ALREADY_EXISTS, OTHER_OUTCOME_KEY)

# The method of an entry that holds the records of a restored backup.
RESTORE = "Restore"
# Different requests use each transaction id with this prefix. Their first put's text tells them apart.
SHARED_ID_PREFIX = "shared-"

# Results after which the attempt must have applied nothing.
REFUSALS = frozenset({NOT_SENT, "resource_exhausted", "unavailable", "invalid_argument", *USED_ID_RESULTS})

_CLOCK_OFFSET = time.time() - time.monotonic()


def get_time() -> float:
    """Returns seconds since 1970, monotonic within this process."""
    return _CLOCK_OFFSET + time.monotonic()


@dataclass
class Call:
    """One HTTP request and its reply. The pages of one scan or feed share `scan_id`."""

    id: str
    method: str
    url: str
    request: Json
    start: float
    end: float = float("inf")
    result: str = PENDING
    response: Json = field(default_factory=dict)
    priority: str = "counter"
    has_retry_after: bool = False
    scan_id: str = ""
    is_read_back: bool = False

    @property
    def is_type_error(self) -> bool:
        """An add met a record without an integer. That is the transaction's stored outcome."""
        return self.result == "invalid_argument" and "not an integer" in self.response["message"]


@dataclass
class Window:
    """An interval in which a fault was in force. The other fields state what the fault implies."""

    description: str
    start: float
    end: float = float("inf")
    # Name prefixes of the disks that hold no working copy.
    down_disks: list[str] = field(default_factory=list)
    # Name prefixes of the nodes that cannot reply.
    silent_nodes: list[str] = field(default_factory=list)
    # No write can reach both sites.
    is_single_site: bool = False
    # The documentation allows the service to stop.
    is_outage: bool = False
    # The node that status must name as slow.
    slow_node: str = ""


@dataclass
class History:
    calls: list[Call] = field(default_factory=list)
    windows: list[Window] = field(default_factory=list)


class Recorder:
    """Appends to a history file. Thread-safe and unbuffered, so that the file survives a killed client."""

    def __init__(self, path: Path) -> None:
        self.path = path
        self._descriptor = os.open(path, os.O_WRONLY | os.O_APPEND | os.O_CREAT, 0o644)

    def append_entry(self, entry: Call | Window) -> None:
        line = json.dumps({"format": FORMAT_VERSION, type(entry).__name__: vars(entry)}, separators=(",", ":"))
        os.write(self._descriptor, line.encode() + b"\n")


def read_history(path: Path) -> History:
    """Reads a history file. A call's later entry replaces its pending one."""
    calls: dict[str, Call] = {}
    windows = []
    with path.open() as file:
        for line_number, line in enumerate(file, 1):
            entry = json.loads(line)
            if entry.get("format") != FORMAT_VERSION:
                raise ValueError(f"{path}:{line_number}: format is {entry.get('format')}; expected {FORMAT_VERSION}")
            if "Call" in entry:
                calls[entry["Call"]["id"]] = Call(**entry["Call"])
            else:
                windows.append(Window(**entry["Window"]))
    return History(sorted(calls.values(), key=lambda call: call.start), windows)


def get_request_id(request: Json) -> str:
    is_shared = request["transactionId"].startswith(SHARED_ID_PREFIX)
    return str(request["mutations"][0]["put"]["text"] if is_shared else request["transactionId"])


@dataclass
class Transaction:
    """All attempts of one Commit with mutations, and its answered GetTransaction calls, in order of their start."""

    request: Json
    attempts: list[Call]
    lookups: list[Call] = field(default_factory=list)

    @property
    def id(self) -> str:
        return get_request_id(self.request)

    @property
    def version(self) -> int:
        """The commit timestamp of a committed transaction."""
        return int(self.replies[0].response["version"])

    @property
    def replies(self) -> list[Call]:
        return sorted((call for call in self.attempts if call.result == OK), key=lambda call: call.end)

    @property
    def outcome_reports(self) -> list[Call]:
        """The replies and the lookups that found an outcome, in order of their end."""
        found = [call for call in self.lookups if call.response["outcome"] != NOT_FOUND]
        return sorted(self.replies + found, key=lambda call: call.end)

    @property
    def is_refused(self) -> bool:
        has_type_error = any(call.is_type_error for call in self.attempts)
        has_lost_id = self.attempts[-1].result in USED_ID_RESULTS and not self.replies
        return has_type_error or has_lost_id or all(call.result in REFUSALS for call in self.attempts)

    @property
    def is_unresolved(self) -> bool:
        return not self.replies and not self.is_refused

    @property
    def is_committed(self) -> bool:
        return any(call.response["outcome"] == "OUTCOME_COMMITTED" for call in self.replies[:1])

    @property
    def start(self) -> float:
        """The start of the first attempt that was not refused."""
        return min(call.start for call in self.attempts if call.result not in REFUSALS)


def group_transactions(history: History) -> dict[str, Transaction]:
    transactions: dict[str, Transaction] = {}
    for call in history.calls:
        if call.method == "Commit" and call.request.get("mutations"):
            transactions.setdefault(get_request_id(call.request), Transaction(call.request, [])).attempts.append(call)
    for call in history.calls:
        if call.method == "GetTransaction" and call.result == OK and call.request["transactionId"] in transactions:
            transactions[call.request["transactionId"]].lookups.append(call)
    return transactions
