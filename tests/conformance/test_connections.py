"""How all four clients open and reuse connections, as a relay in front of a node sees it."""

import contextlib
import json
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from client_driver import COMMANDS, ClientDriver
from connection_relay import ConnectionRelay
from lab_fixture import wait_until
from lab_test_case import LabTestCase

MAX_DIAL_COUNT = 4
DIAL_TIMEOUT_SECONDS = 5
GET_COMMAND = {"op": "get", "keys": ["north/absent"]}


def release_handshakes_after(relay: ConnectionRelay, delay_seconds: float) -> None:
    threading.Timer(delay_seconds, relay.release_handshakes, kwargs={"holds_later_ones": False}).start()


class ConnectionTest(LabTestCase):
    def run_with_each_client(
        self,
        scenario: Callable[[ClientDriver, ConnectionRelay], None],
        timeout_ms: int,
        try_count: int = 1,
        host: str = "127.0.0.1",
    ) -> None:
        """`scenario` must pass once in `try_count` tries, each with a new client."""
        config = json.loads(self.config_path.read_text())

        def run_scenario(name: str) -> None:
            with ClientDriver(name, "lab") as driver, ConnectionRelay(config["sites"]["north"][0], host) as relay:
                # The routes have no such sites, so the client learns no other URL.
                sites = {"first": relay.urls[:1], "second": relay.urls[1:]}
                config_path = self.lab_directory / f"relayed-{name}.json"
                config_path.write_text(json.dumps(config | {"sites": sites, "home_site": "first"}))
                driver.send_command({"op": "open", "config": str(config_path), "timeout_ms": timeout_ms, "actor": ""})
                scenario(driver, relay)

        def try_scenario(name: str) -> None:
            for _ in range(try_count - 1):
                with contextlib.suppress(AssertionError):
                    return run_scenario(name)
            return run_scenario(name)

        with ThreadPoolExecutor(len(COMMANDS)) as executor:
            for name, future in {name: executor.submit(try_scenario, name) for name in COMMANDS}.items():
                with self.subTest(name):
                    future.result()

    def test_calls_share_a_few_dials(self) -> None:
        def check_dial_count(driver: ClientDriver, relay: ConnectionRelay) -> None:
            start_time = time.monotonic()
            for _ in range(40):
                self.assertEqual(driver.send_command(GET_COMMAND).get("error"), "unavailable")
            wait_until(lambda: relay.handshakes, "the client has started a handshake")
            handshake_count = len(relay.handshakes)
            # Only a dial's own timeout makes room for another.
            round_count = 1 + (time.monotonic() - start_time) // DIAL_TIMEOUT_SECONDS
            self.assertLessEqual(handshake_count, MAX_DIAL_COUNT * len(relay.urls) * round_count)

        self.run_with_each_client(check_dial_count, timeout_ms=50)

    def test_dial_outlasts_its_call_and_serves_a_later_one(self) -> None:
        def check_reuse(driver: ClientDriver, relay: ConnectionRelay) -> None:
            def try_get() -> bool:
                reply = driver.send_command(GET_COMMAND)
                relay.release_handshakes(holds_later_ones=True)
                return "result" in reply

            self.assertFalse(try_get())
            wait_until(try_get, "a call has used the connection that an earlier one dialled", timeout_s=60)

        self.run_with_each_client(check_reuse, timeout_ms=1000)

    def test_certificate_of_another_host_is_refused(self) -> None:
        def check_refusal(driver: ClientDriver, relay: ConnectionRelay) -> None:
            relay.release_handshakes(holds_later_ones=False)
            reply = driver.send_command(GET_COMMAND)
            self.assertEqual(reply.get("error"), "unavailable")
            self.assertRegex(reply["message"], "certificate|alternative name")

        self.run_with_each_client(check_refusal, timeout_ms=5000, try_count=3, host="127.0.0.2")

    def test_first_call_after_a_firewall_loses_its_state_succeeds(self) -> None:
        def check_first_call(driver: ClientDriver, relay: ConnectionRelay) -> None:
            # The hedges and probes of a call whose handshakes are held leave several idle connections.
            release_handshakes_after(relay, 2.5)
            wait_until(lambda: "result" in driver.send_command(GET_COMMAND), "the client has connections")
            time.sleep(0.5)
            relay.drop_existing_connections()
            self.assertIn("result", driver.send_command(GET_COMMAND))

        # The kernel's five retransmissions take over 6 s. A stall of this machine rightly fails a call.
        self.run_with_each_client(check_first_call, timeout_ms=6000, try_count=3)

    def check_single_copy(
        self, prepare_relay: Callable[[ConnectionRelay], None], value_bytes: int = 120_000, try_count: int = 10
    ) -> None:
        value = "x" * value_bytes

        def check_upload(driver: ClientDriver, relay: ConnectionRelay) -> None:
            # One upload's share of a slow link. A TLS record takes longer than the delay of a hedge.
            relay.upload_bytes_per_second = value_bytes // 4
            driver.send_command({"op": "transaction"})
            driver.send_command({"op": "put", "key": f"north/{driver.name}", "value": value})
            prepare_relay(relay)
            self.assertEqual(driver.send_command({"op": "return"}).get("result"), "committed")
            self.assertLess(sum(relay.forwarded_sizes), 1.3 * len(value))

        # A stall of this machine rightly causes a hedge.
        self.run_with_each_client(check_upload, timeout_ms=60_000, try_count=try_count)

    def test_slow_upload_is_sent_once(self) -> None:
        self.check_single_copy(lambda relay: relay.release_handshakes(holds_later_ones=False))

    def test_slow_upload_that_a_relay_has_buffered_is_sent_once(self) -> None:
        def prepare_relay(relay: ConnectionRelay) -> None:
            relay.buffers_uploads = True
            relay.release_handshakes(holds_later_ones=False)

        self.check_single_copy(prepare_relay)

    def test_upload_whose_hedge_also_waited_for_a_connection_is_sent_once(self) -> None:
        self.check_single_copy(lambda relay: release_handshakes_after(relay, 0.7))

    # Known issue U10: the progress of a body under 16 KiB is not monitored.
    @unittest.expectedFailure
    def test_small_upload_on_a_saturated_link_is_sent_once(self) -> None:
        self.check_single_copy(lambda relay: relay.release_handshakes(holds_later_ones=False), 15_000, try_count=1)


if __name__ == "__main__":
    unittest.main()
