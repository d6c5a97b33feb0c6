"""The Python client's retry rules, against a mock connection pool."""

import inspect
import pickle
import re
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import replace
from typing import Any
from unittest import mock

from twinstore import Add, Client, ClientConfig, TwinstoreError
from twinstore.connection_pool import decode_response, parse_host

CONFIG = ClientConfig({"north": ["https://north"], "south": ["https://south"]}, "ca.pem", "token", home_site="north")


class RetryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.send_request = self.enterContext(mock.patch("twinstore.dispatcher.ConnectionPool"))().send_request
        self.client = Client(CONFIG, timeout=60)

    def commit_with_errors(self, *errors: TwinstoreError) -> TwinstoreError:
        self.send_request.reset_mock()
        self.send_request.side_effect = errors
        with self.assertRaises(TwinstoreError) as raised:
            self.client.commit([Add("north/sum", 1)])
        self.assertEqual(self.send_request.call_count, len(errors))
        return raised.exception

    def test_refusal_after_an_ambiguous_attempt_is_unknown(self) -> None:
        error = self.commit_with_errors(TwinstoreError("unknown", ""), TwinstoreError("unauthenticated", ""))
        self.assertTrue(error.is_outcome_unknown)
        first, second = (call.args for call in self.send_request.call_args_list)
        self.assertEqual((first[0], second[0]), ("https://north", "https://south"))
        self.assertEqual(first[3], second[3])
        self.assertIn(str(error.transaction_id), first[3].decode())

    def test_timeout_names_the_cause_of_an_earlier_failed_attempt(self) -> None:
        self.send_request.side_effect = [
            TwinstoreError("unavailable", "revoked"),
            TwinstoreError("deadline_exceeded", ""),
        ]
        with self.assertRaisesRegex(TwinstoreError, "an earlier attempt failed: .*revoked") as raised:
            self.client.call_admin("AddKeyspace")
        self.assertEqual(raised.exception.code, "deadline_exceeded")

    def test_refusal_of_a_short_last_attempt_names_the_earlier_cause(self) -> None:
        self.send_request.side_effect = [
            TwinstoreError("unavailable", "cannot write its read log"),
            *[TwinstoreError("unavailable", "no answer before the deadline")] * 100,
        ]
        with self.assertRaisesRegex(TwinstoreError, "cannot write its read log"):
            self.client.get(["north/a"], timeout=2)

    def test_busy_read_whose_retry_times_out_fails_as_busy(self) -> None:
        self.send_request.side_effect = [
            TwinstoreError("resource_exhausted", "busy", 0.01),
            *[TwinstoreError("deadline_exceeded", "")] * 100,
        ]
        with self.assertRaises(TwinstoreError) as raised:
            self.client.get(["north/a"], timeout=2)
        self.assertEqual((raised.exception.code, raised.exception.retry_after_seconds), ("resource_exhausted", 0.01))

    def test_busy_commit_is_not_resent_just_before_its_deadline(self) -> None:
        self.enterContext(mock.patch("random.uniform", return_value=1))
        self.send_request.side_effect = [TwinstoreError("resource_exhausted", "", 4.6), TwinstoreError("internal", "")]
        with self.assertRaises(TwinstoreError) as raised:
            self.client.commit([Add("north/sum", 1)], timeout=5)
        self.assertFalse(raised.exception.is_outcome_unknown)

    def test_hedge_that_connects_late_is_not_sent_after_a_slow_busy_reply(self) -> None:
        def send_request(url: str, *arguments: Any) -> None:  # noqa: ANN401
            deadline, may_send = arguments[3], arguments[-1]
            if url == "https://north":
                time.sleep(1)
                raise TwinstoreError("resource_exhausted", "busy")
            time.sleep(max(0, deadline - 1.5 - time.monotonic()))
            raise TwinstoreError("deadline_exceeded" if may_send() else "unavailable", "")

        self.send_request.side_effect = send_request
        with self.assertRaises(TwinstoreError) as raised:
            self.client.commit([Add("north/sum", 1)], timeout=5)
        self.assertEqual(raised.exception.code, "resource_exhausted")

    def test_call_after_a_timeout_avoids_the_silent_node(self) -> None:
        is_finished = threading.Event()
        self.addCleanup(is_finished.set)

        def answer_in_south(url: str, *_: object) -> dict[str, object]:
            if url == "https://north":
                is_finished.wait()
            return {"url": url}

        self.send_request.side_effect = answer_in_south
        # A changing admin call is never hedged.
        client = Client(CONFIG, timeout=2)
        with self.assertRaisesRegex(TwinstoreError, "deadline_exceeded"):
            client.call_admin("AddKeyspace")
        self.assertEqual(client.call_admin("AddKeyspace"), {"url": "https://south"})

    def test_rerun_with_the_id_of_the_error_repeats_the_request(self) -> None:
        for transaction_id in (None, "receipt"):
            self.send_request.side_effect = [{"records": []}, TwinstoreError("internal", "")] * 2
            bodies = []
            rerun_id = transaction_id
            for _ in range(2):
                with self.assertRaises(TwinstoreError) as raised:
                    self.client.run_transaction(["north/a"], lambda _: [Add("north/sum", 1)], transaction_id=rerun_id)
                self.assertEqual(raised.exception.outcome_key, "north/a")
                rerun_id = raised.exception.transaction_id
                bodies.append(self.send_request.call_args.args[3])
            self.assertEqual(bodies[0], bodies[1])

    def test_refusal_after_an_unanswered_abort_is_unknown(self) -> None:
        self.send_request.side_effect = [TwinstoreError("unknown", ""), TwinstoreError("unauthenticated", "")]
        with self.assertRaises(TwinstoreError) as raised:
            self.client.abort_transaction("receipt", "north/a")
        self.assertTrue(raised.exception.is_outcome_unknown)

    def test_feed_lengthens_its_timeout_until_a_page_arrives(self) -> None:
        page = {"changes": [], "nextToken": "next", "startVersion": 0, "completeVersion": 0, "isCaughtUp": True}
        replies = [*[TwinstoreError("deadline_exceeded", "")] * 2, page, page]
        client = Client(CONFIG)
        with mock.patch("twinstore.client.Dispatcher.call_method", side_effect=replies) as call_method:
            pages = client.follow_changes()
            self.assertEqual(next(pages), next(pages))
        self.assertEqual([call.args[2] for call in call_method.call_args_list], [3, 6, 12, 3])

    def test_error_can_leave_a_process_pool(self) -> None:
        error = self.commit_with_errors(TwinstoreError("resource_exhausted", "busy", 61))
        copy = pickle.loads(pickle.dumps(error))
        self.assertEqual((str(copy), vars(copy)), (str(error), vars(error)))

    def test_retry_after_beyond_the_timeout_ends_the_call(self) -> None:
        self.assertFalse(self.commit_with_errors(TwinstoreError("resource_exhausted", "", 61)).is_outcome_unknown)

    def test_empty_budget_stops_busy_retries_but_not_failover(self) -> None:
        busy = TwinstoreError("resource_exhausted", "")
        self.commit_with_errors(*[busy] * 21)
        self.commit_with_errors(busy)
        self.assertEqual(self.commit_with_errors(TwinstoreError("unavailable", ""), busy).code, "resource_exhausted")

    def test_write_with_an_unknown_outcome_is_resent_outside_the_budget(self) -> None:
        busy = TwinstoreError("resource_exhausted", "")
        self.commit_with_errors(*[busy] * 21)
        self.commit_with_errors(TwinstoreError("unknown", ""), busy, busy, TwinstoreError("unauthenticated", ""))

    def test_scan_retries_a_busy_page_unless_it_is_the_first(self) -> None:
        busy = TwinstoreError("resource_exhausted", "")
        pages = [{"records": [], "nextPageToken": token} for token in ("second", "")]
        with mock.patch.object(
            self.client, "_call_record_method", side_effect=[pages[0], busy, pages[1], busy]
        ) as call:
            self.assertEqual(list(self.client.scan()), [])
            self.assertEqual(call.call_args.args[1]["pageToken"], "second")
            with self.assertRaises(TwinstoreError):
                list(self.client.scan())

    def test_failover_prefers_nodes_that_the_routes_list(self) -> None:
        # Attempts and discovery run synchronously.
        self.enterContext(mock.patch("twinstore.dispatcher.WORKER_POOL")).get_value().start_task = lambda task: task()
        removed_urls = [f"https://removed-{index}" for index in range(24)]
        failing_urls: set[str] = set()
        south_urls: list[str] = []

        def send_request(url: str, *_arguments: object) -> dict[str, object]:
            if url != "https://north":
                south_urls.append(url)
            if url in failing_urls and len(south_urls) < 3:
                raise TwinstoreError("unavailable", "")
            return {"records": [], "nodes": [{"site": "south", "url": "https://added"}]}

        self.send_request.side_effect = send_request
        client = Client(replace(CONFIG, sites={"north": ["https://north"], "south": removed_urls}), timeout=60)
        with mock.patch("twinstore.dispatcher.DISCOVERY_INTERVAL_SECONDS", 0):
            client.get(["north/a"])
        south_urls.clear()
        failing_urls.update(["https://north", "https://added", *removed_urls])
        client.get(["north/a"])
        self.assertEqual(south_urls[::2], ["https://added"] * 2)
        # A URL that the routes lack may be a load balancer, so it remains a fallback.
        self.assertIn(south_urls[1], removed_urls)


class NodeSelectionTest(unittest.TestCase):
    def setUp(self) -> None:
        self.pool_class = self.enterContext(mock.patch("twinstore.dispatcher.ConnectionPool"))
        self.urls = [f"https://node-{index}" for index in range(6)]

    def test_clients_stay_spread_through_a_rolling_restart_and_growth(self) -> None:
        # Attempts and discovery run synchronously, and each call is followed by a discovery.
        self.enterContext(mock.patch("twinstore.dispatcher.WORKER_POOL")).get_value().start_task = lambda task: task()
        self.enterContext(mock.patch("twinstore.dispatcher.DISCOVERY_INTERVAL_SECONDS", 0))
        stopped_url = slow_url = ""

        def create_pool(_ca_file: str, _crl_file: str, leave_node: Callable[[str], None], _urls: object) -> mock.Mock:
            def send_request(url: str, *_: object) -> dict[str, object]:
                if url == stopped_url:
                    raise TwinstoreError("unavailable", "")
                if url == slow_url:
                    leave_node(url)
                return {"url": url, "nodes": [{"site": "north", "url": routed_url} for routed_url in self.urls]}

            return mock.Mock(send_request=send_request)

        def list_used_urls() -> list[str]:
            return [client.call_admin("GetStatus")["url"] for client in clients]

        self.pool_class.side_effect = create_pool
        clients = [Client(replace(CONFIG, sites={"north": self.urls}), timeout=60) for _ in range(200)]
        initial_urls = list_used_urls()
        self.assertEqual(len(set(initial_urls)), 6)
        for url in self.urls:
            stopped_url = url
            successors = {used for used, initial in zip(list_used_urls(), initial_urls, strict=True) if initial == url}
            self.assertGreater(len(successors), 1)
            stopped_url, slow_url = "", url
            self.assertNotIn(url, list_used_urls() + list_used_urls())
            slow_url = ""
            list_used_urls()
            self.assertEqual(list_used_urls(), initial_urls)
        self.urls.append("https://added")
        list_used_urls()
        moved_urls = {used for used, initial in zip(list_used_urls(), initial_urls, strict=True) if used != initial}
        self.assertEqual(moved_urls, {"https://added"})

    def create_client_with_silent_urls(self, timeout: float) -> Client:
        """Only its last-ranked URL answers."""
        is_finished = threading.Event()
        self.addCleanup(is_finished.set)
        self.pool_class().send_request = lambda url, *_: {"url": url} if url == self.urls[-1] else is_finished.wait()
        self.enterContext(mock.patch("twinstore.dispatcher.DIALER")).probe_hosts.return_value = [
            parse_host(self.urls[-1])
        ]
        middle = len(self.urls) // 2
        with mock.patch("random.randrange", return_value=0):
            return Client(
                replace(CONFIG, sites={"north": self.urls[:middle], "south": self.urls[middle:]}), timeout=timeout
            )

    def test_call_after_slow_replies_finds_the_only_live_url_within_its_timeout(self) -> None:
        client = self.create_client_with_silent_urls(timeout=11)
        client._dispatcher._mean_latency = 1
        self.assertEqual(client.call_admin("GetStatus"), {"url": self.urls[5]})

    def test_more_concurrent_calls_than_retry_tokens_find_the_only_live_url(self) -> None:
        self.urls = [f"https://node-{index}" for index in range(47)]
        client = self.create_client_with_silent_urls(timeout=3)
        with ThreadPoolExecutor(60) as executor:
            replies = list(executor.map(client.call_admin, ["GetStatus"] * 60))
        self.assertEqual(replies, [{"url": self.urls[-1]}] * 60)


class ArgumentTypeTest(unittest.TestCase):
    def setUp(self) -> None:
        self.call_method = self.enterContext(mock.patch("twinstore.client.Dispatcher"))().call_method
        self.client = Client(CONFIG)

    def test_every_parameter_of_every_method_is_checked(self) -> None:
        for method_name, method in inspect.getmembers(self.client, inspect.ismethod):
            if method_name == "__init__" or not method_name.startswith("_"):
                for name in [*inspect.signature(method).parameters, "unknown_option"]:
                    with self.subTest(method_name, parameter=name), self.assertRaises(TypeError) as raised:
                        method(**{name: object()})
                    self.assertRegex(
                        str(raised.exception), f"^{name} has type object|keyword argument 'unknown_option'"
                    )
        self.call_method.assert_not_called()

    def test_error_names_the_nested_value(self) -> None:
        client = self.client
        for call, message in (
            (lambda: client.scan(None), "prefix has type NoneType; expected str"),
            (lambda: client.search(limit=True), "limit has type bool; expected int"),
            (lambda: client.get("north/a"), "keys has type str; expected Iterable"),
            (lambda: client.get(key for key in ["north/a", b"north/b"]), "keys[1] has type bytes; expected str"),
            (lambda: client.commit([Add("north/a", 1.5)]), "mutations[0].delta has type float; expected int"),
            (lambda: client.commit([], {"north/a": None}), "conditions['north/a'] has type NoneType; expected int"),
            (lambda: client.commit([], transaction_id=0), "transaction_id has type int; expected str or None"),
            (lambda: Client(replace(CONFIG, sites={"north": "https://north"})), "config.sites['north'] has type str"),
            (lambda: Client(CONFIG, priority="low"), "expected 'counter' or 'batch' or 'report' or None"),
        ):
            with self.assertRaisesRegex(TypeError, re.escape(message)):
                call()
        self.call_method.assert_not_called()

    def test_iterator_is_not_consumed_by_the_check(self) -> None:
        self.client.get(iter(["north/a"]))
        self.assertEqual(self.call_method.call_args.args[1], {"keys": ["north/a"]})


class ResponseTest(unittest.TestCase):
    def test_refusal_applied_nothing_only_if_a_node_says_so(self) -> None:
        for header, expected_code in (("Server", "unknown"), ("Twinstore-Not-Applied", "unavailable")):
            headers = {header: "true"}
            with self.assertRaises(TwinstoreError) as raised:
                decode_response(mock.Mock(status=503, getheader=headers.get), b'{"code": "unavailable"}')
            self.assertEqual(raised.exception.code, expected_code)


if __name__ == "__main__":
    unittest.main()
