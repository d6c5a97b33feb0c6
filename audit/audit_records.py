"""Checks of the records that a history wrote and read.

A record's versions only propose the order of its writes. The checks then verify that order against real time and
against the transactions' dependencies, so a wrong version cannot hide an anomaly.
"""

import bisect
import graphlib
import heapq
import itertools
from collections import defaultdict
from collections.abc import Iterator
from dataclasses import dataclass

from audit_history import NOT_FOUND, OK, Call, History, Json, Transaction
from audit_hot_keys import LINKED_KEY_COUNT, LINKED_MARKER, MIXED_SUFFIX
from audit_load import BANK_PREFIX, LEDGER_KEY, parse_account

# The name of the promise, and the evidence.
Violation = tuple[str, str]

MAX_STALENESS_S = 300
# The nodes' elapsed times differ by the delay of a heartbeat.
STALENESS_TOLERANCE_S = 1


@dataclass
class Access:
    """A read or write of one key that took effect between `start` and `end`. A `value` of None means absent."""

    source: str
    key: str
    start: float
    end: float
    version: int
    value: Json | None
    is_write: bool = False
    # A condition names a version and no value.
    is_condition: bool = False
    # The reads of one source are claimed to be mutually consistent.
    is_atomic: bool = False
    is_read_back: bool = False
    # Of a write: the delta of an add. The `value` of an add without returnValue is None.
    delta: int = 0

    def describe_access(self) -> str:
        action = "wrote" if self.is_write else "read"
        return f"{self.source} {action} {self.key} version {self.version} in [{self.start:.4f}, {self.end:.4f}]"


def make_read(source: str, record: Json, start: float, end: float, **flags: bool) -> Access:
    read = Access(source, record["key"], start, end, int(record.get("version", 0)), record.get("value"))
    vars(read).update(flags)
    return read


def list_commit_accesses(source: str, start: float, end: float, call: Call) -> Iterator[Access]:
    if call.response["outcome"] != "OUTCOME_COMMITTED":
        for record in call.response.get("conflicts", []):
            # docs/api.md: a conflict lacks its value if the record has come to satisfy the condition.
            yield make_read(source, record, start, call.end, is_condition="value" not in record)
        return
    for condition in call.request.get("conditions", []):
        yield make_read(source, condition, start, end, is_condition=True, is_atomic=True)
    results = {result["key"]: {"integer": result["value"]} for result in call.response.get("results", [])}
    for mutation in call.request.get("mutations", []):
        key, delta = mutation["key"], int(mutation.get("add", {}).get("delta", 0))
        value = mutation.get("put", results.get(key))
        yield Access(source, key, start, end, int(call.response["version"]), value, is_write=True, delta=delta)


def split_partitions(pages: list[Call]) -> list[list[Call]]:
    """Returns the pages of each partition that was read to its end. A scan without partitionCount has one."""
    partitions: list[list[Call]] = [[]]
    for page in pages[1:] if "partitionCount" in pages[0].request else pages:
        partitions[-1].append(page)
        if not page.response.get("nextPageToken"):
            partitions.append([])
    return partitions[:-1]


def count_partitions(pages: list[Call]) -> int:
    return len(pages[0].response.get("partitionTokens", [])) if "partitionCount" in pages[0].request else 1


def list_complete_scans(history: History) -> list[list[Call]]:
    scans = defaultdict(list)
    for call in history.calls:
        if call.method == "Scan" and call.result == OK:
            scans[call.scan_id].append(call)
    return [pages for pages in scans.values() if len(split_partitions(pages)) == count_partitions(pages)]


def list_scanned_records(pages: list[Call]) -> list[Json]:
    return [record for page in pages for record in page.response.get("records", [])]


def get_key_range(pages: list[Call]) -> tuple[str, str]:
    """Returns the inclusive start and the exclusive end of the keys that a complete scan or a single page covers."""
    prefix = pages[0].request["prefix"]
    return pages[0].request.get("startKey", prefix), pages[0].response.get("nextStartKey") or prefix + "\uffff"


def get_staleness_s(pages: list[Call]) -> float:
    return int(pages[0].response.get("stalenessMs", 0)) / 1000


def list_accesses(history: History, transactions: dict[str, Transaction]) -> list[Access]:
    accesses: list[Access] = []
    for transaction in transactions.values():
        for reply in transaction.replies[:1]:
            # A lookup that finds the outcome acknowledges the transaction, as a reply does.
            end = transaction.outcome_reports[0].end
            accesses += list_commit_accesses(f"transaction {transaction.id}", transaction.start, end, reply)
    written_keys = sorted({access.key for access in accesses if access.is_write})
    for call in history.calls:
        if call.result == OK and call.method == "Get":
            for record in call.response["records"]:
                source = f"Get {call.id}"
                accesses.append(make_read(source, record, call.start, call.end, is_read_back=call.is_read_back))
        elif call.result == OK and call.method == "Commit" and not call.request.get("mutations"):
            accesses += list_commit_accesses(f"validation {call.id}", call.start, call.end, call)
    for pages in list_complete_scans(history):
        first_index, end_index = (bisect.bisect_left(written_keys, bound) for bound in get_key_range(pages))
        records: dict[str, Json] = {key: {"key": key} for key in written_keys[first_index:end_index]}
        records |= {record["key"]: record for record in list_scanned_records(pages)}
        # stalenessMs is rounded to a millisecond.
        start = pages[0].start - (get_staleness_s(pages) + 0.001 if pages[0].priority == "report" else 0)
        source = f"{pages[0].priority} scan {pages[0].scan_id}"
        for record in records.values():
            flags = {"is_atomic": True, "is_read_back": pages[0].is_read_back}
            accesses.append(make_read(source, record, start, pages[-1].end, **flags))
    return accesses


def get_stale_read_promise(read: Access) -> str:
    return "no-lost-write" if read.is_read_back else "linearizable"


def check_register(accesses: list[Access], dependencies: dict[str, set[str]]) -> Iterator[Violation]:
    """Checks that one key is linearizable in version order, and adds its edges to `dependencies`.

    A rank is the number of writes that an access reflects. A read of an absent record gets the lowest possible one.
    """
    writes = sorted((access for access in accesses if access.is_write), key=lambda write: write.version)
    ranks = {write.version: rank for rank, write in enumerate(writes, 1)}
    absent_ranks = [0] + [ranks[write.version] for write in writes if write.value is None]
    for previous, write in itertools.pairwise(writes):
        dependencies[write.source].add(previous.source)
        if previous.version == write.version:
            yield "single-history", f"{previous.describe_access()}, and {write.describe_access()}"
    for rank, write in enumerate(writes, 1):
        if write.delta and write.value != {"integer": str(rank)}:
            yield "exactly-once", f"{write.describe_access()}: add number {rank} returned {write.value}"

    in_progress: list[tuple[float, int, str]] = []
    floor_rank, floor_description = 0, ""
    for access in sorted(accesses, key=lambda access: access.start):
        while in_progress and in_progress[0][0] < access.start:
            floor_rank, floor_description = max((floor_rank, floor_description), heapq.heappop(in_progress)[1:])
        description = access.describe_access()
        if access.version == 0:
            rank = absent_ranks[min(bisect.bisect_left(absent_ranks, floor_rank), len(absent_ranks) - 1)]
        elif access.version in ranks:
            rank = ranks[access.version]
        else:
            yield "single-history", f"{description} with value {access.value}, which no committed transaction wrote"
            continue
        expected_value = writes[rank - 1].value if rank else None
        if not access.is_condition and access.value != expected_value:
            yield "single-history", f"{description} with value {access.value}; expected {expected_value}"
        is_early = rank > 0 and writes[rank - 1].start > access.end
        if rank < floor_rank + access.is_write or (is_early and access.version == 0):
            yield get_stale_read_promise(access), f"{description}, after {floor_description}"
            continue
        if is_early:
            yield "linearizable", f"{description}, before {writes[rank - 1].describe_access()}"
            continue
        heapq.heappush(in_progress, (access.end, rank, description))

        if access.is_atomic and (access.version or len(absent_ranks) == 1):
            if rank:
                dependencies[access.source].add(writes[rank - 1].source)
            if rank < len(writes) and writes[rank].source != access.source:
                dependencies[writes[rank].source].add(access.source)


def check_sum(accesses: list[Access]) -> Iterator[Violation]:
    """Checks a key that only receives commutative adds of 1: reads are monotonic and within the possible counts."""
    starts = sorted(access.start for access in accesses if access.is_write)
    ends = sorted(access.end for access in accesses if access.is_write)
    in_progress: list[tuple[float, int]] = []
    highest_read = 0
    for read in sorted((access for access in accesses if not access.is_write), key=lambda access: access.start):
        while in_progress and in_progress[0][0] < read.start:
            highest_read = max(highest_read, heapq.heappop(in_progress)[1])
        count = int((read.value or {}).get("integer", 0))
        minimum, maximum = max(highest_read, bisect.bisect_left(ends, read.start)), bisect.bisect(starts, read.end)
        if minimum <= count <= maximum:
            heapq.heappush(in_progress, (read.end, count))
        else:
            promise = "exactly-once" if count > maximum else get_stale_read_promise(read)
            yield promise, f"{read.describe_access()} with sum {count}; expected {minimum} to {maximum}"


def apply_writes(writes: list[Access]) -> Iterator[tuple[Access, Json | None, Json | None]]:
    """Yields each of one key's `writes`, with the record's value before and after it."""
    value: Json | None = None
    for write in writes:
        previous_value = value
        value = {"integer": str(int((value or {}).get("integer", 0)) + write.delta)} if write.delta else write.value
        yield write, previous_value, value


def check_mixed_key(accesses: list[Access]) -> Iterator[Violation]:
    """Checks a key that receives puts, deletes and adds, by applying them in version order. Only adds may reorder."""
    writes = sorted((access for access in accesses if access.is_write), key=lambda write: write.version)
    values: dict[int, Json | None] = {}
    for write, previous_value, value in apply_writes(writes):
        values[write.version] = value
        if write.delta and "text" in (previous_value or {}):
            yield "serializable", f"{write.describe_access()}: it added to {previous_value}"
        if write.value not in (None, value):
            yield "exactly-once", f"{write.describe_access()} and returned {write.value}; expected {value}"
    starts = {write.version: write.start for write in sorted(writes, key=lambda write: -write.start)}
    absent_versions = [0, *(version for version, value in values.items() if value is None)]

    in_progress: list[tuple[float, int, bool]] = []
    # The highest versions among completed accesses, and among those other than commutative adds.
    floor_version = add_floor_version = 0
    for access in sorted(accesses, key=lambda access: access.start):
        while in_progress and in_progress[0][0] < access.start:
            _, version, is_commutative = heapq.heappop(in_progress)
            floor_version = max(floor_version, version)
            add_floor_version = max(add_floor_version, 0 if is_commutative else version)
        is_commutative = bool(access.delta) and access.value is None
        minimum = (add_floor_version if is_commutative else floor_version) + access.is_write
        version = access.version or next((version for version in absent_versions if version >= minimum), 0)
        description = access.describe_access()
        if not access.is_write and not access.is_condition and access.value != values.get(version):
            yield "single-history", f"{description} with value {access.value}; expected {values.get(version)}"
        elif version < minimum or starts.get(version, 0) > access.end:
            yield get_stale_read_promise(access), f"{description}; expected a started write of at least {minimum}"
        else:
            heapq.heappush(in_progress, (access.end, version, is_commutative))


def add_real_time_edges(accesses: list[Access], dependencies: dict[str, set[str]]) -> None:
    """Orders each transaction after all that ended before it started, through a chain of one node per end time."""
    sources = {access.source: access for access in accesses if access.is_write or access.is_atomic}
    ordered = sorted(sources.values(), key=lambda access: access.end)
    ends = [access.end for access in ordered]
    for index, access in enumerate(ordered):
        dependencies[f"time {index}"] = {access.source, f"time {index - 1}"}
        dependencies[access.source].add(f"time {bisect.bisect_left(ends, access.start) - 1}")


def check_accesses(accesses: list[Access], transactions: dict[str, Transaction]) -> Iterator[Violation]:
    accesses_by_key = defaultdict(list)
    for access in accesses:
        accesses_by_key[access.key].append(access)
        writer = transactions.get((access.value or {}).get("text", "").rpartition(" ")[2])
        if writer and (writer.is_refused or access.end < writer.start or (writer.replies and not writer.is_committed)):
            results = [call.response.get("outcome", call.result) for call in writer.attempts]
            yield "refused-not-applied", f"{access.describe_access()}, from {writer.id} with results {results}"
        for lookup in writer.lookups if writer else []:
            if lookup.start > access.end and lookup.response["outcome"] == NOT_FOUND:
                yield "lookup", f"GetTransaction {lookup.id} found nothing after {access.describe_access()}"
    dependencies: dict[str, set[str]] = defaultdict(set)
    # The version of a write with an unknown outcome is unknown too. check_outcomes fails such a history.
    for transaction in transactions.values():
        if transaction.is_unresolved:
            for mutation in transaction.request["mutations"]:
                accesses_by_key.pop(mutation["key"], None)
    for key, key_accesses in accesses_by_key.items():
        if key.endswith(MIXED_SUFFIX):
            yield from check_mixed_key(key_accesses)
        elif any(access.delta and access.value is None for access in key_accesses):
            yield from check_sum(key_accesses)
        else:
            yield from check_register(key_accesses, dependencies)
        is_written = any(access.is_write for access in key_accesses)
        if is_written and not any(access.is_read_back for access in key_accesses):
            yield "complete", f"{key} was not read back"
    add_real_time_edges(accesses, dependencies)
    try:
        graphlib.TopologicalSorter(dependencies).prepare()
    except graphlib.CycleError as error:
        sources = [source for source in error.args[1] if not source.startswith("time ")]
        yield "serializable", f"dependency cycle: {' -> '.join(sources)}"


def check_bank(name: str, records: list[Json]) -> Iterator[Violation]:
    """Checks that the accounts among `records` total 0 and reflect as many transfers as the ledger."""
    bank = {record["key"]: record for record in records if record["key"].startswith(BANK_PREFIX)}
    transfer_count = int(bank.pop(LEDGER_KEY, {}).get("value", {}).get("integer", 0))
    accounts = [parse_account(record) for record in bank.values()]
    totals = (sum(balance for balance, _ in accounts), sum(count for _, count in accounts))
    if totals != (0, 2 * transfer_count):
        yield "consistent-scan", f"{name} has (balance, updates) {totals}; expected {(0, 2 * transfer_count)}"


def check_linked_keys(name: str, records: list[Json]) -> Iterator[Violation]:
    """Checks that the linked keys of each prefix among `records` are all present, with one version."""
    versions = defaultdict(list)
    for record in records:
        if LINKED_MARKER in record["key"]:
            versions[record["key"].partition(LINKED_MARKER)[0]].append(record["version"])
    for prefix, found in versions.items():
        if found != found[:1] * LINKED_KEY_COUNT:
            yield "consistent-scan", f"{name} has versions {found} in {prefix}; expected {LINKED_KEY_COUNT} equal ones"


def check_scans(history: History) -> Iterator[Violation]:
    for pages in list_complete_scans(history):
        name, prefix, records = f"scan {pages[0].scan_id}", pages[0].request["prefix"], list_scanned_records(pages)
        keys = [record["key"] for record in records]
        start_key, end_key = get_key_range(pages)
        if len(keys) != len(set(keys)) or not all(
            key.startswith(prefix) and start_key <= key < end_key for key in keys
        ):
            yield "consistent-scan", f"{name} has keys that are repeated or outside [{start_key}, {end_key})"
        if any(len(page.response.get("records", [])) > page.request.get("limit", 1000) for page in pages):
            yield "consistent-scan", f"{name} has a page with more records than its limit"
        for partition in split_partitions(pages):
            partition_keys = [record["key"] for record in list_scanned_records(partition)]
            if partition_keys != sorted(partition_keys):
                yield "consistent-scan", f"{name} has a partition whose keys are unordered"
        for page in pages:
            staleness_s = get_staleness_s([page])
            if (page is pages[0] or page.priority == "report") and staleness_s > MAX_STALENESS_S:
                yield "consistent-scan", f"{name} is {staleness_s} s stale; the limit is {MAX_STALENESS_S}"
            # The snapshot was open at the first reply. A scan that moves to a new snapshot becomes younger.
            min_staleness_s = page.start - pages[0].end - STALENESS_TOLERANCE_S
            if "partitionCount" in pages[0].request and staleness_s < min_staleness_s:
                yield "consistent-scan", f"{name} has a page of {staleness_s} s; expected at least {min_staleness_s} s"
        if start_key == prefix and not pages[0].response.get("nextStartKey"):
            yield from check_bank(name, records)
            yield from check_linked_keys(name, records)


def check_outcomes(transactions: dict[str, Transaction]) -> Iterator[Violation]:
    def get_outcome(call: Call) -> tuple[object, ...]:
        return call.response["outcome"], call.response.get("version", "0"), call.response.get("results", [])

    for transaction in transactions.values():
        outcomes = [get_outcome(report) for report in transaction.outcome_reports]
        if any(outcome != outcomes[0] for outcome in outcomes):
            yield "exactly-once", f"transaction {transaction.id} has outcomes {outcomes}"
        if outcomes and (transaction.is_refused or transaction.outcome_reports[0].end < transaction.start):
            yield "refused-not-applied", f"transaction {transaction.id} has outcome {outcomes[0]} after only refusals"
        for lookup, report in itertools.product(transaction.lookups, transaction.outcome_reports[:1]):
            if lookup.start > report.end and lookup.response["outcome"] == NOT_FOUND:
                yield "exactly-once", f"GetTransaction {transaction.id} found nothing after {report.method} {report.id}"
        if transaction.is_unresolved:
            yield "complete", f"the outcome of transaction {transaction.id} is still unknown"
        conditions = {entry["key"]: entry["version"] for entry in transaction.request.get("conditions", [])}
        for reply in transaction.outcome_reports:
            conflicts = reply.response.get("conflicts", [])
            is_justified = conflicts and all(item.get("version", "0") != conditions[item["key"]] for item in conflicts)
            if not transaction.is_committed and not is_justified:
                yield "serializable", f"transaction {transaction.id} failed {conditions} with conflicts {conflicts}"
