"""The connections to one URL, and the requests that wait for one."""

import http.client
import queue
import threading
import time
from collections.abc import Callable
from typing import cast

from .tls_socket import TlsSocket
from .worker_pool import WORKER_POOL

Connection = http.client.HTTPSConnection
Waiter = queue.SimpleQueue[Connection | Exception]

# Without a bound, a short stall starts a handshake for every request, and they keep the process stalled.
MAX_DIAL_COUNT = 4


class Origin:
    """Thread-safe. A dial belongs to no request, and the newest waiting request gets the next connection.

    In order of arrival, a backlog would send every request with too little time left.
    """

    def __init__(self, dial: Callable[[], Connection], max_idle_count: int) -> None:
        self.max_idle_count = max_idle_count
        self._dial = dial
        self._lock = threading.Lock()
        self._dial_count = 0
        # Both are oldest first. Each connection has the time of its release.
        self._idle: list[tuple[Connection, float]] = []
        self._waiters: dict[Waiter, None] = {}

    def take_connection(self, deadline: float) -> Connection:
        waiter: Waiter = queue.SimpleQueue()
        with self._lock:
            while self._idle:
                connection, _ = self._idle.pop()
                if cast(TlsSocket, connection.sock).is_reusable():
                    return connection
                connection.close()
            if self._dial_count < MAX_DIAL_COUNT:
                WORKER_POOL.get_value().start_task(self._run_dials)
                self._dial_count += 1
            self._waiters[waiter] = None
        try:
            result = waiter.get(timeout=max(deadline - time.monotonic(), 0))
        except queue.Empty:
            with self._lock:
                self._waiters.pop(waiter, None)
            result = TimeoutError("no connection was free") if waiter.empty() else waiter.get()
        if isinstance(result, Exception):
            raise result
        return result

    def release_connection(self, connection: Connection) -> None:
        # The response may have closed it.
        if not connection.sock:
            return
        with self._lock:
            if self._waiters:
                self._waiters.popitem()[0].put(connection)
            elif len(self._idle) < self.max_idle_count:
                self._idle.append((connection, time.monotonic()))
            else:
                connection.close()

    def close_idle_connections(self, released_before: float) -> None:
        with self._lock:
            while self._idle and self._idle[0][1] < released_before:
                self._idle.pop(0)[0].close()

    def _run_dials(self) -> None:
        """Dials until the other dials suffice for the waiters. A failed dial fails the oldest waiter."""
        while True:
            failure = None
            try:
                self.release_connection(self._dial())
            except Exception as error:
                failure = error
            with self._lock:
                if failure and (waiter := next(iter(self._waiters), None)):
                    del self._waiters[waiter]
                    waiter.put(failure)
                if len(self._waiters) < self._dial_count:
                    self._dial_count -= 1
                    return
