"""Turns a call into attempts. docs/clients.md#retry-policy has the rules, and tests/conformance checks them."""

import math
import random
import threading
from collections import defaultdict
from collections.abc import Mapping
from dataclasses import dataclass
from functools import partial

from .config import ClientConfig
from .errors import TwinstoreError, combine_errors, convert_read_error
from .node_table import Node, NodeTable
from .process_local import ProcessLocal
from .throttle import Throttle, Waker
from .transport import MIN_MONITORED_BYTES, RECORD_SERVICE_PATH, Reply, Request, Response, Transport, decode_response

MAX_ATTEMPTS_IN_FLIGHT = 4
FIRST_PROBE_DELAY_SECONDS = 0.1
REPEATED_PROBE_DELAY_SECONDS = 0.5
CHECK_INTERVAL_SECONDS = 0.04
MIN_HEDGE_DELAY_SECONDS = 0.3
HEDGE_BYTES_PER_SECOND = 10e6
OVERLOAD_SECONDS = 1
MIN_BACKOFF_SECONDS = 0.01
MAX_BACKOFF_SECONDS = 0.1
# A retry with less time left would probably just turn a refusal into an unknown outcome.
MIN_RETRY_TIMEOUT_SECONDS = 0.05
# A busy node answers slowly, so a retry after its refusal needs this multiple of the refusal's latency, between a tenth
# and half of the timeout.
BUSY_LATENCY_FACTOR = 4
# A throttled call starts with at least this fraction of its timeout left.
THROTTLE_TIMEOUT_FRACTION = 1 / 3
RETRY_RATIO = 0.1
MAX_RETRY_TOKENS = 20.0
# Connect-Timeout-Ms has at most 10 digits.
MAX_TIMEOUT_SECONDS = 100 * 86400
assert CHECK_INTERVAL_SECONDS < FIRST_PROBE_DELAY_SECONDS < MIN_HEDGE_DELAY_SECONDS < REPEATED_PROBE_DELAY_SECONDS


@dataclass
class LatencyEstimate:
    """As in TCP's retransmission timer."""

    mean: float = 0
    deviation: float = 0

    def add_sample(self, latency: float) -> None:
        difference = latency - self.mean
        self.mean += difference / 32
        self.deviation += (abs(difference) - self.deviation) / 32


class SharedState:
    """What the calls of one client share. `lock` guards it, and each call."""

    def __init__(self, config: ClientConfig, headers: Mapping[str, str], transport: Transport) -> None:
        self.transport = transport
        self.headers = headers
        self.is_counter = headers.get("Twinstore-Priority", "counter") == "counter"
        self.lock = ProcessLocal(threading.RLock)
        self.table = NodeTable(config, headers, transport, self.lock)
        self.retry_tokens = MAX_RETRY_TOKENS
        self.busy_time = -math.inf
        # By path.
        self.latencies: dict[str, LatencyEstimate] = defaultdict(LatencyEstimate)
        # By node and path. A forked child has none of its parent's attempts.
        self.throttles: ProcessLocal[dict[tuple[Node, str], Throttle]] = ProcessLocal(lambda: defaultdict(Throttle))


@dataclass(frozen=True)
class CallRequest:
    path: str
    headers: Mapping[str, str]
    body: bytes
    timeout: float
    is_read_only: bool = True
    # Two attempts have the effect of one.
    is_idempotent: bool = True


@dataclass(eq=False)
class Attempt:
    node: Node
    throttle: Throttle
    start_time: float
    is_sent: bool = False
    progress_time: float = -math.inf
    probe_time: float = -math.inf


class Call:
    """It has no thread or timer: its owner calls `advance` at the time that it returned, and after each `wake`."""

    def __init__(self, shared: SharedState, request: CallRequest, wake: Waker) -> None:
        self.result: Reply | TwinstoreError | None = None
        self._shared = shared
        self._table = shared.table
        self._request = request
        self._wake = wake
        self._start_time = shared.transport.read_clock()
        self._timeout = min(request.timeout, MAX_TIMEOUT_SECONDS)
        self._deadline = self._start_time + self._timeout
        self._in_flight: list[Attempt] = []
        self._errors: list[TwinstoreError] = []
        self._last_failed_node: Node | None = None
        self._next_attempt_time = -math.inf
        # Set by a busy reply. An attempt that is sent later would probably get no reply.
        self._send_deadline = math.inf
        self._queue: Throttle | None = None
        # A call that cannot fail over once it is sent goes to a node that has just answered this one.
        search = CallRequest(f"{RECORD_SERVICE_PATH}GetRoutes", shared.headers, b"{}", self._timeout / 2)
        self._search = None if request.is_idempotent else Call(shared, search, wake)
        with shared.lock.get_value():
            shared.retry_tokens = min(shared.retry_tokens + RETRY_RATIO, MAX_RETRY_TOKENS)

    def advance(self) -> float | None:
        """Returns when to call it again, or None once there is a result."""
        with self._shared.lock.get_value():
            if self._search and (wake_time := self._search.advance()) is not None:
                return wake_time
            if self._search and isinstance(self._search.result, TwinstoreError):
                self._finish(convert_read_error(self._search.result))
            now = self._shared.transport.read_clock()
            if self.result is None and now >= self._deadline:
                self._time_out()
            wake_time = math.inf if self.result is not None else self._start_attempt_if_due(now)
            return min(wake_time, self._deadline) if self.result is None else None

    def cancel(self) -> None:
        with self._shared.lock.get_value():
            if self._search:
                self._search.cancel()
            self._finish(TwinstoreError("unknown", "the call was cancelled"))

    def _needs_outcome(self) -> bool:
        """Giving up would leave a write's outcome unknown, so no rule for busy nodes stops it."""
        return not self._request.is_read_only and any(error.is_outcome_unknown for error in self._errors)

    def _get_last_send_time(self) -> float:
        deadline = self._deadline - (MIN_RETRY_TIMEOUT_SECONDS if self._errors else 0)
        return deadline if self._needs_outcome() else min(deadline, self._send_deadline)

    def _start_attempt_if_due(self, now: float) -> float:
        """Returns the time of the next check."""
        if max(now, self._next_attempt_time) >= self._get_last_send_time():
            if not self._in_flight:
                self._fail()
            return math.inf
        if now < self._next_attempt_time:
            return self._next_attempt_time
        if not self._in_flight:
            return self._start_only_attempt(now)
        if not self._request.is_idempotent:
            return math.inf
        if node := self._select_additional_node(now):
            return self._send_attempt(node, now)
        check_time = now + max(CHECK_INTERVAL_SECONDS, (now - self._start_time) / 10)
        hedge_time = self._get_hedge_time(self._in_flight[-1], len(self._in_flight))
        return min(check_time, hedge_time) if hedge_time > now else check_time

    def _start_only_attempt(self, now: float) -> float:
        node = self._last_failed_node or self._table.select_first_node()
        # A busy node is not suspect, and gets the retry.
        if self._last_failed_node and self._table.is_suspect(node):
            node = self._table.select_node(node)
        throttle = self._shared.throttles.get_value()[node, self._request.path]
        if self._queue is not throttle:
            self._leave_queue()
        self._queue = throttle
        has_slot = throttle.poll_slot(self._wake, now)
        if has_slot or self._needs_outcome():
            self._leave_queue()
            return self._send_attempt(node, now)
        expiry = self._deadline - THROTTLE_TIMEOUT_FRACTION * self._timeout
        if now >= min(expiry, self._get_last_send_time()) or throttle.has_waited_too_long(self._wake, now):
            message = f"{node.url} is overloaded, so the request was not sent"
            self._errors.append(TwinstoreError("resource_exhausted", message, throttle.retry_delay))
            self._fail()
        return min(throttle.get_next_poll_time(now), expiry)

    def _leave_queue(self) -> None:
        if self._queue:
            self._queue.remove_waiter(self._wake)
            self._queue = None

    def _select_additional_node(self, now: float) -> Node | None:
        """Returns where to send an attempt beside those in flight, or None to keep waiting."""
        # Another attempt would take half of the link from a transfer, and a probe would wait behind it.
        if now < max(attempt.progress_time for attempt in self._in_flight) + MIN_HEDGE_DELAY_SECONDS:
            return None
        live = [attempt for attempt in self._in_flight if not self._check_silence(attempt, now)]
        if len(self._in_flight) >= MAX_ATTEMPTS_IN_FLIGHT:
            return None
        # A live node may be cut off from the data, or its connection may be dead. But after a busy reply, the delay is
        # probably a backlog, in which a second copy would displace another call.
        if live and now < max(self._get_hedge_time(live[-1], len(live)), self._shared.busy_time + OVERLOAD_SECONDS):
            return None
        token_count = 1 if len(live) > 1 else 0
        if self._shared.retry_tokens < token_count:
            return None
        used = [attempt.node for attempt in self._in_flight]
        avoided = live[-1].node if live else used[-1]
        candidates = self._table.nodes
        if len(used) > max(len(live), 1):
            # Many nodes may be silent, and attempts at random would exhaust MAX_ATTEMPTS_IN_FLIGHT.
            candidates = [node for node in candidates if node not in used and not (live and node.site == avoided.site)]
            self._table.probe_nodes(node for node in candidates if node.reply_time < self._start_time)
            candidates = [node for node in candidates if node.reply_time >= self._start_time]
        if not candidates:
            return None
        self._shared.retry_tokens -= token_count
        return self._table.select_node(avoided, candidates, used)

    def _check_silence(self, attempt: Attempt, now: float) -> bool:
        """Probes the node when that is due. A node that is merely slow answers a probe at once."""
        node = attempt.node
        quiet_time = max(attempt.start_time, attempt.progress_time, node.reply_time)
        if attempt.probe_time <= quiet_time:
            is_first = attempt.probe_time == -math.inf
            if now >= quiet_time + (FIRST_PROBE_DELAY_SECONDS if is_first else REPEATED_PROBE_DELAY_SECONDS):
                attempt.probe_time = now
                self._table.probe_nodes([node])
            return False
        is_silent = now >= attempt.probe_time + self._table.get_probe_miss_delay()
        if is_silent and node.failure_time < attempt.probe_time:
            self._table.record_failure(node)
        return is_silent

    def _get_hedge_time(self, attempt: Attempt, live_count: int) -> float:
        latency = self._shared.latencies[self._request.path]
        delay = max(MIN_HEDGE_DELAY_SECONDS, latency.mean + 4 * latency.deviation)
        upload_time = attempt.start_time + len(self._request.body) / HEDGE_BYTES_PER_SECOND
        return max(upload_time, attempt.progress_time) + live_count * delay

    def _send_attempt(self, node: Node, now: float) -> float:
        request = self._request
        attempt = Attempt(node, self._shared.throttles.get_value()[node, request.path], now)

        def may_send() -> bool:
            with self._shared.lock.get_value():
                # A transfer may have begun while this attempt waited for its connection.
                attempt.is_sent = (
                    self.result is None
                    and self._shared.transport.read_clock() < self._get_last_send_time()
                    and all(other.progress_time <= attempt.start_time for other in self._in_flight)
                )
                if attempt.is_sent and len(self._in_flight) > 1 and len(request.body) >= MIN_MONITORED_BYTES:
                    record_progress()
                return attempt.is_sent

        def record_progress() -> None:
            attempt.progress_time = self._shared.transport.read_clock()

        # If two live nodes do not reply, a firewall may be dropping the packets of all old connections.
        if sum(other.node.reply_time > other.start_time for other in self._in_flight) > 1:
            self._shared.transport.close_idle_connections(self._start_time)
        self._in_flight.append(attempt)
        attempt.throttle.record_start()
        on_result = partial(self._handle_result, attempt)
        self._shared.transport.start_request(
            Request(
                node.url,
                request.path,
                request.headers,
                request.body,
                self._deadline,
                on_result,
                may_send,
                record_progress,
            )
        )
        return now + FIRST_PROBE_DELAY_SECONDS

    def _handle_result(self, attempt: Attempt, result: Response | OSError) -> None:
        node = attempt.node
        if isinstance(result, Response):
            reply, headers = decode_response(node.url, result), result.headers
        else:
            reply, headers = describe_failure(attempt, result), {}
        with self._shared.lock.get_value():
            now = self._shared.transport.read_clock()
            if isinstance(result, Response):
                node.reply_time = now
            if is_overloaded := "twinstore-overloaded" in headers:
                self._shared.busy_time = now
            is_busy = isinstance(reply, TwinstoreError) and reply.code == "resource_exhausted"
            is_throttled = is_overloaded and is_busy and self._shared.is_counter
            if isinstance(reply, TwinstoreError) and is_throttled:
                attempt.throttle.record_overload(now, reply.retry_after_seconds)
            else:
                attempt.throttle.record_reply(now, has_succeeded=isinstance(reply, Reply))
            if self.result is not None:
                return
            if isinstance(reply, Reply):
                for overtaken in self._in_flight[: self._in_flight.index(attempt)]:
                    self._table.record_failure(overtaken.node)
                self._shared.latencies[self._request.path].add_sample(now - attempt.start_time)
                self._finish(reply)
                self._table.record_success(node, is_slow="twinstore-slow-node" in headers)
            else:
                self._in_flight.remove(attempt)
                self._plan_retry(attempt, reply, now, is_throttled=is_throttled)
        self._wake()

    def _plan_retry(self, attempt: Attempt, error: TwinstoreError, now: float, *, is_throttled: bool) -> None:
        backoff = min(
            MIN_BACKOFF_SECONDS * 2.0 ** min(len(self._errors), 10), MAX_BACKOFF_SECONDS + (now - self._start_time) / 16
        )
        self._errors.append(error)
        self._last_failed_node = attempt.node
        delay = math.inf
        if error.code == "resource_exhausted" and not error.is_disk_full:
            attempt.node.failure_time, self._shared.busy_time = -math.inf, now
            margin = min(max(BUSY_LATENCY_FACTOR * (now - attempt.start_time), self._timeout / 10), self._timeout / 2)
            self._send_deadline = min(self._send_deadline, self._deadline - margin)
            delay = max(backoff, error.retry_after_seconds)
        elif error.code in ("unavailable", "unknown", "deadline_exceeded"):
            self._table.record_failure(attempt.node)
            if self._request.is_idempotent or not error.is_outcome_unknown:
                delay = backoff if len(self._errors) > 1 else 0
        elif self._request.is_read_only:
            self._fail()
        self._next_attempt_time = max(self._next_attempt_time, now + delay * random.uniform(1, 1.5))
        # A throttle bounds the retries that pass through it, and the rules for hedges those beside an attempt.
        is_free = is_throttled or bool(self._in_flight) or self._needs_outcome()
        if error.code == "resource_exhausted" and not is_free and self._next_attempt_time < self._get_last_send_time():
            if self._shared.retry_tokens < 1:
                self._next_attempt_time = math.inf
            else:
                self._shared.retry_tokens -= 1

    def _time_out(self) -> None:
        for attempt in self._in_flight:
            self._table.record_failure(attempt.node)
        for attempt in sorted(self._in_flight, key=lambda attempt: attempt.is_sent):
            self._errors.append(describe_failure(attempt, TimeoutError(f"no reply within {self._timeout:g} s")))
        self._fail()

    def _fail(self) -> None:
        self._finish(combine_errors(self._errors, is_read_only=self._request.is_read_only))

    def _finish(self, result: Reply | TwinstoreError) -> None:
        self._leave_queue()
        if self.result is None:
            self.result = result


def describe_failure(attempt: Attempt, cause: OSError) -> TwinstoreError:
    if not attempt.is_sent:
        return TwinstoreError("unavailable", f"{attempt.node.url}: the request was not sent: {cause}")
    is_timeout = isinstance(cause, TimeoutError)
    return TwinstoreError("deadline_exceeded" if is_timeout else "unknown", f"{attempt.node.url}: {cause}")
