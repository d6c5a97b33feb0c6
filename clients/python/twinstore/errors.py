"""The error that every failed call raises."""

AMBIGUOUS_CODES = frozenset({"unknown", "deadline_exceeded", "internal", "data_loss"})


class TwinstoreError(Exception):
    """A failed call. `code` is a Connect error code, such as "resource_exhausted"."""

    def __init__(self, code: str, message: str, retry_after_seconds: float = 0) -> None:
        super().__init__(f"{code}: {message}")
        self.code = code
        self.message = message
        self.retry_after_seconds = retry_after_seconds
        # Set by Client.commit: the id with which to resend or to look up the outcome.
        self.transaction_id: str | None = None

    @property
    def is_outcome_unknown(self) -> bool:
        """False if the call certainly applied nothing."""
        return self.code in AMBIGUOUS_CODES
