"""State that a forked child must not share with its parent."""

import contextlib
import os
from collections.abc import Callable
from typing import Generic, TypeVar

Value = TypeVar("Value")


class ProcessLocal(Generic[Value]):
    """Thread-safe. Holds one value per process, because a fork copies TLS sessions and held locks, but no threads.

    It compares process ids, since a server that forks outside Python runs no `os.register_at_fork` handler.
    """

    def __init__(self, create_value: Callable[[], Value]) -> None:
        self._create_value = create_value
        self._values: dict[int, Value] = {}

    def get_value(self) -> Value:
        process_id = os.getpid()
        if process_id not in self._values:
            self._values.setdefault(process_id, self._create_value())
            # A later descendant could get an ancestor's process id.
            for ancestor_id in set(self._values) - {process_id}:
                with contextlib.suppress(KeyError):
                    del self._values[ancestor_id]
        return self._values[process_id]
