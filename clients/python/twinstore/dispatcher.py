"""Runs each call on its caller's thread."""

import contextlib
import json
import queue
from urllib.parse import quote

from .call import Call, CallRequest, SharedState
from .config import ClientConfig, Priority
from .connection_pool import ConnectionPool
from .errors import TwinstoreError
from .records import JsonObject
from .transport import Reply, Transport


class Dispatcher:
    """Thread-safe."""

    def __init__(self, config: ClientConfig, priority: Priority | None, transport: Transport | None = None) -> None:
        urls = [url for site_urls in config.sites.values() for url in site_urls]
        self.pool = transport or ConnectionPool(str(config.ca_file), str(config.crl_file), urls)
        headers = {
            "Authorization": f"Bearer {config.token}",
            "Content-Type": "application/json",
            "Connect-Protocol-Version": "1",
            "Twinstore-Priority": priority,
            "Twinstore-Office": config.office,
        }
        self.shared = SharedState(config, {name: value for name, value in headers.items() if value}, self.pool)

    def build_request(self, method: str, message: JsonObject, timeout: float, actor: str = "") -> CallRequest:
        """`method` is such as "RecordService/Get"."""
        service, _, name = method.partition("/")
        is_record_call = service == "RecordService"
        is_write = message.get("mutations") or message.get("abortIfAbsent")
        is_read_only = not is_write if is_record_call else name.startswith(("Get", "List"))
        headers = {**self.shared.headers, "Twinstore-Actor": quote(actor, safe="")} if actor else self.shared.headers
        body = json.dumps(message, ensure_ascii=False).encode()
        return CallRequest(
            f"/twinstore.v1.{method}", headers, body, timeout, is_read_only, is_read_only or is_record_call
        )

    def call_method(self, method: str, message: JsonObject, timeout: float, actor: str = "") -> Reply:
        """Retries until `timeout` seconds have passed."""
        wakeups: queue.SimpleQueue[None] = queue.SimpleQueue()
        call = Call(self.shared, self.build_request(method, message, timeout, actor), lambda: wakeups.put(None))
        try:
            while (wake_time := call.advance()) is not None:
                with contextlib.suppress(queue.Empty):
                    wakeups.get(timeout=max(wake_time - self.pool.read_clock(), 0))
        except BaseException:
            # Such as KeyboardInterrupt. A call that stayed in a throttle's queue would block all behind it.
            call.cancel()
            raise
        if isinstance(call.result, TwinstoreError):
            raise call.result
        assert call.result is not None
        return call.result
