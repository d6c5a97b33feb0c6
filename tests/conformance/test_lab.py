"""All four clients on a lab cluster: transactions, snapshots, feeds, and exactly one commit through failures."""

import contextlib
import itertools
import json
import socket
import threading
import time
import tomllib
import unittest
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from typing import Any

from client_driver import COMMANDS, DIRECTORY, ClientDriver
from lab_fixture import wait_until
from lab_test_case import LabTestCase
from twinstore import Client, ClientConfig, Put

Json = dict[str, Any]

SCENARIOS = tomllib.loads((DIRECTORY / "lab.toml").read_text())
TIMEOUT_MS = 60_000


def substitute_name(value: Any, name: str) -> Any:  # noqa: ANN401
    return json.loads(json.dumps(value).replace("@", name))


def remove_nulls(value: Any) -> Any:  # noqa: ANN401
    """TOML has no null, so a scenario writes an absent record as its key alone."""
    return [remove_nulls(item) for item in value if item is not None] if isinstance(value, list) else value


class ClientsTestCase(LabTestCase):
    def setUp(self) -> None:
        self.client = self.enterContext(Client(ClientConfig.read_file(self.config_path), timeout=TIMEOUT_MS / 1000))
        self.executor = self.enterContext(ThreadPoolExecutor(4 * len(COMMANDS)))
        config = json.loads(self.config_path.read_text()) | {"home_site": "north"}
        # Nothing accepts the connections of these listeners, and the last socket does not listen.
        sockets = [self.enterContext(socket.create_server(("127.0.0.1", 0))) for _ in range(47)]
        sockets.append(self.enterContext(socket.socket()))
        sockets[-1].bind(("127.0.0.1", 0))
        urls = [f"https://127.0.0.1:{member.getsockname()[1]}" for member in sockets]
        for name, fields in {
            "default": {},
            "silent": {"sites": {"north": urls[:24], "south": [*urls[24:47], config["sites"]["south"][0]]}},
            "unconnected": {"sites": {"north": urls[-1:], "south": urls[:1]}},
            "wrong_token": {"token": "wrong"},
        }.items():
            (self.lab_directory / f"{name}.json").write_text(json.dumps(config | fields))
        self.wait_until_healthy()

    def start_drivers(self) -> list[ClientDriver]:
        return [self.enterContext(ClientDriver(name, "lab")) for name in COMMANDS]

    def wait_until_healthy(self) -> None:
        """North must own its keyspace, so that no scenario reads a copy that may be stale."""

        def is_healthy() -> bool:
            status = self.client.call_admin("GetStatus")
            is_home = all(volume.get("isOwnerHome") for volume in status["volumes"] if volume["keyspace"] == "north")
            return status["health"] == "HEALTH_OK" and is_home

        wait_until(is_healthy, "the cluster is healthy", timeout_s=180)

    def run_step(self, driver: ClientDriver, step: Json) -> None:
        step = substitute_name(step, driver.name)
        if "other" in step:
            suffixes = [f"{index:04}" for index in range(step["count"])] if "count" in step else [""]
            self.client.commit(
                [Put(key + suffix, value) for key, value in step["other"].items() for suffix in suffixes]
            )
            return
        if step["op"] == "open":
            config_path = str(self.lab_directory / f"{step.get('config', 'default')}.json")
            step = {"timeout_ms": TIMEOUT_MS} | step | {"config": config_path, "actor": f"Zoë +50% {driver.name}"}
        reply = driver.send_command(step)
        description = f"{driver.name}: {step}: {str(reply)[:500]}"
        self.assertEqual((reply.get("error"), reply.get("is_unknown", False)), (step.get("error"), False), description)
        if "expect_count" in step:
            self.assertEqual(len(reply["result"]), step["expect_count"], description)
        else:
            self.assertEqual(remove_nulls(reply.get("result")), step.get("expect"), description)
        # The C++ client returns neither.
        if driver.name != "cpp" and step.get("expect") == "committed":
            self.assertEqual(reply["value"], step.get("value"), description)
        if driver.name != "cpp" and (step.get("expect") == "committed" or step.get("error") == "unauthenticated"):
            self.assertRegex(reply["request_id"], r"^\d+-[0-9a-f]+$", description)

    def run_scenario(self, drivers: list[ClientDriver], scenario: Json) -> None:
        """All clients finish a step before the next one starts, so they share each fault."""
        drivers = [driver for driver in drivers if driver.name not in scenario.get("except", {})]
        for step in [{"op": "open"}, *scenario["steps"]]:
            if "fault" in step:
                self.run_lab("fault", *step["fault"].split())
            elif "wait" in step:
                self.wait_until_healthy()
            elif "sleep_ms" in step:
                time.sleep(step["sleep_ms"] / 1000)
            else:
                list(self.executor.map(self.run_step, drivers, itertools.repeat(step)))


class ScenarioTest(ClientsTestCase):
    def test_scenarios(self) -> None:
        drivers = self.start_drivers()
        for name, scenario in SCENARIOS.items():
            if not scenario.get("is_slow"):
                # A failure leaves the drivers inside a transaction, so it ends the test.
                print(name, flush=True)
                self.run_scenario(drivers, scenario)


class SlowScenarioTest(ClientsTestCase):
    def test_scenarios(self) -> None:
        scenarios = [scenario for scenario in SCENARIOS.values() if scenario.get("is_slow")]
        list(self.executor.map(self.run_scenario, [self.start_drivers() for _ in scenarios], scenarios))


class ExactlyOnceTest(ClientsTestCase):
    """Each client charges numbered fees. After an error it repeats the transaction, or aborts it.

    A fee reads and writes a count that all clients share, and adds to a ledger of the other site.
    """

    lab_options = "--nodes-per-site 3 --disk-groups 3 --volumes 2"
    FAULTS = (
        ("kill", "start", "node:north-01"),
        ("pause", "resume", "site:north"),
        ("power-loss", "start", "site:north"),
    )
    # Shorter than a failover, so that some outcomes are unknown.
    CALL_TIMEOUT_MS = 400
    FEES_PER_PHASE = 10

    def try_fee(self, driver: ClientDriver, name: Json) -> Json:
        reply = driver.send_command({"op": "transaction"} | name)
        while reply.get("result") == "run":
            records = driver.send_command({"op": "get", "keys": ["north/count"]}).get("result")
            if records:
                driver.send_command({"op": "put", "key": "north/count", "value": (records[0][1] or 0) + 1})
                driver.send_command({"op": "add", "key": f"south/ledger/{driver.name}", "delta": 1})
                driver.send_command({"op": "add", "key": name["outcome_key"], "delta": 1})
            reply = driver.send_command({"op": "return"})
        return reply

    def charge_fee(self, driver: ClientDriver, name: Json, *, should_abort: bool, loses_reply: bool) -> bool:
        """Returns whether the client was told that it committed."""
        is_unknown = loses_reply
        if loses_reply:
            # As if the application had restarted.
            self.try_fee(driver, name)
        while True:
            is_aborting = is_unknown and should_abort
            reply = driver.send_command({"op": "abort"} | name) if is_aborting else self.try_fee(driver, name)
            if "result" in reply or reply["error"] == "already_exists":
                return reply.get("result") != "aborted"
            is_unknown |= reply["is_unknown"]
            self.error_counts[driver.name, reply["error"]] += 1
            if should_abort and not is_unknown and reply["error"] != "aborted":
                # The client says that it applied nothing, so the fee must never appear.
                return False

    def charge_fees(self, driver: ClientDriver, is_finished: threading.Event) -> None:
        self.run_step(driver, {"op": "open", "timeout_ms": self.CALL_TIMEOUT_MS})
        for number in itertools.takewhile(lambda _: not is_finished.is_set(), itertools.count()):
            name = {"id": f"fee-{number}", "outcome_key": f"north/receipt/{driver.name}/{number:06}"}
            if self.charge_fee(driver, name, should_abort=number % 3 == 0, loses_reply=number % 4 == 0):
                self.receipts[driver.name].append(name["outcome_key"])
            time.sleep(0.02)

    def test_fees_are_charged_once_through_node_and_site_failures(self) -> None:
        self.receipts = {name: [] for name in COMMANDS}
        self.error_counts = Counter()
        is_finished = threading.Event()
        futures = [self.executor.submit(self.charge_fees, driver, is_finished) for driver in self.start_drivers()]

        def wait_for_fees() -> None:
            targets = {name: len(keys) + self.FEES_PER_PHASE for name, keys in self.receipts.items()}

            def has_progressed() -> bool:
                for future in futures:
                    self.assertFalse(future.done() and (future.result() or True))
                return all(len(self.receipts[name]) >= target for name, target in targets.items())

            wait_until(has_progressed, "every client has charged more fees", timeout_s=120)

        with contextlib.ExitStack() as cleanup:
            cleanup.callback(is_finished.set)
            for action, recovery, target in self.FAULTS:
                self.wait_until_healthy()
                wait_for_fees()
                self.run_lab("fault", action, target)
                wait_for_fees()
                self.run_lab("fault", recovery, target)
            self.wait_until_healthy()
        for future in futures:
            future.result()

        counts = {name: len(keys) for name, keys in self.receipts.items()}
        print(f"fees: {counts}; errors: {dict(self.error_counts)}")
        stored = {record.key: record.value for record in self.client.scan("north/receipt/")}
        self.assertEqual(stored, {key: 1 for keys in self.receipts.values() for key in keys})
        ledgers = {record.key.rpartition("/")[2]: record.value for record in self.client.scan("south/ledger/")}
        self.assertEqual(ledgers, counts)
        self.assertEqual(self.client.get(["north/count"])[0].value, len(stored))


if __name__ == "__main__":
    unittest.main()
