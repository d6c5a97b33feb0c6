#!/usr/bin/env python3
"""Shows that the checker can fail: corrupts a correct history in several ways, and requires a violation for each.

Record the history with `run.py --scenario hot-keys --keep`. tests/audit corrupts the replies of the office load.
"""

import argparse
import sys
from collections.abc import Callable, Iterator
from pathlib import Path

from audit_check import check_history
from audit_history import NOT_FOUND, OK, Call, History, Json, Transaction, group_transactions, read_history
from audit_hot_keys import HOT_MARKER, MIXED_SUFFIX
from audit_records import list_accesses
from audit_versions import Timeline, build_timelines


def list_committed(history: History) -> list[Transaction]:
    return [transaction for transaction in group_transactions(history).values() if transaction.is_committed]


def get_timelines(history: History) -> dict[str, Timeline]:
    return build_timelines(list_accesses(history, group_transactions(history)))


def list_hot_records(history: History, method: str) -> Iterator[tuple[Call, Json]]:
    """Yields the present hot records that calls of `method` returned."""
    for call in history.calls:
        for record in call.response.get("records", []) if call.method == method else []:
            if HOT_MARKER in record["key"] and "value" in record:
                yield call, record


def hide_outcome(history: History) -> None:
    lookups = (call for entry in list_committed(history) for call in entry.lookups if call.start > entry.replies[0].end)
    next(lookups).response = {"outcome": NOT_FOUND}


def change_lookup_version(history: History) -> None:
    next(call for entry in list_committed(history) for call in entry.lookups).response = {
        "outcome": "OUTCOME_COMMITTED",
        "version": "1",
    }


def find_refused_transaction(history: History) -> None:
    lookup = next(call for entry in group_transactions(history).values() if entry.is_refused for call in entry.lookups)
    lookup.response = {"outcome": "OUTCOME_COMMITTED", "version": "1"}


def overstate_lookup_durability(history: History) -> None:
    for call in history.calls:
        if call.method == "GetTransaction" and call.response.get("outcome") == "OUTCOME_COMMITTED":
            call.response["durability"] = "DURABILITY_TWO_SITES"


def ignore_absence_condition(history: History) -> None:
    """Gives a blind overwrite of a present record the condition that the record is absent."""
    timelines = get_timelines(history)
    for transaction in list_committed(history)[1000:]:
        key, version = transaction.request["mutations"][0]["key"], int(transaction.replies[0].response["version"])
        if HOT_MARKER in key and timelines[key].values[timelines[key].find_index(version - 1)]:
            for attempt in transaction.attempts:
                attempt.request["conditions"] = [{"key": key, "version": "0"}]
            return


def lose_last_overwrite(history: History) -> None:
    timelines = get_timelines(history)
    record = next(
        record
        for call, record in list_hot_records(history, "Get")
        if call.is_read_back and timelines[record["key"]].values[-2]
    )
    record |= {"version": str(timelines[record["key"]].timestamps[-2]), "value": timelines[record["key"]].values[-2]}


def reorder_overwrites(history: History) -> None:
    """Swaps the values of two transactions that overwrote one key, as if the later one had been applied first."""
    writers: dict[tuple[str, str], Json] = {}
    for transaction in list_committed(history):
        for mutation in transaction.request["mutations"]:
            writers[mutation["key"], transaction.replies[0].response["version"]] = mutation
    timelines = get_timelines(history)
    for _, record in list_hot_records(history, "Get"):
        timeline = timelines[record["key"]]
        previous_version = timeline.timestamps[timeline.find_index(int(record["version"]) - 1)]
        first, second = (
            writers.get((record["key"], str(entry)), {}) for entry in (previous_version, record["version"])
        )
        if "put" in first and "put" in second:
            first["put"], second["put"] = second["put"], first["put"]
            return


def omit_scanned_record(history: History) -> None:
    """Drops a record that an older transaction of the same snapshot wrote, and that other transactions delete."""
    for call, record in list_hot_records(history, "Scan"):
        is_complete = not call.request.get("pageToken") and not call.response.get("nextPageToken")
        if is_complete and sum(other["version"] == record["version"] for other in call.response["records"]) > 1:
            call.response["records"].remove(record)
            return


def drop_add(history: History) -> None:
    records = (record for _, record in list_hot_records(history, "Get") if record["key"].endswith(MIXED_SUFFIX))
    value = next(record["value"] for record in records if "integer" in record["value"])
    value["integer"] = str(int(value["integer"]) - 1)


def accept_add_to_text(history: History) -> None:
    """Turns each blind put of an integer into a put of text, which the next add must not follow."""
    for transaction in list_committed(history):
        for mutation in transaction.request["mutations"]:
            if mutation["key"].endswith(MIXED_SUFFIX) and "put" in mutation:
                mutation["put"] = {"text": "no integer"}


def report_mismatch(history: History) -> None:
    status = next(call.response for call in history.calls if call.method == "GetStatus" and call.result == OK)
    status["findings"] = [{"code": "REPLICA_MISMATCH", "message": "copies differ"}]


# Each corruption, and the promise whose violation the checker must report.
MUTATIONS: list[tuple[Callable[[History], None], str]] = [
    (hide_outcome, "exactly-once"),
    (change_lookup_version, "exactly-once"),
    (find_refused_transaction, "refused-not-applied"),
    (overstate_lookup_durability, "durability-label"),
    (ignore_absence_condition, "serializable"),
    (lose_last_overwrite, "no-lost-write"),
    (reorder_overwrites, "single-history"),
    (omit_scanned_record, "consistent-scan"),
    (drop_add, "single-history"),
    (accept_add_to_text, "serializable"),
    (report_mismatch, "single-history"),
]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("history", type=Path, help="a history without violations")
    path = parser.parse_args().history
    if violations := check_history(read_history(path)).violations:
        parser.error(f"{path} already violates {', '.join(violations)}")
    miss_count = 0
    for mutate_history, promise in MUTATIONS:
        history = read_history(path)
        mutate_history(history)
        violations = check_history(history).violations
        miss_count += promise not in violations
        print(f"{'caught' if promise in violations else 'MISSED'} {mutate_history.__name__}: {', '.join(violations)}")
    return 1 if miss_count else 0


if __name__ == "__main__":
    sys.exit(main())
