"""Runs a transaction's function until its commit succeeds."""

import inspect
import random
import time
import uuid
from collections.abc import Callable, Sequence
from concurrent.futures import CancelledError
from dataclasses import dataclass, field, replace

from .errors import TwinstoreError, convert_read_error
from .records import (
    Add,
    CommitResult,
    Delete,
    JsonObject,
    Mutation,
    Put,
    Record,
    TransactionName,
    check_mutations,
    decode_commit_result,
    decode_record,
    encode_commit_request,
)
from .transaction import Footprint, Transaction

# After a conflict, no request starts in this last part of the timeout. Its failure would hide the conflicts.
RERUN_RESERVE_FRACTION = 0.1
# A function that raises one of these does not run again. KeyboardInterrupt is no Exception, and passes anyway.
CANCELLATION_ERRORS = (CancelledError, InterruptedError)


def is_content_error(error: Exception) -> bool:
    """Whether a request could not be encoded, or the server refused its content. It applied nothing."""
    if isinstance(error, TwinstoreError):
        return error.code in ("invalid_argument", "permission_denied")
    return isinstance(error, TypeError | UnicodeEncodeError)


def check_function_result(value: object) -> None:
    """Such a function would commit none of the writes that its author intends."""
    if inspect.iscoroutine(value) or inspect.isgenerator(value):
        raise TypeError("the transaction's function is asynchronous or a generator; expected a plain function")
    if isinstance(value, list | tuple) and any(isinstance(item, Put | Add | Delete) for item in value):
        raise TypeError("the transaction's function returned mutations; call put, add and delete of its argument")


@dataclass
class Proposal:
    """The result of one run. `error` is the function's, or one that its reads may have caused."""

    footprint: Footprint = field(default_factory=Footprint)
    mutations: list[Mutation] = field(default_factory=list)
    value: object = None
    error: Exception | None = None


class TransactionRun:
    def __init__(
        self,
        call_method: Callable[[str, JsonObject, float], JsonObject],
        timeout: float,
        transaction_id: str,
        outcome_key: str,
    ) -> None:
        self._call_method = call_method
        self._deadline = time.monotonic() + timeout
        self._rerun_deadline = self._deadline - RERUN_RESERVE_FRACTION * timeout
        self._conflict_count = 0
        self._is_id_generated = not transaction_id
        self._name = TransactionName(transaction_id or uuid.uuid4().hex, outcome_key)
        # A node looks for the commits of an older release's helpers only from attempt 1 on.
        self._attempt = 1
        self._commit_options: JsonObject = {}

    def run_function(self, function: Callable[[Transaction], object]) -> CommitResult:
        # The commit of an earlier call has validated only that call's reads.
        self._commit_options["requiresSameConditions"] = True
        is_key_default = not self._name.outcome_key
        # A default would depend on the records, and so could differ in a rerun, which would commit again.
        if is_key_default and not self._is_id_generated:
            raise TwinstoreError("invalid_argument", "a transaction with a transaction_id needs an outcome_key")

        def propose(is_first_run: bool) -> Proposal:
            proposal = Proposal()
            footprint = proposal.footprint
            try:
                # Only the first run reads copies, so their lag delays a transaction once at most.
                proposal.value = function(Transaction(self._read, footprint, uses_nearest_copy=is_first_run))
                check_function_result(proposal.value)
            except Exception as error:
                proposal.error = error
            finally:
                footprint.is_finished = True
            if footprint.error and not is_content_error(footprint.error):
                raise footprint.error
            proposal.error = footprint.error or proposal.error
            proposal.mutations = list(footprint.writes.values())
            # Every earlier attempt has failed for good, so this one may have another name.
            if is_key_default and proposal.mutations:
                self._name = replace(self._name, outcome_key=proposal.mutations[0].key)
            return proposal

        return self._run_attempts(propose)

    def run_builder(
        self, keys: list[str], build_mutations: Callable[[list[Record]], Sequence[Mutation]]
    ) -> CommitResult:
        if not self._name.outcome_key:
            self._name = TransactionName(self._name.transaction_id, keys[0] if keys else "", uses_keyspace_names=True)

        def propose(_is_first_run: bool) -> Proposal:
            records = [decode_record(record) for record in self._read("Get", {"keys": keys})["records"]]
            proposal = Proposal(Footprint({record.key: record for record in records}))
            try:
                proposal.mutations = list(build_mutations(records))
                check_mutations(proposal.mutations, "mutations")
            except Exception as error:
                proposal.error = error
            return proposal

        return self._run_attempts(propose)

    def _run_attempts(self, propose: Callable[[bool], Proposal]) -> CommitResult:
        try:
            while True:
                self._check_rerun_deadline()
                proposal = propose(self._conflict_count == 0)
                if isinstance(proposal.error, CANCELLATION_ERRORS):
                    raise proposal.error
                if result := self._settle_proposal(proposal):
                    return replace(result, value=proposal.value)
                self._conflict_count += 1
                # A stale copy is no sign of contention.
                if not proposal.footprint.may_be_stale:
                    time.sleep(random.uniform(0, 0.001 * 2 ** min(self._conflict_count, 7)))
        except TwinstoreError as error:
            if self._name.outcome_key:
                error.transaction_id, error.outcome_key = self._name.transaction_id, self._name.outcome_key
            raise

    def _settle_proposal(self, proposal: Proposal) -> CommitResult | None:
        """Returns a false result or None if the function must run again."""
        conditions = proposal.footprint.list_conditions()
        error = proposal.error
        if not error:
            try:
                return self._commit_attempt(conditions, proposal.mutations)
            except Exception as failure:
                if not is_content_error(failure):
                    raise
                error = failure
        if not self._is_id_generated:
            self._check_uncommitted()
        # The reads may be stale or from different moments, so the error counts only if they hold together.
        if proposal.footprint.is_linearizable() or self._commit_attempt(conditions, []):
            raise error
        return None

    def _commit_attempt(self, conditions: list[JsonObject], mutations: list[Mutation]) -> CommitResult:
        if not conditions and not mutations:
            return CommitResult(True, 0, "DURABILITY_UNSPECIFIED", [], {})
        if not mutations:
            return decode_commit_result(self._read("Commit", {"conditions": conditions}))
        request = encode_commit_request(self._name, self._attempt, conditions, mutations) | self._commit_options
        try:
            result = decode_commit_result(self._call("Commit", request))
        except TwinstoreError as error:
            # The first attempt may get the stored failed add of an earlier call. Every later one is new.
            if error.code != "invalid_argument" or self._is_id_generated or self._attempt > 1:
                raise
            self._attempt += 1
            return self._commit_attempt(conditions, mutations)
        if result.is_aborted:
            raise TwinstoreError(
                "aborted", f"transaction {self._name.transaction_id!r} was aborted, and can never commit"
            )
        self._attempt = max(self._attempt, result.next_attempt)
        return result

    def _check_uncommitted(self) -> None:
        """A function may fail on an earlier run's own write, and its caller must not take that for a refusal."""
        try:
            result = decode_commit_result(self._read("GetTransaction", self._name.encode_fields()))
        except TwinstoreError as error:
            # A stored failed add, or a name that no commit can have.
            if error.code == "invalid_argument":
                return
            raise
        if result.is_committed:
            message = f"transaction {self._name.transaction_id!r} has committed at version {result.version}"
            raise TwinstoreError("already_exists", message)

    def _check_rerun_deadline(self) -> None:
        if self._conflict_count and time.monotonic() >= self._rerun_deadline:
            raise TwinstoreError("aborted", f"a condition failed in each of {self._conflict_count} attempts")

    def _call(self, method: str, request: JsonObject) -> JsonObject:
        self._check_rerun_deadline()
        return self._call_method(method, request, self._deadline - time.monotonic())

    def _read(self, method: str, request: JsonObject) -> JsonObject:
        try:
            return self._call(method, request)
        except TwinstoreError as error:
            raise convert_read_error(error) from None
