"""The nodes that a client knows, and which of them gets an attempt. docs/clients.md#retry-policy has the rules."""

import math
import random
import threading
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass, field

from .config import ClientConfig
from .process_local import ProcessLocal
from .transport import RECORD_SERVICE_PATH, Reply, Request, Response, Transport, decode_response

SUSPICION_SECONDS = 10
DISCOVERY_INTERVAL_SECONDS = 10
BACKGROUND_TIMEOUT_SECONDS = 2
# A probe is missed after four times the mean probe latency, within these bounds.
MIN_PROBE_MISS_SECONDS = 0.15
MAX_PROBE_MISS_SECONDS = 1
assert MAX_PROBE_MISS_SECONDS < BACKGROUND_TIMEOUT_SECONDS < DISCOVERY_INTERVAL_SECONDS


@dataclass(eq=False)
class Node:
    url: str
    site: str
    # Each client has its own order, so clients stay spread over the nodes whichever of them fail.
    rank: float = field(default_factory=lambda: random.random())
    # False for a URL that the latest routes lack: a removed node, an alias or a load balancer.
    is_routed: bool = True
    failure_time: float = -math.inf
    # Of the latest response or answer to a probe.
    reply_time: float = -math.inf
    probe_time: float = -math.inf


class NodeTable:
    """The caller of each method holds `lock`."""

    def __init__(
        self,
        config: ClientConfig,
        headers: Mapping[str, str],
        transport: Transport,
        lock: "ProcessLocal[threading.RLock]",
    ) -> None:
        self.nodes = [Node(url, site) for site, urls in config.sites.items() for url in dict.fromkeys(urls)]
        self._home_site = config.home_site or random.choice(list(config.sites))
        self._headers = headers
        self._transport = transport
        self._lock = lock
        self._preferred = min(self.nodes, key=self._get_order)
        self._discovery_time = transport.read_clock()
        self._mean_probe_latency = 0.0

    def _get_order(self, node: Node) -> tuple[bool, bool, float]:
        return node.site != self._home_site, not node.is_routed, node.rank

    def is_suspect(self, node: Node) -> bool:
        return self._transport.read_clock() < node.failure_time + SUSPICION_SECONDS

    def select_first_node(self) -> Node:
        return self.select_node(self._preferred) if self.is_suspect(self._preferred) else self._preferred

    def select_node(self, avoided: Node | None, candidates: Sequence[Node] = (), used: Sequence[Node] = ()) -> Node:
        """Prefers a node that is not in `used`, then one outside the site of `avoided`, then the oldest failure."""
        horizon = self._transport.read_clock() - SUSPICION_SECONDS
        # A site's unrouted URLs share one turn, because all of them may be removed nodes.
        unrouted_times = {
            node.site: node.failure_time
            for node in sorted(self.nodes, key=lambda node: node.failure_time)
            if not node.is_routed
        }

        def rank_node(node: Node) -> tuple[object, ...]:
            failure_time = max(node.failure_time, horizon)
            turn_time = failure_time if node.is_routed else max(failure_time, unrouted_times[node.site])
            is_at_avoided_site = avoided is not None and node.site == avoided.site
            return node in used, is_at_avoided_site, turn_time, failure_time, self._get_order(node)

        return min(candidates or self.nodes, key=rank_node)

    def record_failure(self, node: Node) -> None:
        self._replace_suspect_preference(node)
        node.failure_time = self._transport.read_clock()

    def record_success(self, node: Node, *, is_slow: bool) -> None:
        now = self._transport.read_clock()
        self._replace_suspect_preference(node)
        node.failure_time = now if is_slow else -math.inf
        if is_slow and node is self._preferred:
            self._preferred = self.select_node(None)
        if now >= self._discovery_time + DISCOVERY_INTERVAL_SECONDS:
            self._discovery_time = now
            self._send_request(node, f"{RECORD_SERVICE_PATH}GetRoutes", b"{}", self._update_routes)

    def _replace_suspect_preference(self, node: Node) -> None:
        """After a success, calls stay with `node`. After a failure, the next call avoids its site."""
        if self.is_suspect(self._preferred):
            self._preferred = node

    def get_probe_miss_delay(self) -> float:
        return min(max(4 * self._mean_probe_latency, MIN_PROBE_MISS_SECONDS), MAX_PROBE_MISS_SECONDS)

    def probe_nodes(self, nodes: Iterable[Node]) -> None:
        """Skips a node that has an unanswered probe."""
        now = self._transport.read_clock()
        due = [
            node
            for node in nodes
            if node.reply_time >= node.probe_time or now >= node.probe_time + BACKGROUND_TIMEOUT_SECONDS
        ]

        def record_answer(url: str) -> None:
            with self._lock.get_value():
                reply_time = self._transport.read_clock()
                # Capped, because a node that resumes after a pause answers late.
                latency = min(reply_time - now, 2 * MIN_PROBE_MISS_SECONDS)
                self._mean_probe_latency += (latency - self._mean_probe_latency) / 8
                for node in due:
                    if node.url == url:
                        node.reply_time = reply_time

        for node in due:
            node.probe_time = now
        if due:
            self._transport.start_probes([node.url for node in due], now + BACKGROUND_TIMEOUT_SECONDS, record_answer)

    def _send_request(
        self, node: Node, path: str, body: bytes | None, on_response: Callable[[Response | None], None]
    ) -> None:
        def handle_result(result: Response | OSError) -> None:
            with self._lock.get_value():
                on_response(result if isinstance(result, Response) and result.status == 200 else None)

        deadline = self._transport.read_clock() + BACKGROUND_TIMEOUT_SECONDS
        headers = self._headers if body else {}
        self._transport.start_request(Request(node.url, path, headers, body, deadline, handle_result))

    def _update_routes(self, response: Response | None) -> None:
        reply = response and decode_response("", response)
        if not isinstance(reply, Reply) or not reply.get("nodes"):
            return
        sites = {route["url"]: route["site"] for route in reply["nodes"]}
        for node in self.nodes:
            node.is_routed = node.url in sites
        known_urls, known_sites = {node.url for node in self.nodes}, {node.site for node in self.nodes}
        added = [Node(url, site) for url, site in sites.items() if url not in known_urls and site in known_sites]
        random.shuffle(added)
        # Without a return, a node that has restarted would get no clients. The second try is for a first that is down.
        better = sorted(filter(self._is_better, self.nodes), key=self._get_order)
        self._check_nodes(better[:1] + random.sample(better[1:], min(len(better[1:]), 1)) + added)

    def _is_better(self, node: Node) -> bool:
        return self._get_order(node) < self._get_order(self._preferred)

    def _check_nodes(self, pending: list[Node]) -> None:
        """Asks one node at a time whether it is ready, and then adds or prefers it."""
        pending = [node for node in pending if node not in self.nodes or self._is_better(node)]
        if not pending:
            return
        node = pending[0]

        def handle_response(response: Response | None) -> None:
            is_known = node in self.nodes
            # A firewall that blocks one unlisted node probably blocks all. An overlapping check may have added it.
            if not is_known and (not response or any(other.url == node.url for other in self.nodes)):
                return
            if not is_known:
                self.nodes.append(node)
            if response and self._is_better(node):
                self._preferred, node.failure_time = node, -math.inf
            self._check_nodes(pending[1:])

        self._send_request(node, "/readyz", None, handle_response)
