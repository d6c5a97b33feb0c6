"""The record and admin calls."""

import contextlib
import itertools
import os
import random
import sys
import threading
import time
import uuid
from collections.abc import Callable, Generator, Iterable, Mapping, Sequence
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
    check_mutations,
    decode_change_page,
    decode_commit_result,
    decode_record,
    encode_commit_request,
)
from .round_cache import Round, RoundCache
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


@check_argument_types
class Client:
    """A thread-safe and fork-safe, blocking client. Each call fails over and retries for `timeout` seconds.

    A failed call raises TwinstoreError, whose `is_outcome_unknown` says whether it may have been applied.
    """

    def __init__(self, config: ClientConfig, *, priority: Priority | None = None, timeout: float = 3) -> None:
        self._dispatcher = Dispatcher(config, priority)
        self._timeout = timeout
        self._round_cache = RoundCache()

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
        timeout: float | None = None,
    ) -> CommitResult:
        """Applies `mutations` if each key in `conditions` has that version.

        A `transaction_id` takes effect at most once per keyspace within 24 hours.
        """
        request = encode_commit_request(transaction_id or uuid.uuid4().hex, conditions or {}, list(mutations))
        return self._send_commit(request, timeout)

    def _send_commit(self, request: JsonObject, timeout: float | None) -> CommitResult:
        try:
            return decode_commit_result(self._call_record_method("Commit", request, timeout))
        except TwinstoreError as error:
            error.transaction_id = request["transactionId"]
            raise

    def get_transaction(
        self, transaction_id: str, first_mutation_key: str, *, timeout: float | None = None
    ) -> CommitResult | None:
        """Returns the stored outcome, or None if there is none yet."""
        request = {"transactionId": transaction_id, "key": first_mutation_key}
        response = self._call_record_method("GetTransaction", request, timeout)
        return None if response["outcome"] == "OUTCOME_NOT_FOUND" else decode_commit_result(response)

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
    ) -> CommitResult:
        """Reads `keys`, commits `build_mutations(records)` if none has changed, and otherwise starts again.

        `build_mutations` runs once per round, so it must have no side effects. Round N commits with the id
        "<transaction_id>.<N>". The client's timeout covers all rounds. If an earlier run with this id committed, a
        run with the same mutations returns that commit, and any other raises "already_exists". To settle an unknown
        outcome, run it again with the error's `transaction_id`.

        An exception from `build_mutations` is raised if its records are consistent; otherwise another round starts.
        If an earlier run has committed, "already_exists" replaces it. The same holds for the error of mutations that
        are invalid, or that the token may not write.
        """
        run_id = transaction_id or uuid.uuid4().hex
        try:
            return self._run_rounds(run_id, list(keys), build_mutations, is_id_generated=not transaction_id)
        except TwinstoreError as error:
            if error.code != "already_exists":
                error.transaction_id = run_id
            raise

    def _run_rounds(
        self,
        run_id: str,
        keys: Sequence[str],
        build_mutations: Callable[[list[Record]], Sequence[Mutation]],
        *,
        is_id_generated: bool,
    ) -> CommitResult:
        deadline = time.monotonic() + self._timeout
        cached_round = self._round_cache.find_round(run_id, keys)
        # A rerun starts at round 1 too, because a restore or an expiry may have changed an earlier round's outcome.
        round_number = 1
        for round_count in itertools.count(1):
            if cached_round and round_number > cached_round.number:
                cached_round = None
            current_round = cached_round or Round(round_number, tuple(self._read_round(keys, deadline)))
            # A Get of several keys is no snapshot, and a cached record may be outdated.
            is_consistent = len(keys) == 1 and not cached_round
            round_id = f"{run_id}.{round_number}"
            conditions = {record.key: record.version for record in current_round.records}
            round_fields = {"resendMayChangeConditions": True, "roundNumber": round_number}
            build_error = None
            try:
                mutations = list(build_mutations(list(current_round.records)))
                check_mutations(mutations, "mutations")
                request = encode_commit_request(round_id, conditions, mutations)
            except Exception as error:
                build_error = error
            else:
                if mutations and not is_id_generated:
                    self._round_cache.add_round(run_id, current_round)
                try:
                    # A function without mutations may have recognized an earlier run's write, which is no error.
                    response = self._commit_round(request | round_fields if mutations else request, deadline)
                except Exception as error:
                    if not is_content_error(error):
                        # Only an error reveals a generated id.
                        if mutations and is_id_generated:
                            self._round_cache.add_round(run_id, current_round)
                        raise
                    build_error = error
            if build_error is not None:
                if is_consistent and is_id_generated:
                    raise build_error
                # A round without mutations validates the records, and finds an earlier run's commit.
                mutations = []
                response = self._commit_round(encode_commit_request(round_id, conditions, []) | round_fields, deadline)
            # A commit without mutations stores nothing, so a later run could not skip its id.
            round_number += bool(mutations)
            if not mutations:
                cached_round = None
            result = decode_commit_result(response)
            if build_error is not None and (
                result.is_committed or (is_consistent and "nextRoundNumber" not in response)
            ):
                raise build_error
            if result.is_committed:
                return result
            round_number = max(round_number, response.get("nextRoundNumber", 0))
            time.sleep(random.uniform(0, 0.001 * 2 ** min(round_count, 7)))
            if time.monotonic() >= deadline:
                break
        raise TwinstoreError("aborted", f"a condition failed in each of {round_count} rounds")

    def _commit_round(self, request: JsonObject, deadline: float) -> JsonObject:
        try:
            return self._call_record_method("Commit", request, deadline - time.monotonic())
        except TwinstoreError as error:
            if error.code == "already_exists":
                error.transaction_id = request["transactionId"]
            raise

    def _read_round(self, keys: Sequence[str], deadline: float) -> list[Record]:
        """A failed read applies nothing, whatever its code."""
        try:
            return self.get(keys, timeout=deadline - time.monotonic())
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
            is_read_only=not request.get("mutations"),
        )
