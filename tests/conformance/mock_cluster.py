"""Scripted nodes, and the clock and network of a client's driver. README.md describes the scenarios' fields."""

import functools
import heapq
import itertools
import json
import math
import re
import subprocess
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass, field
from fnmatch import fnmatchcase
from typing import Any

from client_driver import DIRECTORY, ClientDriver

Json = dict[str, Any]

# The clock starts here, and a scenario's times count from here.
ORIGIN_US = 3_600_000_000
WARM_UP_TIMES_MS = (-400, -200)
FAILOVER_MS = 500
PROGRESS_INTERVAL_MS = 50
HTTP_STATUSES = {"invalid_argument": 400, "unauthenticated": 401, "resource_exhausted": 429, "unavailable": 503}
AMBIGUOUS_CODES = ("unknown", "deadline_exceeded", "internal")


@dataclass
class Rule:
    """How the matching nodes behave for requests that start in a period."""

    nodes: str = "*"
    from_ms: float = -math.inf
    until_ms: float = math.inf
    # "up", "paused" (accepts connections, and answers nothing), "unreachable" or "refusing".
    state: str = "up"
    # The other fields concern only calls; routes, probes and health checks take 1 ms.
    connect_ms: int = 0
    latency_ms: int = 1
    transfer_ms: int = 0
    # A Connect code, or "broken" for a reset connection.
    error: str = ""
    message: str = "scripted"
    headers: dict[str, str] = field(default_factory=dict)
    is_proxy: bool = False
    is_cut_off: bool = False
    # The rule applies only to so many calls, or only beyond so many in progress.
    count: float = math.inf
    beyond_concurrency: int = 0


@dataclass
class Attempt:
    node: str
    start_ms: float
    body: str = field(repr=False)
    headers: dict[str, str] = field(repr=False)
    deadline_ms: float
    is_sent: bool = False
    end_ms: float = math.inf
    has_succeeded: bool = False
    is_refused: bool = False

    @property
    def may_be_applied(self) -> bool:
        return self.is_sent and not self.is_refused


@dataclass
class CallRecord:
    group: Json = field(repr=False)
    client: int
    start_ms: float
    attempts: list[Attempt] = field(default_factory=list)
    result: Json | None = None
    end_ms: float = math.inf

    def list_sent_nodes(self) -> list[str]:
        return [attempt.node for attempt in self.attempts if attempt.is_sent]

    def get_serving_node(self) -> str:
        return min((attempt for attempt in self.attempts if attempt.has_succeeded), key=lambda a: a.end_ms).node


def list_nodes(counts: dict[str, int]) -> list[str]:
    """A name's part before the first "-" is its site."""
    return [f"{name}-{index}" for name, count in counts.items() for index in range(count)]


def get_site(node: str) -> str:
    return node.partition("-")[0]


@functools.cache
def encode_routes(nodes: tuple[str, ...], owner: str, revision: int, is_json: bool) -> bytes:
    routes = [{"site": get_site(node), "url": f"https://{node}"} for node in nodes]
    if is_json:
        return json.dumps({"nodes": routes}).encode()
    text = "".join(f'nodes {{site: "{route["site"]}" url: "{route["url"]}"}}' for route in routes)
    text += f'revision: {revision} keyspaces {{name: "north" owners: {nodes.index(owner)}}}'
    command = ["protoc", f"-I{DIRECTORY}/../../proto", "--encode=twinstore.v1.GetRoutesResponse"]
    return subprocess.check_output([*command, "twinstore/v1/record.proto"], input=text.encode())


class MockCluster:
    def __init__(self, driver: ClientDriver, scenario: Json, seed: int) -> None:
        self.calls: list[CallRecord] = []
        # By node.
        self.probe_counts: Counter[str] = Counter()
        self.contacted_nodes: set[str] = set()
        self.listed_nodes = list_nodes(scenario.get("listed", {"north": 24, "south": 24}))
        self._routed_nodes = tuple(list_nodes(scenario["routed"]) if "routed" in scenario else self.listed_nodes)
        self._driver = driver
        self._scenario = scenario
        self._seed = seed
        self._rules = [Rule(**fields) for fields in scenario.get("rules", [])]
        self._now_ms = float(WARM_UP_TIMES_MS[0])
        self._tasks: list[tuple[float, int, Callable[[], None]]] = []
        self._sequence = itertools.count()
        self._timer_times: dict[int, float] = {}
        self._withdrawn_ids: set[int] = set()
        self._concurrency: Counter[str] = Counter()
        self._owner, self._revision = "", 0
        self._preferred_node = ""

    def run_scenario(self) -> None:
        self._send({"op": "reset", "seed": self._seed})
        sites: dict[str, list[str]] = {}
        for node in self.listed_nodes:
            sites.setdefault(get_site(node), []).append(f"https://{node}")
        warm_up = [] if self._scenario.get("is_cold") else [{"at_ms": time} for time in WARM_UP_TIMES_MS]
        for client in range(self._scenario.get("client_count", 1)):
            self._send({"op": "create", "sites": sites, "home_site": next(iter(sites))})
            for group in warm_up + self._scenario["calls"]:
                for index in range(group.get("count", 1)):
                    start_ms = group.get("at_ms", 0) + index * group.get("interval_ms", 0)
                    self._schedule(start_ms, functools.partial(self._start_call, group, client))
        while self._tasks:
            self._now_ms, _, task = heapq.heappop(self._tasks)
            task()

    def _schedule(self, time_ms: float, task: Callable[[], None]) -> None:
        heapq.heappush(self._tasks, (max(time_ms, self._now_ms), next(self._sequence), task))

    def _convert_time(self, time_us: float) -> float:
        """Rounds up, so that no driver's floating-point time is still in the future."""
        return (math.floor(time_us + 0.5) + (self._driver.name != "cpp") - ORIGIN_US) / 1000

    def _send(self, command: Json) -> None:
        for event in self._driver.send_command(command | {"time_us": ORIGIN_US + round(1000 * self._now_ms)}):
            getattr(self, f"_handle_{event['type']}")(event)

    def _send_at(self, time_ms: float, command: Json) -> None:
        self._schedule(time_ms, functools.partial(self._send, command))

    def _start_call(self, group: Json, client: int) -> None:
        call_id = len(self.calls)
        self.calls.append(CallRecord(group, client, self._now_ms))
        fields = {"method": group.get("method", "Commit"), "timeout_ms": group.get("timeout_ms", 3000)}
        self._send({"op": "call", "id": call_id, "client": client, "key": f"north/{{call-{call_id}}}/"} | fields)

    def _handle_result(self, event: Json) -> None:
        call = self.calls[event["id"]]
        assert call.result is None, f"call {event['id']} ended twice"
        call.result, call.end_ms = event, self._now_ms
        if call.start_ms < 0 and "error" not in event:
            self._preferred_node = call.get_serving_node()

    def _handle_timer(self, event: Json) -> None:
        timer_id, time_ms = event["id"], self._convert_time(event["time_us"])

        def fire_timer() -> None:
            if self._timer_times.get(timer_id) == time_ms:
                del self._timer_times[timer_id]
                self._send({"op": "fire", "id": timer_id})

        self._timer_times[timer_id] = time_ms
        self._schedule(time_ms, fire_timer)

    def _handle_withdraw(self, event: Json) -> None:
        self._withdrawn_ids.add(event["id"])

    def _find_rule(self, node: str, time_ms: float, *, is_call: bool = False) -> Rule:
        """Returns the last rule that matches."""
        seed_node = self.listed_nodes[self._seed % len(self.listed_nodes)]
        for rule in reversed(self._rules):
            pattern = {"preferred": self._preferred_node, "by_seed": seed_node}.get(rule.nodes, rule.nodes)
            is_limited = rule.count < math.inf or rule.beyond_concurrency > 0
            has_turn = is_call and rule.count > 0 and self._concurrency[node] >= rule.beyond_concurrency
            if rule.from_ms <= time_ms < rule.until_ms and fnmatchcase(node, pattern) and (has_turn or not is_limited):
                return rule
        return Rule()

    def _is_ready(self, node: str, time_ms: float) -> bool:
        rule = self._find_rule(node, time_ms)
        return rule.state == "up" and not rule.is_cut_off and "twinstore-slow-node" not in rule.headers

    def _handle_probe(self, event: Json) -> None:
        node = event["url"].removeprefix("https://")
        self.probe_counts[node] += 1
        self.contacted_nodes.add(node)
        if self._find_rule(node, self._now_ms).state == "up":
            self._send_at(self._now_ms + 1, {"op": "answer", "id": event["id"]})

    def _handle_request(self, event: Json) -> None:
        node = event["url"].removeprefix("https://")
        self.contacted_nodes.add(node)
        self.probe_counts[node] += event["path"] == "/healthz"
        headers = {name.lower(): value for name, value in event["headers"].items()}
        attempt = Attempt(node, self._now_ms, event["body"], headers, self._convert_time(event["deadline_us"]))
        call_match = re.search(rb"\{call-(\d+)\}", bytes.fromhex(event["body"]))
        rule = self._find_rule(node, self._now_ms, is_call=bool(call_match))
        if call_match:
            self.calls[int(call_match[1])].attempts.append(attempt)
            rule.count -= 1
        else:
            rule = Rule(state=rule.state)
        connect_time_ms = math.inf if rule.state == "unreachable" else self._now_ms + rule.connect_ms
        if rule.state == "refusing" or connect_time_ms >= attempt.deadline_ms:
            self._end_attempt(event, attempt, self._now_ms + 1 if rule.state == "refusing" else math.inf, None)
        else:
            self._schedule(connect_time_ms, functools.partial(self._serve_request, event, attempt, rule))

    def _serve_request(self, event: Json, attempt: Attempt, rule: Rule) -> None:
        self._send({"op": "connect", "id": event["id"]})
        if event["id"] in self._withdrawn_ids:
            attempt.end_ms = self._now_ms
            return
        attempt.is_sent = True
        is_silent = rule.state == "paused" or rule.is_cut_off
        end_ms = math.inf if is_silent else self._now_ms + rule.transfer_ms + rule.latency_ms
        for offset_ms in range(PROGRESS_INTERVAL_MS, rule.transfer_ms + 1, PROGRESS_INTERVAL_MS):
            if self._now_ms + offset_ms < attempt.deadline_ms:
                self._send_at(self._now_ms + offset_ms, {"op": "progress", "id": event["id"]})
        response = None if rule.error == "broken" else self._build_response(event["path"], attempt, rule)
        self._end_attempt(event, attempt, end_ms, response)

    def _build_response(self, path: str, attempt: Attempt, rule: Rule) -> Json:
        is_json = attempt.headers.get("content-type") == "application/json"
        status, headers, body = 200, {"twinstore-request-id": attempt.node} | rule.headers, b"{}" if is_json else b""
        if path.endswith("GetRoutes"):
            # The first node that has been ready for a while owns all keys.
            ready_nodes = (node for node in self._routed_nodes if self._is_ready(node, self._now_ms - FAILOVER_MS))
            if (owner := next(ready_nodes, self._routed_nodes[0])) != self._owner:
                self._owner, self._revision = owner, self._revision + 1
            body = encode_routes(self._routed_nodes, owner, self._revision, is_json)
        elif path in ("/healthz", "/readyz"):
            is_excused = path == "/healthz" and self._find_rule(attempt.node, self._now_ms).is_cut_off
            status = 200 if is_excused or self._is_ready(attempt.node, self._now_ms) else 503
        elif rule.error:
            status, body = (
                HTTP_STATUSES.get(rule.error, 500),
                json.dumps({"code": rule.error, "message": rule.message}).encode(),
            )
            if rule.error not in AMBIGUOUS_CODES and not rule.is_proxy:
                headers["twinstore-not-applied"] = "true"
        return {"op": "respond", "status": status, "headers": headers, "body": body.hex()}

    def _end_attempt(self, event: Json, attempt: Attempt, end_ms: float, response: Json | None) -> None:
        is_timeout = end_ms >= attempt.deadline_ms
        if is_timeout or not response:
            response = {"op": "fail", "is_timeout": is_timeout, "is_sent": attempt.is_sent}
        is_success = response.get("status") == 200
        is_work = is_success and not event["path"].endswith(("z", "GetRoutes"))

        def deliver_response() -> None:
            self._concurrency[attempt.node] -= is_work
            attempt.end_ms, attempt.has_succeeded = self._now_ms, is_success
            attempt.is_refused = "twinstore-not-applied" in response.get("headers", {})
            self._send(response | {"id": event["id"]})

        self._concurrency[attempt.node] += is_work
        self._schedule(min(end_ms, attempt.deadline_ms), deliver_response)
