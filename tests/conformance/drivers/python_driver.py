"""Connects the Python client to the conformance tests. tests/conformance/README.md has the protocols."""

# ruff: noqa: ANN001

import itertools
import json
import random
import sys
import time

from twinstore import Add, Client, ClientConfig, TwinstoreError
from twinstore.call import Call
from twinstore.dispatcher import Dispatcher
from twinstore.transport import Response

COMMANDS = map(json.loads, sys.stdin)


def write_reply(reply: object) -> None:
    print(json.dumps(reply), flush=True)


def describe_error(error: TwinstoreError) -> dict:
    fields = {"is_unknown": error.is_outcome_unknown, "is_disk_full": error.is_disk_full}
    return {"error": error.code, "message": error.message, "request_id": error.request_id} | fields


class PolicyDriver:
    def __init__(self) -> None:
        self.now = 0.0
        self.ids = itertools.count()
        self.events, self.woken_ids, self.dispatchers, self.calls, self.exchanges = [], [], [], {}, {}

    def read_clock(self) -> float:
        return self.now

    def start_request(self, request) -> None:
        self.exchanges[exchange_id := next(self.ids)] = request
        event = {"type": "request", "id": exchange_id, "url": request.url, "path": request.path}
        body = (request.body or b"").hex()
        self.events.append(event | {"headers": request.headers, "body": body, "deadline_us": request.deadline * 1e6})

    def close_idle_connections(self, _) -> None:
        pass

    def start_probes(self, urls, deadline, on_answer) -> None:
        for url in urls:
            self.exchanges[exchange_id := next(self.ids)] = lambda url=url: on_answer(url)
            self.events.append({"type": "probe", "id": exchange_id, "url": url, "deadline_us": deadline * 1e6})

    def handle_command(self, command: dict) -> list:
        self.now = command["time_us"] / 1e6
        item_id = command.get("id")
        match command["op"]:
            case "reset":
                random.seed(command["seed"])
                self.dispatchers, self.calls, self.exchanges = [], {}, {}
            case "create":
                config = ClientConfig(command["sites"], "", "secret", command["home_site"], "office17")
                self.dispatchers.append(Dispatcher(config, None, self))
            case "call":
                self.start_call(item_id, command)
            case "fire":
                self.woken_ids.append(item_id)
            case "answer":
                self.exchanges.pop(item_id)()
            case "progress":
                self.exchanges[item_id].on_progress()
            case "connect":
                if not self.exchanges[item_id].may_send():
                    self.events.append({"type": "withdraw", "id": item_id})
                    self.exchanges.pop(item_id).on_result(TimeoutError("too late"))
            case "fail":
                self.exchanges.pop(item_id).on_result((TimeoutError if command["is_timeout"] else OSError)("failed"))
            case "respond":
                response = Response(command["status"], command["headers"], bytes.fromhex(command["body"]))
                self.exchanges.pop(item_id).on_result(response)
        while self.woken_ids:
            self.advance_call(self.woken_ids.pop(0))
        events, self.events = self.events, []
        return events

    def start_call(self, call_id: int, command: dict) -> None:
        method, key = command["method"], command["key"]
        message = {
            "Get": {"keys": [key]},
            "Commit": {"mutations": [{"key": key}]},
            "Scan": {"prefix": key, "singlePage": True},
            "GetTransaction": {"outcomeKey": key, "abortIfAbsent": True},
        }.get(method)
        dispatcher = self.dispatchers[command["client"]]
        path = f"{'Record' if message else 'Admin'}Service/{method}"
        request = dispatcher.build_request(path, message or {"name": key}, command["timeout_ms"] / 1000)
        self.calls[call_id] = Call(dispatcher.shared, request, lambda: self.woken_ids.append(call_id))
        self.woken_ids.append(call_id)

    def advance_call(self, call_id: int) -> None:
        if not (call := self.calls.get(call_id)):
            return
        if (wake_time := call.advance()) is not None:
            self.events.append({"type": "timer", "id": call_id, "time_us": wake_time * 1e6})
            return
        del self.calls[call_id]
        fields = describe_error(call.result) if isinstance(call.result, TwinstoreError) else {}
        self.events.append({"type": "result", "id": call_id} | fields)


def describe_records(records, pause_ms: int = 0) -> list:
    return [time.sleep(pause_ms / 1000) or [record.key, record.value] for record in records]


def describe_commit(result) -> dict:
    outcome = "committed" if result else "aborted" if result.is_aborted else "conflict"
    return {"result": outcome, "request_id": result.request_id, "value": result.value}


def serve_commands(run_command, target: object) -> object:
    """Returns the value of the command "return"."""
    for command in COMMANDS:
        if command["op"] == "return":
            return command.get("value")
        if command["op"] == "raise":
            raise LookupError
        if command["op"] == "cancel":
            raise InterruptedError
        try:
            reply = run_command(target, command)
            write_reply(reply if isinstance(reply, dict) else {"result": reply})
        except TwinstoreError as error:
            write_reply(describe_error(error))
        except InterruptedError:
            write_reply({"error": "canceled", "is_unknown": False})
        except LookupError:
            write_reply({"error": "not_found", "is_unknown": False})
    return None


def parse_range(command: dict) -> dict:
    return {name: command[name] for name in ("prefix", "start_key", "end_key") if name in command}


def read_range(source, command: dict) -> object:
    if command["op"] == "aggregate":
        totals = source.aggregate(**parse_range(command))
        return [totals.record_count, totals.integer_count, str(totals.sum)]
    records = source.scan(**parse_range(command), page_size=command.get("limit", 1000))
    return describe_records(records, command.get("pause_ms", 0))


def run_in_transaction(transaction, command: dict) -> object:
    match command["op"]:
        case "get":
            return describe_records(transaction.get_many(command["keys"]))
        case "scan":
            return describe_records(transaction.scan(**parse_range(command), limit=command.get("limit", 0)))
        case "put":
            return transaction.put(command["key"], command["value"])
        case "add":
            return transaction.add(command["key"], command["delta"])
    return transaction.delete(command["key"])


def run_function(transaction) -> object:
    write_reply({"result": "run"})
    return serve_commands(run_in_transaction, transaction)


class LabDriver:
    def run_command(self, command: dict) -> object:
        name = {"transaction_id": command.get("id"), "outcome_key": command.get("outcome_key")}
        match command["op"]:
            case "open":
                client = Client(ClientConfig.read_file(command["config"]), timeout=command["timeout_ms"] / 1000)
                self.client = client.with_actor(command["actor"])
                return None
            case "get":
                return describe_records(self.client.get(command["keys"]))
            case "commit":
                conditions = dict.fromkeys(command.get("absent", []), 0)
                return describe_commit(self.client.commit([Add(command["key"], command["delta"])], conditions, **name))
            case "abort":
                return describe_commit(self.client.abort_transaction(**name))
            case "transaction":
                return describe_commit(self.client.run_transaction(run_function, **name))
            case "snapshot":
                with self.client.open_snapshot(command["prefixes"]) as snapshot:
                    write_reply({"result": None})
                    return serve_commands(read_range, snapshot)
            case "start_feed":
                self.feed_token = self.client.read_changes(command["prefix"]).next_token
                return []
            case "follow":
                pages = self.client.follow_changes(command["prefix"], self.feed_token)
                changes = itertools.islice((change for page in pages for change in page.changes), command["count"])
                return [[change.record.key, change.record.value, change.actor] for change in changes]
        return read_range(self.client, command)


def run_policy_driver() -> None:
    driver = PolicyDriver()
    for command in COMMANDS:
        write_reply(driver.handle_command(command))


if sys.argv[1] == "lab":
    serve_commands(LabDriver.run_command, LabDriver())
else:
    run_policy_driver()
