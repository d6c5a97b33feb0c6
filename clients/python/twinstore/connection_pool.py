"""Single Connect requests over pooled HTTPS connections."""

import http.client
import json
import math
import select
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from typing import cast
from urllib.parse import urlsplit

from .dialer import DIALER, Host
from .errors import AMBIGUOUS_CODES, TwinstoreError
from .process_local import ProcessLocal
from .records import JsonObject
from .tls_socket import TlsSocket, create_context, start_tls

MAX_IDLE_CONNECTIONS_PER_NODE = 16
# A shorter timeout is no evidence of a dead connection.
MIN_SILENCE_SECONDS = 0.1
# A fork often follows the constructor, and getaddrinfo() takes locks of the C library when it starts.
PREFETCH_TIMEOUT_SECONDS = 0.25


def decode_response(response: http.client.HTTPResponse, body: bytes) -> JsonObject:
    document: JsonObject = json.loads(body)
    if response.status == 200:
        return document
    # Only a node sends this header. A refusal without it may come from a proxy that forwarded the request.
    if document["code"] not in AMBIGUOUS_CODES and response.getheader("Twinstore-Not-Applied") != "true":
        raise TwinstoreError("unknown", f"{document['code']}: {document.get('message', '')}")
    seconds = response.getheader("Retry-After", "")
    milliseconds = response.getheader("Twinstore-Retry-After-Ms", "")
    delay = int(milliseconds) / 1000 if milliseconds.isdigit() else int(seconds) if seconds.isdigit() else 0
    raise TwinstoreError(document["code"], document.get("message", ""), delay)


def parse_host(url: str) -> Host:
    parts = urlsplit(url)
    return parts.hostname or "", parts.port or http.client.HTTPS_PORT


@dataclass
class IdleConnections:
    lock: threading.Lock = field(default_factory=threading.Lock)
    # Each connection with the time of its release, oldest first.
    by_url: dict[str, list[tuple[http.client.HTTPSConnection, float]]] = field(
        default_factory=lambda: defaultdict(list)
    )


class ConnectionPool:
    """Thread-safe. Calls `on_slow_node` with the URL of a node whose response says that it is slow.

    It resolves the names in `urls` at once.
    """

    def __init__(
        self, ca_file: str, crl_file: str, on_slow_node: Callable[[str], None], urls: Iterable[str] = ()
    ) -> None:
        self._on_slow_node = on_slow_node
        self._context = create_context(ca_file, crl_file)
        self._hosts = [parse_host(url) for url in urls]
        self._idle = ProcessLocal(IdleConnections)
        self._is_closed = False
        DIALER.prefetch_hosts(self._hosts, PREFETCH_TIMEOUT_SECONDS)

    def close(self) -> None:
        self._is_closed = True
        self._close_idle_connections(math.inf)

    def _close_idle_connections(self, released_before: float, url: str | None = None) -> None:
        """Without `url`, it covers every node."""
        idle = self._idle.get_value()
        with idle.lock:
            for connections in [idle.by_url[url]] if url else idle.by_url.values():
                while connections and connections[0][1] < released_before:
                    connections.pop(0)[0].close()

    def send_request(
        self,
        url: str,
        path: str,
        headers: dict[str, str],
        body: bytes,
        deadline: float,
        on_progress: Callable[[], None] = lambda: None,
        is_connecting: threading.Event | None = None,
        may_send: Callable[[], bool] = lambda: True,
    ) -> JsonObject:
        """Raises TwinstoreError; its code is "unavailable" if no connection could be made.

        It calls `on_progress` while the request or the response is being transferred. If `is_connecting` is set at
        any time after `deadline`, the request is never sent. Nor is it if `may_send` returns false after a handshake.
        """
        try:
            connection = self._take_connection(url, deadline, is_connecting or threading.Event(), may_send)
        except OSError as error:
            raise TwinstoreError("unavailable", f"{url}: {error}") from error
        start_time = time.monotonic()
        timeout = max(deadline - start_time, 0.001)
        try:
            tls_socket = cast(TlsSocket, connection.sock)
            tls_socket.deadline, tls_socket.on_progress = deadline, on_progress
            connection.request("POST", path, body, {**headers, "Connect-Timeout-Ms": str(int(timeout * 1000))})
            response = connection.getresponse()
            response_body = response.read()
        except (OSError, http.client.HTTPException) as error:
            connection.close()
            # A node that lost power resets each old connection only when it is used. A firewall that lost its state
            # drops the packets of old connections to every node. `ssl` can report the kernel's timeout as an EOF.
            if time.monotonic() - start_time >= MIN_SILENCE_SECONDS:
                self._close_idle_connections(start_time)
            elif not isinstance(error, TimeoutError):
                self._close_idle_connections(start_time, url)
            raise TwinstoreError("unknown", f"{url}: {error}") from error
        self._release_connection(url, connection)
        if response.getheader("Twinstore-Slow-Node"):
            self._on_slow_node(url)
        try:
            return decode_response(response, response_body)
        except (ValueError, KeyError, TypeError) as error:
            raise TwinstoreError("unknown", f"{url}: HTTP status {response.status} without a Connect body") from error

    def _take_connection(
        self, url: str, deadline: float, is_connecting: threading.Event, may_send: Callable[[], bool]
    ) -> http.client.HTTPSConnection:
        idle = self._idle.get_value()
        with idle.lock:
            while idle.by_url[url]:
                connection, _ = idle.by_url[url].pop()
                # An idle connection is readable only if the node has closed it.
                poller = select.poll()
                poller.register(connection.sock, select.POLLIN)
                if not poller.poll(0):
                    return connection
                connection.close()
        is_connecting.set()
        host = parse_host(url)
        DIALER.prefetch_hosts(other for other in self._hosts if other != host)
        connection = http.client.HTTPSConnection(*host, context=self._context)
        connection.sock = start_tls(self._context, DIALER.connect_host(host, deadline), host[0], deadline)
        is_connecting.clear()
        if time.monotonic() >= deadline or not may_send():
            self._release_connection(url, connection)
            raise TimeoutError("timed out")
        return connection

    def _release_connection(self, url: str, connection: http.client.HTTPSConnection) -> None:
        idle = self._idle.get_value()
        with idle.lock:
            if connection.sock and not self._is_closed and len(idle.by_url[url]) < MAX_IDLE_CONNECTIONS_PER_NODE:
                idle.by_url[url].append((connection, time.monotonic()))
            else:
                connection.close()
