"""The latest round that the transaction helper sent under each recent transaction id."""

import threading
from collections.abc import Sequence
from dataclasses import dataclass

from .process_local import ProcessLocal
from .records import Record

MAX_ROUND_COUNT = 1024
MAX_TOTAL_SIZE = 32 << 20


@dataclass(frozen=True)
class Round:
    # The N of its transaction id, "<id>.<N>".
    number: int
    records: tuple[Record, ...]

    def compute_size(self) -> int:
        """Returns the characters and bytes of its keys and values."""
        fields = (field for record in self.records for field in (record.key, record.value))
        return sum(len(field) for field in fields if isinstance(field, str | bytes))


class RoundCache:
    """Thread-safe. A rerun builds on a cached round, so an unchanged transaction repeats its request."""

    def __init__(self) -> None:
        self._lock = ProcessLocal(threading.Lock)
        # Oldest first.
        self._rounds: dict[str, Round] = {}
        self._total_size = 0

    def add_round(self, transaction_id: str, sent_round: Round) -> None:
        with self._lock.get_value():
            if earlier := self._rounds.pop(transaction_id, None):
                self._total_size -= earlier.compute_size()
            self._rounds[transaction_id] = sent_round
            self._total_size += sent_round.compute_size()
            while len(self._rounds) > MAX_ROUND_COUNT or self._total_size > MAX_TOTAL_SIZE:
                self._total_size -= self._rounds.pop(next(iter(self._rounds))).compute_size()

    def find_round(self, transaction_id: str, keys: Sequence[str]) -> Round | None:
        with self._lock.get_value():
            cached = self._rounds.get(transaction_id)
        return cached if cached and [record.key for record in cached.records] == list(keys) else None
