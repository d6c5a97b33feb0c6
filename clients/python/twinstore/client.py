"""The record and admin calls."""

import contextlib
import itertools
import os
import random
import sys
import threading
import time
import uuid
from collections.abc import Callable, Generator, Iterable, Iterator, Mapping, Sequence
from typing import Self

from .dispatcher import ClientConfig, Dispatcher, Priority
from .errors import TwinstoreError
from .records import (
    ChangePage,
    CommitResult,
    JsonObject,
    Mutation,
    Page,
    Record,
    TransactionName,
    check_mutations,
    decode_change_page,
    decode_commit_result,
    decode_record,
    encode_commit_request,
)
from .type_check import check_argument_types

# The server releases a snapshot after this long without a page.
MAX_PAGE_PAUSE_SECONDS = 60
RELEASE_TIMEOUT_SECONDS = 1
CHANGE_POLL_SECONDS = 0.5
MAX_CHANGE_TIMEOUT_SECONDS = 600


def is_content_error(error: Exception) -> bool:
    """Whether a request could not be encoded, or the server refused its content. It applied nothing."""
    if isinstance(error, TwinstoreError):
        return error.code in ("invalid_argument", "permission_denied")
    return isinstance(error, TypeError | UnicodeEncodeError)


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

    def __init__(self, config: ClientConfig, *, priority: Priority | None = None, timeout: float = 3) -> None:
        self._dispatcher = Dispatcher(config, priority)
        self._timeout = timeout

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def close(self) -> None:
        self._dispatcher.pool.close()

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
        request = encode_commit_request(name, attempt, conditions or {}, mutations)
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
        request: JsonObject = {"prefix": prefix, "startKey": start_key, "endKey": end_key, "limit": page_size}
        request["allowStalePages"] = allow_stale_pages
        try:
            while True:
                process_id = os.getpid()
                page = self._scan_page(request)
                request = request | {"pageToken": page["nextPageToken"]}
                yield from map(decode_record, page["records"])
                if not request["pageToken"]:
                    return
        except GeneratorExit:
            # A forked child also closes its copy of the generator, while the parent goes on.
            if request["pageToken"] and process_id == os.getpid() and not sys.is_finalizing():
                # The garbage collector may close the generator while this thread holds the dispatcher's lock.
                thread = threading.Thread(target=self._release_scan, args=(request,), daemon=True)
                thread.start()
                thread.join(RELEASE_TIMEOUT_SECONDS)
            raise

    def search(self, prefix: str = "", *, start_key: str = "", end_key: str = "", limit: int = 20) -> Page:
        """Returns one page, and keeps no snapshot. To go on, pass its `next_start_key` as `start_key`."""
        request = {"prefix": prefix, "startKey": start_key, "endKey": end_key, "limit": limit, "singlePage": True}
        page = self._call_record_method("Scan", request)
        return Page([decode_record(record) for record in page["records"]], page["nextStartKey"])

    def _release_scan(self, request: JsonObject) -> None:
        """If this fails, the snapshot expires by itself."""
        with contextlib.suppress(TwinstoreError):
            self._call_record_method("Scan", request | {"releaseSnapshot": True}, RELEASE_TIMEOUT_SECONDS)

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
        keys: Iterable[str],
        build_mutations: Callable[[list[Record]], Sequence[Mutation]],
        *,
        transaction_id: str | None = None,
        outcome_key: str | None = None,
    ) -> CommitResult:
        """Reads `keys`, commits `build_mutations(records)` if none has changed, and otherwise starts again.

        `build_mutations` must have no side effects. Its exception is raised only if its records are consistent;
        mutations that are invalid, or that the token may not write, count as one. The client's timeout covers all
        attempts.

        `outcome_key` is by default the first of `keys`. If an earlier run with it and `transaction_id` committed, a
        run with the same mutations returns that commit, and one with others or an exception raises "already_exists".
        """
        keys = list(keys)
        first_key = keys[0] if keys else ""
        name = TransactionName(
            transaction_id or uuid.uuid4().hex, outcome_key or first_key, uses_keyspace_names=not outcome_key
        )
        with name_errors(name.transaction_id, name.outcome_key):
            return self._run_attempts(name, keys, build_mutations, is_id_generated=not transaction_id)

    def _run_attempts(
        self,
        name: TransactionName,
        keys: list[str],
        build_mutations: Callable[[list[Record]], Sequence[Mutation]],
        *,
        is_id_generated: bool,
    ) -> CommitResult:
        deadline = time.monotonic() + self._timeout
        # A node looks for the commits of an older release's helpers only from attempt 1 on.
        attempt = 1
        for read_count in itertools.count(1):
            records = [decode_record(record) for record in self._read_until("Get", {"keys": keys}, deadline)["records"]]
            conditions = {record.key: record.version for record in records}
            request = None
            try:
                mutations = list(build_mutations(records))
                check_mutations(mutations, "mutations")
                request = encode_commit_request(name, attempt, conditions, mutations)
                result = decode_commit_result(self._call_record_method("Commit", request, deadline - time.monotonic()))
            except Exception as error:
                if request and not is_content_error(error):
                    raise
                if not is_id_generated:
                    self._check_uncommitted(name, deadline)
                # A Get of several keys is no snapshot, so the error counts only if their versions hold together.
                validation = encode_commit_request(name, attempt, conditions, [])
                if len(keys) <= 1 or decode_commit_result(self._read_until("Commit", validation, deadline)):
                    raise
            else:
                if result.is_committed:
                    return result
                if result.is_aborted:
                    raise TwinstoreError(
                        "aborted", f"transaction {name.transaction_id!r} was aborted, and can never commit"
                    )
                attempt = max(attempt, result.next_attempt)
            time.sleep(random.uniform(0, 0.001 * 2 ** min(read_count, 7)))
            if time.monotonic() >= deadline:
                break
        raise TwinstoreError("aborted", f"a condition failed in each of {read_count} attempts")

    def _check_uncommitted(self, name: TransactionName, deadline: float) -> None:
        """A function may fail on an earlier run's own write, and its caller must not take that for a refusal."""
        try:
            result = decode_commit_result(self._read_until("GetTransaction", name.encode_fields(), deadline))
        except TwinstoreError as error:
            # A stored failed add, or a name that no commit can have.
            if error.code == "invalid_argument":
                return
            raise
        if result.is_committed:
            raise TwinstoreError(
                "already_exists", f"transaction {name.transaction_id!r} has committed at version {result.version}"
            )

    def _read_until(self, method: str, request: JsonObject, deadline: float) -> JsonObject:
        """A failed read applies nothing, whatever its code."""
        try:
            return self._call_record_method(method, request, deadline - time.monotonic())
        except TwinstoreError as error:
            if error.is_outcome_unknown:
                raise TwinstoreError("unavailable", error.message) from error
            raise

    def call_admin(self, method: str, request: JsonObject | None = None) -> JsonObject:
        """Calls an AdminService method, such as "GetStatus", with its JSON messages."""
        is_read_only = method.startswith(("Get", "List"))
        return self._dispatcher.call_method(
            f"AdminService/{method}",
            request or {},
            self._timeout,
            is_read_only=is_read_only,
            is_idempotent=is_read_only,
        )

    def _call_record_method(self, method: str, request: JsonObject, timeout: float | None = None) -> JsonObject:
        return self._dispatcher.call_method(
            f"RecordService/{method}",
            request,
            self._timeout if timeout is None else timeout,
            is_read_only=not (request.get("mutations") or request.get("abortIfAbsent")),
        )
