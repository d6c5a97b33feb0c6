"""What one run of a transaction's function has read and written."""

import contextlib
import re
import threading
from collections.abc import Callable, Iterable, Iterator
from dataclasses import dataclass, field

from .errors import TwinstoreError
from .records import Add, Delete, JsonObject, Mutation, Put, Record, Value, decode_record, encode_conditions
from .scans import encode_range
from .type_check import check_argument_types

# The version that a transaction sees on a record that it has written itself.
UNCOMMITTED_VERSION = 2**63 - 1
MAX_READ_COUNT = 10_000
PAGE_RECORD_COUNT = 1000


def is_in_range(key: str, key_range: JsonObject) -> bool:
    is_before_end = not key_range["endKey"] or key < key_range["endKey"]
    return key.startswith(key_range["prefix"]) and key >= key_range["startKey"] and is_before_end


def compute_sum(key: str, value: Value | None, delta: int) -> int:
    if isinstance(value, str | bytes):
        raise TwinstoreError("invalid_argument", f"add to key {key!r}: the record does not hold an integer")
    if not -(2**63) <= (total := (value or 0) + delta) < 2**63:
        message = f"add to key {key!r}: delta {delta} takes the sum out of the 64-bit integer range"
        raise TwinstoreError("invalid_argument", message)
    return total


@dataclass
class Footprint:
    """A key within `ranges` is absent unless it is in `reads`."""

    reads: dict[str, Record] = field(default_factory=dict)
    ranges: list[JsonObject] = field(default_factory=list)
    writes: dict[str, Mutation] = field(default_factory=dict)
    may_be_stale: bool = False
    # The first failed call. It fails the run, even if the function catches it.
    error: Exception | None = None
    is_finished: bool = False

    def list_conditions(self) -> list[JsonObject]:
        return encode_conditions({key: record.version for key, record in self.reads.items()}) + self.ranges

    def is_linearizable(self) -> bool:
        """Whether the reads are known to have been current at one moment, without a commit."""
        return not self.may_be_stale and not self.ranges and len(self.reads) <= 1

    def is_known(self, key: str) -> bool:
        return key in self.reads or any(is_in_range(key, key_range) for key_range in self.ranges)

    def needs_read(self, key: str) -> bool:
        return not isinstance(self.writes.get(key), Put | Delete)

    def add_reads(self, response: JsonObject) -> None:
        """A later read may contradict an earlier one. The commit validates only the earlier, so the later is hidden."""
        self.may_be_stale |= response.get("mayBeStale", False)
        for record in map(decode_record, response["records"]):
            if not self.is_known(record.key):
                self.reads[record.key] = record
        if len(self.reads) > MAX_READ_COUNT:
            raise TwinstoreError("invalid_argument", f"the transaction has read more than {MAX_READ_COUNT} records")

    def get_visible_record(self, key: str) -> Record:
        absent = Record(key, 0, None)
        match self.writes.get(key):
            case Put(_, value):
                return Record(key, UNCOMMITTED_VERSION, value)
            case Add(_, delta):
                return Record(key, UNCOMMITTED_VERSION, compute_sum(key, self.reads.get(key, absent).value, delta))
            case Delete():
                return absent
        return self.reads.get(key, absent)

    def list_visible_records(self, key_range: JsonObject) -> list[Record]:
        # Code points sort as their UTF-8 bytes do.
        keys = sorted(key for key in self.reads.keys() | self.writes.keys() if is_in_range(key, key_range))
        return [record for record in map(self.get_visible_record, keys) if record.version]


@check_argument_types
class Transaction:
    """The first read of a key counts for the whole run, and later reads show the run's own writes.

    Nothing is written before the function has returned. Use it only within that function.
    """

    def __init__(
        self, read: Callable[[str, JsonObject], JsonObject], footprint: Footprint, *, uses_nearest_copy: bool
    ) -> None:
        self._read = read
        self._footprint = footprint
        self._options = {"nearestCopy": uses_nearest_copy}
        self._lock = threading.RLock()

    @contextlib.contextmanager
    def _track_call(self) -> Iterator[Footprint]:
        footprint = self._footprint
        with self._lock:
            if footprint.is_finished:
                raise TwinstoreError("failed_precondition", "the transaction's function has returned")
            if footprint.error:
                raise footprint.error
            try:
                yield footprint
            except Exception as error:
                footprint.error = error
                raise

    def get(self, key: str) -> Record:
        """An absent record has version 0 and value None."""
        return self.get_many([key])[0]

    def get_many(self, keys: Iterable[str]) -> list[Record]:
        """Returns one record per key, in order, with one request."""
        keys = list(keys)
        with self._track_call() as footprint:
            if unknown_keys := [key for key in keys if footprint.needs_read(key) and not footprint.is_known(key)]:
                footprint.add_reads(self._read("Get", self._options | {"keys": unknown_keys}))
            return [footprint.get_visible_record(key) for key in keys]

    def scan(self, prefix: str, *, start_key: str = "", end_key: str = "", limit: int = 0) -> list[Record]:
        """Returns all records of the range, or the first `limit`. `prefix` must contain a whole {tag}.

        The commit requires that no record has entered or left the part that was read.
        """
        with self._track_call() as footprint:
            if not re.match(r"[^/]+/", prefix) or not re.match(r"[^{]*\{[^}]+\}", prefix):
                message = f"prefix is {prefix!r}; a scan in a transaction needs a keyspace and a whole {{tag}}"
                raise TwinstoreError("invalid_argument", f"{message}, so that the commit can validate it")
            if limit < 0:
                raise TwinstoreError("invalid_argument", f"limit is {limit}; expected at least 0")
            page_range = encode_range(prefix, start_key, end_key)
            if not is_in_range(max(prefix, start_key), page_range):
                return []
            read_range: JsonObject = {}
            records: list[Record] = []
            while True:
                page_size = min(limit - len(records), PAGE_RECORD_COUNT) if limit else PAGE_RECORD_COUNT
                page = self._read("Scan", self._options | page_range | {"limit": page_size, "singlePage": True})
                footprint.add_reads(page)
                if not read_range:
                    footprint.ranges.append(read_range)
                read_range.update(encode_range(prefix, start_key, page["nextStartKey"] or end_key))
                records = footprint.list_visible_records(read_range)
                if not page["nextStartKey"] or 0 < limit <= len(records):
                    return records[: limit or None]
                page_range["startKey"] = page["nextStartKey"]

    def put(self, key: str, value: Value) -> None:
        with self._track_call() as footprint:
            footprint.writes[key] = Put(key, value)

    def delete(self, key: str) -> None:
        with self._track_call() as footprint:
            footprint.writes[key] = Delete(key)

    def add(self, key: str, delta: int, *, return_value: bool = False) -> None:
        """Concurrent adds do not conflict, unless the function also reads `key`. See Add for `return_value`."""
        with self._track_call() as footprint:
            earlier = footprint.writes.get(key, Add(key, 0))
            if isinstance(earlier, Add):
                total = compute_sum(key, earlier.delta, delta)
                footprint.writes[key] = Add(key, total, return_value or earlier.return_value)
            elif return_value:
                message = f"add to key {key!r} with return_value follows a put or delete of it; use get"
                raise TwinstoreError("invalid_argument", message)
            else:
                footprint.writes[key] = Put(key, compute_sum(key, footprint.get_visible_record(key).value, delta))
