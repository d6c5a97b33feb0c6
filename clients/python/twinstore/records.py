"""Records, mutations and their JSON encoding."""

import base64
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from typing import Any

from .type_check import build_checker

Value = str | bytes | int
JsonObject = dict[str, Any]


@dataclass(frozen=True)
class Record:
    """An absent record has version 0 and value None."""

    key: str
    version: int
    value: Value | None


@dataclass(frozen=True)
class Page:
    """`next_start_key` is the first key after `records`; empty at the end of the range."""

    records: list[Record]
    next_start_key: str


@dataclass(frozen=True)
class Totals:
    """`sum` covers the `integer_count` records that hold an integer, and may exceed 64 bits."""

    record_count: int
    integer_count: int
    sum: int


@dataclass(frozen=True)
class Put:
    key: str
    value: Value


@dataclass(frozen=True)
class Add:
    """Adds to an integer record. With `return_value`, the sum is in CommitResult.results."""

    key: str
    delta: int
    return_value: bool = False


@dataclass(frozen=True)
class Delete:
    key: str


Mutation = Put | Add | Delete
check_mutations = build_checker(list[Mutation])


@dataclass(frozen=True)
class CommitResult:
    """True if the transaction committed. After a failed condition, `conflicts` holds current records."""

    is_committed: bool
    version: int
    durability: str
    conflicts: list[Record]
    results: dict[str, int]
    # After a failed condition: the `attempt` with which the same transaction id can be tried again.
    next_attempt: int = 0
    # Client.abort_transaction has ended it, so it can never commit.
    is_aborted: bool = False
    # What the function of Client.run_transaction returned.
    value: Any = field(default=None, compare=False)
    # The node's Twinstore-Request-Id, which leads to its log lines.
    request_id: str = field(default="", compare=False)

    def __bool__(self) -> bool:
        return self.is_committed


@dataclass(frozen=True)
class Change:
    """One mutation of a committed transaction. `record` is the state after it, and `delta` is set for an add."""

    record: Record
    commit_version: int
    transaction_id: str
    delta: int | None
    token_name: str = ""
    actor: str = ""


@dataclass(frozen=True)
class ChangePage:
    """With the earlier pages, it has every change above `start_version` and up to `complete_version`."""

    changes: list[Change]
    next_token: str
    start_version: int
    complete_version: int
    is_caught_up: bool


def encode_value(value: Value) -> JsonObject:
    if isinstance(value, str):
        return {"text": value}
    if isinstance(value, bytes):
        return {"data": base64.b64encode(value).decode()}
    return {"integer": str(value)}


def encode_mutation(mutation: Mutation) -> JsonObject:
    match mutation:
        case Put(key, value):
            return {"key": key, "put": encode_value(value)}
        case Add(key, delta, return_value):
            return {"key": key, "add": {"delta": str(delta), "returnValue": return_value}}
        case Delete(key):
            return {"key": key, "delete": {}}


@dataclass(frozen=True)
class TransactionName:
    transaction_id: str
    outcome_key: str
    # The library chose `outcome_key`, so the application may resend with the id alone.
    uses_keyspace_names: bool = False

    def encode_fields(self) -> JsonObject:
        return {"transactionId": self.transaction_id, "outcomeKey": self.outcome_key}


def encode_conditions(versions: Mapping[str, int]) -> list[JsonObject]:
    return [{"key": key, "version": str(version)} for key, version in versions.items()]


def encode_commit_request(
    name: TransactionName, attempt: int, conditions: list[JsonObject], mutations: Sequence[Mutation]
) -> JsonObject:
    return name.encode_fields() | {
        "usesKeyspaceNames": name.uses_keyspace_names,
        "attempt": attempt,
        "conditions": conditions,
        "mutations": [encode_mutation(mutation) for mutation in mutations],
    }


def decode_record(record: JsonObject) -> Record:
    encoded = record.get("value", {})
    value: Value | None = encoded.get("text")
    if "data" in encoded:
        value = base64.b64decode(encoded["data"])
    if "integer" in encoded:
        value = int(encoded["integer"])
    return Record(record["key"], int(record["version"]), value)


def decode_commit_result(response: JsonObject) -> CommitResult:
    return CommitResult(
        is_committed=response["outcome"] == "OUTCOME_COMMITTED",
        version=int(response["version"]),
        durability=response["durability"],
        conflicts=[decode_record(record) for record in response["conflicts"]],
        results={result["key"]: int(result["value"]) for result in response["results"]},
        next_attempt=response.get("nextAttempt", 0),
        is_aborted=response["outcome"] == "OUTCOME_ABORTED",
        request_id=getattr(response, "request_id", ""),
    )


def decode_change(change: JsonObject) -> Change:
    delta = int(change["delta"]) if "delta" in change else None
    record, author = decode_record(change["record"]), (change.get("tokenName", ""), change.get("actor", ""))
    return Change(record, int(change["commitVersion"]), change["transactionId"], delta, *author)


def decode_change_page(response: JsonObject) -> ChangePage:
    return ChangePage(
        changes=[decode_change(change) for change in response["changes"]],
        next_token=response["nextToken"],
        start_version=int(response["startVersion"]),
        complete_version=int(response["completeVersion"]),
        is_caught_up=response["isCaughtUp"],
    )
