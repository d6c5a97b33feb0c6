"""The retry policy of all four clients, against scripted nodes in virtual time."""

import os
import random
import re
import shutil
import statistics
import tempfile
import tomllib
import unittest
from collections import Counter
from fnmatch import fnmatchcase
from pathlib import Path

from client_driver import CLIENTS_DIRECTORY, DIRECTORY, ClientDriver
from mock_cluster import WARM_UP_TIMES_MS, CallRecord, Json, MockCluster, get_site

SCENARIOS = tomllib.loads((DIRECTORY / "policy.toml").read_text())
RANDOM_SCENARIO_COUNT = 150
MAX_ATTEMPTS_IN_FLIGHT = 4
# For the rounding of times.
TOLERANCE_MS = 0.01


def check_invariants(cluster: MockCluster) -> None:
    """These hold in every scenario."""
    listed_sites = set(map(get_site, cluster.listed_nodes))
    assert set(map(get_site, cluster.contacted_nodes)) <= listed_sites, "a site that is not listed was contacted"
    for call in cluster.calls:
        deadline_ms = call.start_ms + call.group.get("timeout_ms", 3000) + TOLERANCE_MS
        assert call.result and call.end_ms <= deadline_ms, f"a call outlasted its timeout: {call}"
        assert len({attempt.body for attempt in call.attempts}) <= 1, f"a resend differs: {call}"
        for attempt in call.attempts:
            assert attempt.headers["authorization"] == "Bearer secret", f"an attempt lacks the token: {call}"
            assert attempt.headers["twinstore-office"] == "office17", f"an attempt lacks the office: {call}"
            assert attempt.deadline_ms <= deadline_ms, f"an attempt outlasts its call: {call}"
            in_flight_count = sum(other.start_ms <= attempt.start_ms < other.end_ms for other in call.attempts)
            assert in_flight_count <= MAX_ATTEMPTS_IN_FLIGHT, f"too many attempts in flight: {call}"
        method = call.group.get("method", "Commit")
        applied_count = sum(attempt.may_be_applied for attempt in call.attempts)
        assert method != "AddKeyspace" or applied_count <= 1, f"an admin change may have run twice: {call}"
        if "error" not in call.result:
            assert any(attempt.has_succeeded for attempt in call.attempts), f"a success without a reply: {call}"
        elif method not in ("Get", "Scan"):
            assert call.result["is_unknown"] == (applied_count > 0), f"is_unknown is wrong: {call}"


def check_call(call: CallRecord, expected: Json, cluster: MockCluster) -> None:
    result = call.result or {}
    latency_ms = call.end_ms - call.start_ms
    nodes = call.list_sent_nodes()
    assert result.get("error", "ok") in expected.get("codes", ["ok"]), f"the code is wrong: {call}"
    assert re.search(expected.get("message", ""), result.get("message", "")), f"the message is wrong: {call}"
    assert result.get("is_disk_full", False) == expected.get("is_disk_full", False), f"is_disk_full is wrong: {call}"
    if "request_id" in result and "request_id" in expected:
        assert fnmatchcase(result["request_id"], expected["request_id"]), f"the request id is wrong: {call}"
    assert expected.get("min_ms", 0) <= latency_ms <= expected.get("max_ms", latency_ms), (
        f"the latency is wrong: {call}"
    )
    if "attempts" in expected:
        patterns = expected["attempts"]
        assert len(nodes) == len(patterns) and all(map(fnmatchcase, nodes, patterns)), f"the attempts are wrong: {call}"
    if expected.get("is_one_node"):
        assert len(set(nodes)) == 1, f"the call left its node: {call}"
    if "served_by" in expected:
        warm_up = next(
            other for other in cluster.calls if other.client == call.client and other.start_ms == WARM_UP_TIMES_MS[-1]
        )
        pattern = expected["served_by"].replace("preferred", warm_up.get_serving_node())
        is_match = any(fnmatchcase(call.get_serving_node(), part) for part in pattern.removeprefix("!").split("|"))
        assert is_match != pattern.startswith("!"), f"the serving node is wrong: {call}"


def check_group(calls: list[CallRecord], expected: Json) -> None:
    attempt_count = sum(len(call.attempts) for call in calls)
    bounds = expected.get("min_attempt_count", 0), expected.get("max_attempt_count", attempt_count)
    assert bounds[0] <= attempt_count <= bounds[1], f"{attempt_count} attempts; expected {bounds}"
    shares = Counter(call.get_serving_node() for call in calls if "error" not in (call.result or {}))
    assert shares.total() >= expected.get("min_success_count", 0), f"only {shares.total()} calls succeeded"
    if ratio := expected.get("max_attempts_per_success"):
        assert attempt_count <= ratio * shares.total(), f"{attempt_count} attempts for {shares.total()} successes"
    mean_ms = statistics.fmean(call.end_ms - call.start_ms for call in calls)
    assert mean_ms <= expected.get("max_mean_ms", mean_ms), f"the mean latency is {mean_ms} ms"
    assert len(shares) >= expected.get("min_node_count", 0), f"too few nodes served: {shares}"
    assert max(shares.values(), default=0) <= expected.get("max_share", 1) * len(calls), f"uneven shares: {shares}"


def check_scenario(driver: ClientDriver, scenario: Json, first_seed: int = 0) -> None:
    for seed in range(first_seed, first_seed + scenario.get("seed_count", 1)):
        cluster = MockCluster(driver, scenario, seed)
        cluster.run_scenario()
        check_invariants(cluster)
        probe_count = cluster.probe_counts.total()
        assert probe_count <= scenario.get("max_probe_count", probe_count), f"{probe_count} probes"
        for group in scenario["calls"]:
            calls = [call for call in cluster.calls if call.group is group]
            if "expect" in group:
                for call in calls:
                    check_call(call, group["expect"], cluster)
                check_group(calls, group["expect"])


def generate_scenario(seed: int) -> Json:
    """After random faults, which only the invariants judge, all nodes recover and calls must succeed."""
    generator = random.Random(seed)
    errors = ["", "", "unavailable", "unknown", "broken", "resource_exhausted", "resource_exhausted", "unauthenticated"]
    rules = []
    for _ in range(generator.randint(1, 6)):
        start_ms, error = generator.randrange(3000), generator.choice(errors)
        headers = {"twinstore-retry-after-ms": str(generator.choice([1, 30, 400]))}
        headers |= {"twinstore-overloaded": "true"} if error == "resource_exhausted" and seed % 2 else {}
        rule = {
            "nodes": generator.choice(["*", "north-*", "south-*", "preferred", "*-1"]),
            "state": generator.choice(["up", "up", "up", "paused", "unreachable", "refusing"]),
            "connect_ms": generator.choice([0, 0, 0, 200, 1500]),
            "latency_ms": generator.choice([1, 1, 150, 700, 2500]),
            "is_proxy": generator.random() < 0.1,
        }
        period = {"from_ms": start_ms, "until_ms": start_ms + generator.randrange(100, 4000)}
        rules.append(rule | period | {"error": error, "headers": headers})
    calls = [
        {"method": method, "count": 5, "interval_ms": generator.randrange(1000), "timeout_ms": timeout_ms}
        for method in ("Get", "Commit", "GetTransaction", "AddKeyspace")
        for timeout_ms in [generator.choice([200, 1000, 3000])]
    ]
    calls.append({"at_ms": 12_000, "count": 5, "expect": {"max_ms": 2}})
    return {"listed": {"north": 3, "south": 3}, "rules": rules, "calls": calls}


class PolicyTest(unittest.TestCase):
    def check_client(self, name: str) -> None:
        with ClientDriver(name, "policy") as driver:
            for scenario_name, scenario in SCENARIOS.items():
                if name not in scenario.get("except", []):
                    with self.subTest(scenario_name):
                        check_scenario(driver, scenario)
            for seed in range(RANDOM_SCENARIO_COUNT):
                with self.subTest(seed=seed):
                    check_scenario(driver, generate_scenario(seed), seed)

    def test_cpp(self) -> None:
        self.check_client("cpp")

    def test_python(self) -> None:
        self.check_client("python")

    def test_typescript(self) -> None:
        self.check_client("typescript")

    def test_java(self) -> None:
        self.check_client("java")


class BrokenRuleTest(unittest.TestCase):
    def test_each_planted_bug_fails_its_scenario(self) -> None:
        for bug in tomllib.loads((DIRECTORY / "planted_bugs.toml").read_text())["bugs"]:
            with self.subTest(bug["scenario"], old=bug["old"]), tempfile.TemporaryDirectory() as directory:
                package = shutil.copytree(CLIENTS_DIRECTORY / "python/twinstore", Path(directory) / "twinstore")
                source = (package / bug["file"]).read_text()
                self.assertEqual(source.count(bug["old"]), 1)
                (package / bug["file"]).write_text(source.replace(bug["old"], bug["new"]))
                with (
                    ClientDriver("python", "policy", os.environ | {"PYTHONPATH": directory}) as driver,
                    self.assertRaises(AssertionError),
                ):
                    check_scenario(driver, SCENARIOS[bug["scenario"]])


if __name__ == "__main__":
    unittest.main()
