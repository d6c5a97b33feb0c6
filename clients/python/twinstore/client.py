"""The record and admin calls."""

import contextlib
import copy
import threading
import time
import uuid
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from typing import Self

from .config import ClientConfig, Priority
from .dispatcher import Dispatcher
from .errors import TwinstoreError
from .records import (
    ChangePage,
    CommitResult,
    JsonObject,
    Mutation,
    Page,
    Record,
    Totals,
    TransactionName,
    decode_change_page,
    decode_commit_result,
    decode_record,
    encode_commit_request,
    encode_conditions,
)
from .scans import MAX_PAGE_PAUSE_SECONDS, Snapshot, compute_totals, encode_range, iterate_records
from .transaction import Transaction
from .transaction_run import TransactionRun
from .type_check import check_argument_types

RELEASE_TIMEOUT_SECONDS = 1
CHANGE_POLL_SECONDS = 0.5
MAX_CHANGE_TIMEOUT_SECONDS = 600


@contextlib.contextmanager
def name_errors(transaction_id: str, outcome_key: str) -> Iterator[None]:
    try:
        yield
    except TwinstoreError as error:
        error.transaction_id, error.outcome_key = transaction_id, outcome_key
        raise


@check_argument_types
class Client:
    """A thread-safe and fork-safe, blocking client. Each call fails over and retries for `timeout` seconds.

    A failed call raises TwinstoreError, whose `is_outcome_unknown` says whether it may have been applied.
    """

    def __init__(
        self, config: ClientConfig, *, priority: Priority | None = None, timeout: float = 3, actor: str = ""
    ) -> None:
        self._dispatcher = Dispatcher(config, priority)
        self._timeout = timeout
        self._actor = actor

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._dispatcher.pool.close()

    def with_actor(self, actor: str) -> Self:
        """Returns a client whose calls name this person or program. It shares all connections, and needs no close."""
        client = copy.copy(self)
        client._actor = actor
        return client

    def get(self, keys: Iterable[str], *, timeout: float | None = None) -> list[Record]:
        """Returns one record per key, in order."""
        response = self._call_record_method("Get", {"keys": list(keys)}, timeout)
        return [decode_record(record) for record in response["records"]]

    def commit(
        self,
        mutations: Iterable[Mutation],
        conditions: Mapping[str, int] | None = None,
        *,
        transaction_id: str | None = None,
        outcome_key: str | None = None,
        attempt: int = 0,
        timeout: float | None = None,
    ) -> CommitResult:
        """Applies `mutations` if each key in `conditions` has that version.

        A `transaction_id` commits at most once with its `outcome_key`, or without one, once in each keyspace.
        """
        mutations = list(mutations)
        first_key = mutations[0].key if mutations else ""
        # With the caller's id, a key chosen here could differ between runs, and both would commit.
        name = TransactionName(transaction_id or uuid.uuid4().hex, outcome_key or "")
        if not transaction_id and not outcome_key:
            name = TransactionName(name.transaction_id, first_key, uses_keyspace_names=True)
        request = encode_commit_request(name, attempt, encode_conditions(conditions or {}), mutations)
        with name_errors(name.transaction_id, name.outcome_key or "".join(first_key.partition("/")[:2])):
            return decode_commit_result(self._call_record_method("Commit", request, timeout))

    def get_transaction(
        self,
        transaction_id: str,
        first_mutation_key: str = "",
        *,
        outcome_key: str = "",
        timeout: float | None = None,
    ) -> CommitResult | None:
        """Returns the stored outcome, or None if there is none yet. Give `outcome_key`, or else any mutated key."""
        request = {"transactionId": transaction_id, "key": first_mutation_key, "outcomeKey": outcome_key}
        response = self._call_record_method("GetTransaction", request, timeout)
        return None if response["outcome"] == "OUTCOME_NOT_FOUND" else decode_commit_result(response)

    def abort_transaction(self, transaction_id: str, outcome_key: str, *, timeout: float | None = None) -> CommitResult:
        """Returns the transaction's commit, or else ensures that it never commits."""
        request = {"transactionId": transaction_id, "outcomeKey": outcome_key, "abortIfAbsent": True}
        with name_errors(transaction_id, outcome_key):
            return decode_commit_result(self._call_record_method("GetTransaction", request, timeout))

    def scan(
        self,
        prefix: str = "",
        *,
        start_key: str = "",
        end_key: str = "",
        page_size: int = 1000,
        allow_stale_pages: bool = False,
    ) -> Generator[Record, None, None]:
        """Yields the records of one snapshot in key order, and fetches pages as needed.

        Closing or dropping the generator early releases the snapshot. At report priority, a page over 5 minutes old
        raises "failed_precondition" without `allow_stale_pages`.
        """
        request = encode_range(prefix, start_key, end_key) | {"limit": page_size, "allowStalePages": allow_stale_pages}
        return iterate_records(self._scan_page, lambda last: self._release_scan(last), request)

    def aggregate(
        self, prefix: str = "", *, start_key: str = "", end_key: str = "", allow_stale_pages: bool = False
    ) -> Totals:
        """Counts and sums the records of one snapshot on the nodes."""
        request = encode_range(prefix, start_key, end_key) | {"allowStalePages": allow_stale_pages}
        return compute_totals(self._scan_page, request)

    def open_snapshot(self, prefixes: Iterable[str], *, allow_stale_pages: bool = False) -> Snapshot:
        """Returns one state of `prefixes` for several scans and aggregates. Each prefix starts with "KEYSPACE/"."""
        request = {"snapshotPrefixes": list(prefixes), "allowStalePages": allow_stale_pages}
        if not request["snapshotPrefixes"]:
            raise TwinstoreError("invalid_argument", "prefixes is empty")
        opened = self._scan_page(request)
        return Snapshot(self._scan_page, self._release_scan, opened["snapshotToken"], int(opened["snapshotVersion"]))

    def search(self, prefix: str = "", *, start_key: str = "", end_key: str = "", limit: int = 20) -> Page:
        """Returns one page, and keeps no snapshot. To go on, pass its `next_start_key` as `start_key`."""
        request = encode_range(prefix, start_key, end_key) | {"limit": limit, "singlePage": True}
        page = self._call_record_method("Scan", request)
        return Page([decode_record(record) for record in page["records"]], page["nextStartKey"])

    def _release_scan(self, request: JsonObject) -> None:
        """If this fails, the snapshot expires by itself."""

        def send_release() -> None:
            with contextlib.suppress(TwinstoreError):
                self._call_record_method("Scan", request | {"releaseSnapshot": True}, RELEASE_TIMEOUT_SECONDS)

        # The garbage collector may close a scan while this thread holds the dispatcher's lock.
        thread = threading.Thread(target=send_release, daemon=True)
        thread.start()
        thread.join(RELEASE_TIMEOUT_SECONDS)

    def _scan_page(self, request: JsonObject) -> JsonObject:
        """Retries a busy page after the first while the snapshot lasts, because a new scan would add more load."""
        deadline = time.monotonic() + (MAX_PAGE_PAUSE_SECONDS if "pageToken" in request else 0)
        while True:
            try:
                return self._call_record_method("Scan", request)
            except TwinstoreError as error:
                delay_seconds = max(error.retry_after_seconds, 0.1)
                if error.code != "resource_exhausted" or time.monotonic() + delay_seconds > deadline:
                    raise
                time.sleep(delay_seconds)

    def read_changes(self, prefix: str = "", token: str = "", *, timeout: float | None = None) -> ChangePage:
        """Returns the page of the change feed after `token`. Without a token, it starts a feed now."""
        return decode_change_page(self._call_record_method("ReadChanges", {"prefix": prefix, "token": token}, timeout))

    def follow_changes(self, prefix: str = "", token: str = "") -> Generator[ChangePage, None, None]:
        """Yields pages without end. It pauses while the feed is caught up, or the cluster is busy or unreachable.

        A slow link may need longer than the client's timeout for a large page, so each timeout doubles it until the
        feed is caught up. Raises "aborted" once the position has expired.
        """
        timeout = self._timeout
        while True:
            try:
                page = self.read_changes(prefix, token, timeout=timeout)
            except TwinstoreError as error:
                if error.code not in ("resource_exhausted", "unavailable") and not error.is_outcome_unknown:
                    raise
                if error.code == "deadline_exceeded" and timeout < MAX_CHANGE_TIMEOUT_SECONDS:
                    timeout = min(2 * timeout, MAX_CHANGE_TIMEOUT_SECONDS)
                time.sleep(max(error.retry_after_seconds, CHANGE_POLL_SECONDS))
                continue
            yield page
            token = page.next_token
            if page.is_caught_up:
                timeout = self._timeout
                time.sleep(CHANGE_POLL_SECONDS)

    def run_transaction(
        self,
        keys: Callable[[Transaction], object] | Iterable[str],
        build_mutations: Callable[[list[Record]], Sequence[Mutation]] | None = None,
        *,
        transaction_id: str | None = None,
        outcome_key: str | None = None,
    ) -> CommitResult:
        """Runs a function, commits its writes if nothing that it read has changed, and otherwise runs it again.

        `run_transaction(function)` passes it a Transaction, and the result's `value` is what it returned.
        `run_transaction(keys, build_mutations)` passes it the records of `keys`, and it returns the mutations.

        The function must have no side effects. Its exception is raised only if its records are consistent; mutations
        that are invalid, or that the token may not write, count as one. The client's timeout covers all runs.

        If an earlier call with `transaction_id` and `outcome_key` committed, one with the same mutations returns that
        commit, and one with others or an exception raises "already_exists". The first form also needs the same reads
        for that, and an id needs an `outcome_key`; in the second, that is by default the first of `keys`.
        """
        run = TransactionRun(self._call_record_method, self._timeout, transaction_id or "", outcome_key or "")
        if callable(keys) and not build_mutations:
            return run.run_function(keys)
        if callable(keys) or not build_mutations:
            raise TypeError("expected a function alone, or keys and build_mutations")
        return run.run_builder(list(keys), build_mutations)

    def call_admin(self, method: str, request: JsonObject | None = None) -> JsonObject:
        """Calls an AdminService method, such as "GetStatus", with its JSON messages."""
        return dict(self._dispatcher.call_method(f"AdminService/{method}", request or {}, self._timeout, self._actor))

    def _call_record_method(self, method: str, request: JsonObject, timeout: float | None = None) -> JsonObject:
        timeout = self._timeout if timeout is None else timeout
        return self._dispatcher.call_method(f"RecordService/{method}", request, timeout, self._actor)
