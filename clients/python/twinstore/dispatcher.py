"""Turns a call into attempts: site failover, hedging, backoff and the retry budget."""

import contextlib
import json
import math
import queue
import random
import threading
import time
from collections.abc import Mapping, Sequence
from dataclasses import dataclass, field
from functools import partial
from pathlib import Path
from typing import Literal

from .connection_pool import ConnectionPool, parse_host
from .dialer import DIALER
from .errors import TwinstoreError, combine_errors
from .process_local import ProcessLocal
from .records import JsonObject
from .worker_pool import WORKER_POOL

Priority = Literal["counter", "batch", "report"]

MIN_HEDGE_DELAY_SECONDS = 0.3
HEDGE_BYTES_PER_SECOND = 10e6
SUSPICION_SECONDS = 5
MAX_ATTEMPTS_IN_FLIGHT = 3
# A retry with less time left would probably just turn a refusal into an unknown outcome.
MIN_RETRY_TIMEOUT_SECONDS = 0.05
# A busy node answers slowly, so a retry after its refusal needs this fraction of the call's timeout, or this multiple
# of the refusal's latency, up to half of the timeout.
BUSY_RETRY_TIMEOUT_FRACTION = 0.1
BUSY_LATENCY_FACTOR = 4
RETRY_RATIO = 0.1
MAX_RETRY_TOKENS = 20.0
DISCOVERY_INTERVAL_SECONDS = 10
DISCOVERY_TIMEOUT_SECONDS = 2
PROBE_INTERVAL_SECONDS = 10
PROBE_TIMEOUT_SECONDS = 2


@dataclass(frozen=True)
class ClientConfig:
    """The contents of client.json."""

    sites: Mapping[str, Sequence[str]]
    ca_file: str | Path
    token: str = ""
    home_site: str = ""
    office: str = ""
    crl_file: str | Path = ""

    def __post_init__(self) -> None:
        if not self.sites or not all(self.sites.values()):
            raise ValueError("sites must map each site to at least one URL")
        if self.home_site and self.home_site not in self.sites:
            raise ValueError(f"home_site is {self.home_site!r}; expected one of {list(self.sites)}")
        if not self.token or not all("!" <= character <= "~" for character in self.token + self.office):
            raise ValueError("token is required, and token and office must be printable ASCII without spaces")

    def __repr__(self) -> str:
        return f"ClientConfig(sites={self.sites}, home_site={self.home_site!r})"

    @classmethod
    def read_file(cls, path: str | Path) -> "ClientConfig":
        try:
            fields = json.loads(Path(path).read_bytes())
        except json.JSONDecodeError as error:
            raise ValueError(f"{path}: invalid JSON: {error}") from None
        fields.pop("version", None)
        fields["ca_file"] = str(Path(path).parent / fields["ca_file"])
        if fields.get("crl_file"):
            fields["crl_file"] = str(Path(path).parent / fields["crl_file"])
        return cls(**fields)


class Site:
    """Each client ranks a site's URLs at random, so that clients stay spread over the nodes whichever of them fail."""

    def __init__(self, name: str, urls: Sequence[str]) -> None:
        self.name = name
        # In the order of preference.
        self.urls: list[str] = []
        for url in dict.fromkeys(urls):
            self.add_url(url)
        # Requests go to one node until it fails or is slow, or the first one has recovered.
        self.current_url = self.urls[0]
        self.suspect_until = -math.inf
        # Those of `urls` that the latest routes list. The others are removed nodes, aliases or proxies.
        self.routed_urls: list[str] = []

    def add_url(self, url: str) -> None:
        self.urls.insert(len(self.urls) - random.randrange(len(self.urls) + 1), url)

    def select_next_url(self, url: str) -> str:
        """Cycles through `routed_urls`, with one random other URL per cycle as a fallback."""
        cycle = self.routed_urls or self.urls
        if url not in cycle:
            return cycle[0]
        if url != cycle[-1]:
            return cycle[cycle.index(url) + 1]
        return random.choice([other for other in self.urls if other not in cycle] or cycle[:1])


@dataclass(frozen=True)
class Attempt:
    site: Site
    url: str
    start_time: float
    is_connecting: threading.Event = field(default_factory=threading.Event)
    is_selected_by_probe: bool = False


class Dispatcher:
    """Thread-safe. Each attempt runs on its own thread, so that a silent node delays no other attempt."""

    def __init__(self, config: ClientConfig, priority: Priority | None) -> None:
        urls = [url for site_urls in config.sites.values() for url in site_urls]
        self.pool = ConnectionPool(str(config.ca_file), str(config.crl_file), self._leave_node, urls)
        names = sorted(config.sites, key=lambda name: (name != config.home_site, random.random()))
        self._sites = [Site(name, config.sites[name]) for name in names]
        headers = {
            "Authorization": f"Bearer {config.token}",
            "Content-Type": "application/json",
            "Connect-Protocol-Version": "1",
            "Twinstore-Priority": priority,
            "Twinstore-Office": config.office,
        }
        self._headers = {name: value for name, value in headers.items() if value}
        self._lock = ProcessLocal(threading.Lock)
        self._retry_tokens = MAX_RETRY_TOKENS
        self._mean_latency = 0.0
        self._discovery_time = time.monotonic()
        self._probe_time = -math.inf
        # The URLs that answered the probes of `_probe_time`.
        self._live_urls: set[str] = set()
        self._slow_urls: set[str] = set()

    def call_method(
        self, method: str, request: JsonObject, timeout: float, *, is_read_only: bool, is_idempotent: bool = True
    ) -> JsonObject:
        """`method` is such as "RecordService/Get". Retries until `timeout` seconds have passed."""
        body = json.dumps(request, ensure_ascii=False).encode()
        deadline = time.monotonic() + timeout
        replies: queue.SimpleQueue[tuple[Attempt, JsonObject | TwinstoreError]] = queue.SimpleQueue()
        with self._lock.get_value():
            self._retry_tokens = min(self._retry_tokens + RETRY_RATIO, MAX_RETRY_TOKENS)
            # Half of the timeout remains for the other site, however slow earlier calls were.
            hedge_delay = max(MIN_HEDGE_DELAY_SECONDS, min(4 * self._mean_latency, timeout / 2))
        hedge_delay += len(body) / HEDGE_BYTES_PER_SECOND
        in_flight: list[Attempt] = []
        errors: list[TwinstoreError] = []
        is_ambiguous = is_stopped = False
        next_attempt_time = progress_time = -math.inf
        # Set by a busy reply. An attempt that is sent later would probably get no reply.
        send_deadline = math.inf

        def may_send() -> bool:
            return time.monotonic() <= send_deadline

        def record_progress() -> None:
            nonlocal progress_time
            progress_time = time.monotonic()

        def run_attempt(attempt: Attempt) -> None:
            path = f"/twinstore.v1.{method}"
            try:
                reply = self.pool.send_request(
                    attempt.url, path, self._headers, body, deadline, record_progress, attempt.is_connecting, may_send
                )
                replies.put((attempt, reply))
            except TwinstoreError as failure:
                replies.put((attempt, failure))

        while (now := time.monotonic()) < deadline and (in_flight or next_attempt_time < deadline):
            if now >= next_attempt_time and in_flight:
                # A hedge would take half of the link from an attempt that is transferring data.
                next_attempt_time = max(next_attempt_time, progress_time + hedge_delay) if may_send() else math.inf
            if now >= next_attempt_time:
                # After a busy reply, silence is probably overload, to which probes would add.
                attempt = self._select_attempt(
                    in_flight, hedge_delay, is_retry=bool(errors), may_probe=send_deadline == math.inf
                )
                if attempt:
                    in_flight.append(attempt)
                    WORKER_POOL.get_value().start_task(partial(run_attempt, attempt))
                check_delay = hedge_delay if len(in_flight) == 1 else MIN_HEDGE_DELAY_SECONDS
                next_attempt_time = now + check_delay if is_idempotent else math.inf
            try:
                attempt, reply = replies.get(timeout=min(next_attempt_time, deadline) - now)
            except queue.Empty:
                continue
            in_flight.remove(attempt)
            if not isinstance(reply, TwinstoreError):
                self._record_success(attempt, in_flight)
                return reply
            errors.append(reply)
            is_ambiguous = is_ambiguous or reply.is_outcome_unknown
            delay = self._plan_retry(attempt, reply, len(errors), is_idempotent)
            is_stopped = is_stopped or delay == math.inf
            # A write whose outcome is unknown is resent outside the budget.
            needs_token = reply.code == "resource_exhausted" and (is_read_only or not is_ambiguous)
            if needs_token:
                margin = min(BUSY_LATENCY_FACTOR * (time.monotonic() - attempt.start_time), timeout / 2)
                send_deadline = min(send_deadline, deadline - max(margin, BUSY_RETRY_TIMEOUT_FRACTION * timeout))
            elif is_ambiguous:
                send_deadline = math.inf
            next_attempt_time = time.monotonic() + delay
            is_too_late = next_attempt_time > min(send_deadline, deadline - MIN_RETRY_TIMEOUT_SECONDS)
            if is_stopped or is_too_late or (needs_token and not self._take_retry_token()):
                next_attempt_time = math.inf

        # Otherwise the next call would select the same silent nodes.
        for attempt in in_flight:
            self._suspect_node(attempt)
        if in_flight and send_deadline == math.inf:
            self._start_probes()
        if sent := [attempt for attempt in in_flight if not attempt.is_connecting.is_set()]:
            errors.append(TwinstoreError("deadline_exceeded", f"{sent[0].url} did not reply within {timeout:g} s"))
        elif in_flight:
            errors.append(TwinstoreError("unavailable", f"{in_flight[0].url}: no connection within {timeout:g} s"))
        raise combine_errors(errors, is_read_only=is_read_only)

    def _plan_retry(self, attempt: Attempt, error: TwinstoreError, failure_count: int, is_idempotent: bool) -> float:
        """Returns the seconds until the next attempt; infinite for none."""
        backoff = min(0.01 * 2.0 ** min(failure_count, 10), 0.15)
        if error.code == "resource_exhausted":
            return max(backoff, error.retry_after_seconds) * random.uniform(1, 1.5)
        is_lost = error.code in ("unknown", "deadline_exceeded")
        if error.code == "unavailable" or is_lost:
            self._suspect_node(attempt)
        if error.code == "unavailable" or (is_lost and is_idempotent):
            return 0 if failure_count == 1 else backoff * random.uniform(1, 1.5)
        return math.inf

    def _select_attempt(
        self, in_flight: list[Attempt], hedge_delay: float, *, is_retry: bool, may_probe: bool
    ) -> Attempt | None:
        """Returns the attempt to start beside `in_flight`, or None to keep waiting.

        The budget never blocks failover: the first hedge, or one that leaves silent URLs for one that answers a probe.
        """
        if len(in_flight) < 2:
            return self._select_node(in_flight, is_retry=is_retry)
        if may_probe and self._start_probes() + MIN_HEDGE_DELAY_SECONDS > time.monotonic():
            return None
        attempt = self._select_node(in_flight, is_retry=is_retry)
        if may_probe and self._is_only_live_attempt(attempt, in_flight):
            return attempt
        is_due = attempt.start_time >= in_flight[-1].start_time + hedge_delay * len(in_flight)
        return attempt if is_due and len(in_flight) < MAX_ATTEMPTS_IN_FLIGHT and self._take_retry_token() else None

    def _select_node(self, in_flight: list[Attempt], *, is_retry: bool) -> Attempt:
        now = time.monotonic()
        with self._lock.get_value():
            site = min(
                self._sites,
                key=lambda site: (sum(attempt.site is site for attempt in in_flight), max(site.suspect_until, now)),
            )
            url = site.current_url
            for _ in range(sum(attempt.site is site for attempt in in_flight)):
                url = site.select_next_url(url)
            # A load balancer may ignore probes, so they replace only a selection that is likely to be silent.
            prefers_live_url = bool(in_flight) or (site.suspect_until > now and not is_retry)
            has_recent_probes = now < self._probe_time + PROBE_INTERVAL_SECONDS
            if prefers_live_url and has_recent_probes and url not in self._live_urls:
                unused_urls = self._live_urls - {attempt.url for attempt in in_flight}
                for candidate in [site, *self._sites] if len(in_flight) >= len(self._sites) else [site]:
                    if urls := [other for other in candidate.urls if other in unused_urls]:
                        return Attempt(candidate, urls[0], now, is_selected_by_probe=True)
            return Attempt(site, url, now)

    def _is_only_live_attempt(self, attempt: Attempt, in_flight: list[Attempt]) -> bool:
        """Whether the URL of `attempt` answered the probes, and none of `in_flight` did. A busy node answers them."""
        with self._lock.get_value():
            return attempt.url in self._live_urls and self._live_urls.isdisjoint(other.url for other in in_flight)

    def _start_probes(self) -> float:
        """Probes every URL, at most once in PROBE_INTERVAL_SECONDS. Returns when the latest probes started."""
        with self._lock.get_value():
            if time.monotonic() < self._probe_time + PROBE_INTERVAL_SECONDS:
                return self._probe_time
            if all(len(site.urls) == 1 for site in self._sites):
                return -math.inf
            self._probe_time = time.monotonic()
            self._live_urls = set()
            hosts = {url: parse_host(url) for site in self._sites for url in site.urls}

        def run_probes() -> None:
            for host in DIALER.probe_hosts(set(hosts.values()), time.monotonic() + PROBE_TIMEOUT_SECONDS):
                with self._lock.get_value():
                    self._live_urls.update(url for url in hosts if hosts[url] == host)

        with contextlib.suppress(RuntimeError):
            WORKER_POOL.get_value().start_task(run_probes)
        return self._probe_time

    def _record_success(self, attempt: Attempt, in_flight: list[Attempt]) -> None:
        for overtaken in in_flight:
            if overtaken.start_time < attempt.start_time:
                self._suspect_node(overtaken)
        with self._lock.get_value():
            attempt.site.suspect_until = -math.inf
            if attempt.is_selected_by_probe:
                attempt.site.current_url = attempt.url
            self._mean_latency += (time.monotonic() - attempt.start_time - self._mean_latency) / 16
            if time.monotonic() < self._discovery_time + DISCOVERY_INTERVAL_SECONDS:
                return
            self._discovery_time = time.monotonic()
        # The call has succeeded, even if the process cannot start another thread.
        with contextlib.suppress(RuntimeError):
            WORKER_POOL.get_value().start_task(partial(self._discover_nodes, attempt.site, attempt.url))

    def _discover_nodes(self, used_site: Site, url: str) -> None:
        """Adds the nodes that `url` lists to their sites, if they answer: a firewall may block unlisted ones."""
        sites = {site.name: site for site in self._sites}
        nodes = self._fetch_nodes(url)
        if not nodes:
            return
        for node in nodes:
            site = sites.get(node["site"])
            if site and node["url"] not in site.urls and self._fetch_nodes(node["url"]):
                with self._lock.get_value():
                    site.add_url(node["url"])
        routed_urls = {node["url"] for node in nodes}
        with self._lock.get_value():
            for site in self._sites:
                site.routed_urls = [known_url for known_url in site.urls if known_url in routed_urls]
                if site.routed_urls and site.current_url not in routed_urls | {url}:
                    site.current_url = site.routed_urls[0]
        self._return_to_first_node(used_site)

    def _return_to_first_node(self, site: Site) -> None:
        """Without this, a node that has restarted or been added would get no clients. A load balancer is kept."""
        with self._lock.get_value():
            if site.current_url not in site.routed_urls[1:]:
                return
            url = site.routed_urls[0]
            self._slow_urls.discard(url)
        if self._fetch_nodes(url):
            with self._lock.get_value():
                if url not in self._slow_urls:
                    site.current_url = url

    def _fetch_nodes(self, url: str) -> list[JsonObject]:
        """Returns an empty list if the request fails. Postpones the next discovery, so that only one runs."""
        self._discovery_time = time.monotonic()
        deadline = self._discovery_time + DISCOVERY_TIMEOUT_SECONDS
        path = "/twinstore.v1.RecordService/GetRoutes"
        try:
            return list(self.pool.send_request(url, path, self._headers, b"{}", deadline).get("nodes", []))
        except TwinstoreError:
            return []

    def _suspect_node(self, attempt: Attempt) -> None:
        with self._lock.get_value():
            attempt.site.suspect_until = time.monotonic() + SUSPICION_SECONDS
            attempt.site.current_url = attempt.site.select_next_url(attempt.url)

    def _leave_node(self, url: str) -> None:
        with self._lock.get_value():
            self._slow_urls.add(url)
            for site in self._sites:
                if site.current_url == url:
                    site.current_url = site.select_next_url(url)

    def _take_retry_token(self) -> bool:
        with self._lock.get_value():
            if self._retry_tokens < 1:
                return False
            self._retry_tokens -= 1
            return True
