"""Limits the attempts in flight for one method of a node that has said that it is overloaded."""

import heapq
import math
from collections.abc import Callable

# A refusal lowers the limit by 1, so an overloaded node refuses this many attempts for each success.
OVERLOAD_INCREASE = 0.1
# From this long after the last retry delay.
RECOVERY_INCREASE = 0.5
RECOVERY_DELAY_SECONDS = 0.2
# The limit ends this long after the last retry delay, if no call waits.
LIMIT_SECONDS = 1
# Calls wait through a short overload. In a longer one, most would only fail later.
SHORT_OVERLOAD_SECONDS = 1.5
MAX_WAIT_IN_LONG_OVERLOAD_SECONDS = 0.25
CHECK_INTERVAL_SECONDS = 0.05
assert CHECK_INTERVAL_SECONDS < MAX_WAIT_IN_LONG_OVERLOAD_SECONDS < SHORT_OVERLOAD_SECONDS

Waker = Callable[[], None]


class Throttle:
    """Not thread-safe. A waiting call is identified by the function that wakes it."""

    def __init__(self) -> None:
        self.retry_delay = 0.0
        self._attempt_count = 0
        # A heap. A refused attempt keeps its slot until its retry delay has passed.
        self._release_times: list[float] = []
        self._limit = math.inf
        self._start_time = self._end_time = -math.inf
        # With the time of arrival, oldest first.
        self._waiters: dict[Waker, float] = {}

    def _count_slots(self, now: float) -> int:
        while self._release_times and self._release_times[0] <= now:
            heapq.heappop(self._release_times)
        return self._attempt_count + len(self._release_times)

    def poll_slot(self, waker: Waker, now: float) -> bool:
        """Queues the call, and returns whether it may start. Either way, `remove_waiter` must follow."""
        if not self._waiters and now > self._end_time:
            self._limit = math.inf
        self._waiters.setdefault(waker, now)
        return next(iter(self._waiters)) is waker and self._count_slots(now) + 1 <= self._limit

    def get_next_poll_time(self, now: float) -> float:
        return min([now + CHECK_INTERVAL_SECONDS, *(time for time in self._release_times[:1] if time > now)])

    def has_waited_too_long(self, waker: Waker, now: float) -> bool:
        is_long_overload = self._start_time + SHORT_OVERLOAD_SECONDS < now < self._end_time
        return is_long_overload and now > self._waiters[waker] + MAX_WAIT_IN_LONG_OVERLOAD_SECONDS

    def remove_waiter(self, waker: Waker) -> None:
        del self._waiters[waker]
        self._wake_first_waiter()

    def record_start(self) -> None:
        self._attempt_count += 1

    def record_reply(self, now: float, *, has_succeeded: bool) -> None:
        self._attempt_count -= 1
        is_recovering = now >= self._end_time - LIMIT_SECONDS + RECOVERY_DELAY_SECONDS
        self._limit += (RECOVERY_INCREASE if is_recovering else OVERLOAD_INCREASE) * has_succeeded
        self._wake_first_waiter()

    def record_overload(self, now: float, retry_delay: float) -> None:
        if self._limit == math.inf:
            self._start_time = now
        self._limit = max(min(self._limit, self._count_slots(now)) - 1, 1)
        self._end_time = now + retry_delay + LIMIT_SECONDS
        self.retry_delay = retry_delay
        heapq.heappush(self._release_times, now + retry_delay)
        self.record_reply(now, has_succeeded=False)

    def _wake_first_waiter(self) -> None:
        if self._waiters:
            next(iter(self._waiters))()
