"""The Python client above its dispatcher. tests/conformance covers the retry policy."""

import inspect
import pickle
import re
import unittest
from dataclasses import replace
from unittest import mock

from twinstore import Add, Client, ClientConfig, Put, TwinstoreError
from twinstore.errors import combine_errors
from twinstore.transport import Reply

CONFIG = ClientConfig({"north": ["https://north"], "south": ["https://south"]}, "ca.pem", "token", home_site="north")


class RetryTest(unittest.TestCase):
    def setUp(self) -> None:
        self.call_method = self.enterContext(mock.patch("twinstore.client.Dispatcher"))().call_method
        self.client = Client(CONFIG)

    def test_error_of_a_commit_names_its_generated_id_and_can_leave_a_process_pool(self) -> None:
        self.call_method.side_effect = TwinstoreError("resource_exhausted", "busy", 61)
        with self.assertRaises(TwinstoreError) as raised:
            self.client.commit([Add("north/sum", 1)])
        error = raised.exception
        self.assertEqual(error.transaction_id, self.call_method.call_args.args[1]["transactionId"])
        copy = pickle.loads(pickle.dumps(error))
        self.assertEqual((str(copy), vars(copy)), (str(error), vars(error)))

    def test_busy_read_whose_retry_times_out_keeps_its_retry_delay(self) -> None:
        errors = [TwinstoreError("resource_exhausted", "busy", 0.01), TwinstoreError("deadline_exceeded", "")]
        error = combine_errors(errors, is_read_only=True)
        self.assertEqual((error.code, error.retry_after_seconds), ("resource_exhausted", 0.01))

    def test_rerun_with_the_id_of_the_error_repeats_the_request(self) -> None:
        for transaction_id in (None, "receipt"):
            self.call_method.side_effect = [{"records": []}, TwinstoreError("internal", "")] * 2
            requests = []
            rerun_id = transaction_id
            for _ in range(2):
                with self.assertRaises(TwinstoreError) as raised:
                    self.client.run_transaction(["north/a"], lambda _: [Add("north/sum", 1)], transaction_id=rerun_id)
                self.assertEqual(raised.exception.outcome_key, "north/a")
                rerun_id = raised.exception.transaction_id
                requests.append(self.call_method.call_args.args[1])
            self.assertEqual(requests[0], requests[1])

    def test_error_of_a_function_names_the_commit_that_it_sent(self) -> None:
        self.call_method.side_effect = TwinstoreError("unknown", "")
        with self.assertRaises(TwinstoreError) as raised:
            self.client.run_transaction(lambda transaction: transaction.add("north/sum", 1))
        request = self.call_method.call_args.args[1]
        name = raised.exception.transaction_id, raised.exception.outcome_key
        self.assertEqual(name, (request["transactionId"], request["outcomeKey"]))

    def test_function_that_would_lose_its_writes_is_refused(self) -> None:
        def yield_mutations(_: object) -> object:
            yield Put("north/a", 1)

        for function in (lambda _: [Put("north/a", 1)], yield_mutations):
            with self.assertRaises(TypeError):
                self.client.run_transaction(function)
        escaped = self.client.run_transaction(lambda transaction: transaction).value
        with self.assertRaisesRegex(TwinstoreError, "has returned"):
            escaped.put("north/a", 1)
        self.call_method.assert_not_called()

    def test_feed_lengthens_its_timeout_until_a_page_arrives(self) -> None:
        page = {"changes": [], "nextToken": "next", "startVersion": 0, "completeVersion": 0, "isCaughtUp": True}
        self.call_method.side_effect = [*[TwinstoreError("deadline_exceeded", "")] * 2, page, page]
        pages = self.client.follow_changes()
        self.assertEqual(next(pages), next(pages))
        self.assertEqual([call.args[2] for call in self.call_method.call_args_list], [3, 6, 12, 3])

    def test_scan_retries_a_busy_page_unless_it_is_the_first(self) -> None:
        busy = TwinstoreError("resource_exhausted", "")
        pages = [Reply(records=[], nextPageToken=token) for token in ("second", "")]
        self.call_method.side_effect = [pages[0], busy, pages[1], busy]
        self.assertEqual(list(self.client.scan()), [])
        self.assertEqual(self.call_method.call_args.args[1]["pageToken"], "second")
        with self.assertRaises(TwinstoreError):
            list(self.client.scan())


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


if __name__ == "__main__":
    unittest.main()
