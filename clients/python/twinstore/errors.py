"""The error that every failed call raises."""

AMBIGUOUS_CODES = frozenset({"unknown", "deadline_exceeded", "internal", "data_loss"})
TRANSIENT_CODES = frozenset({"unknown", "deadline_exceeded", "unavailable", "resource_exhausted"})
MAX_EARLIER_CAUSE_COUNT = 3


class TwinstoreError(Exception):
    """A failed call. `code` is a Connect error code, such as "resource_exhausted"."""

    def __init__(self, code: str, message: str, retry_after_seconds: float = 0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after_seconds = retry_after_seconds
        # After Client.commit or Client.run_transaction: the name with which to repeat, look up or abort it.
        self.transaction_id: str | None = None
        self.outcome_key: str | None = None
        # The node's Twinstore-Request-Id, which leads to its log lines. Empty if no node replied.
        self.request_id = ""
        # With "resource_exhausted": waiting will not help.
        self.is_disk_full = False

    def __reduce__(self) -> tuple[object, ...]:
        """Lets a process pool return the error to its parent."""
        return type(self), (self.code, self.message), self.__dict__

    @property
    def is_outcome_unknown(self) -> bool:
        """False if the call certainly applied nothing."""
        return self.code in AMBIGUOUS_CODES

    def reword(self, code: str, message: str) -> "TwinstoreError":
        error = TwinstoreError(code, message)
        error.__dict__ = self.__dict__ | {"code": code, "message": message}
        return error


def convert_read_error(error: TwinstoreError) -> TwinstoreError:
    """A failed read applies nothing, whatever its code."""
    return error.reword("unavailable", error.message) if error.is_outcome_unknown else error


def combine_errors(errors: list[TwinstoreError], *, is_read_only: bool) -> TwinstoreError:
    """Returns the error of a call whose attempts failed with `errors`, in that order."""
    if not errors:
        return TwinstoreError("unavailable", "the timeout elapsed before the request was sent")
    error = errors[-1]
    # The last attempt had only the rest of the timeout, so its failure must not hide why the others failed.
    if error.code in TRANSIENT_CODES:
        busy_errors = [failure for failure in errors if failure.code == "resource_exhausted"]
        if busy_errors and (is_read_only or error.code == "unavailable"):
            error = busy_errors[-1]
        causes = dict.fromkeys(failure.message for failure in errors if not failure.is_outcome_unknown)
        causes.pop(error.message, None)
        suffix = "".join(f"; an earlier attempt failed: {cause}" for cause in list(causes)[:MAX_EARLIER_CAUSE_COUNT])
        error = error.reword(error.code, error.message + suffix)
    if not is_read_only and not error.is_outcome_unknown and any(failure.is_outcome_unknown for failure in errors):
        error = error.reword("unknown", f"an earlier attempt may have been applied; then {error}")
    error.request_id = error.request_id or next((other.request_id for other in errors[::-1] if other.request_id), "")
    return error
