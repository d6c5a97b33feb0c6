"""The Transport of a real client: single requests over pooled HTTPS connections."""

import contextlib
import http.client
import math
import select
import threading
import time
from collections import defaultdict
from collections.abc import Callable, Collection, Iterable
from dataclasses import dataclass, field
from typing import cast
from urllib.parse import urlsplit

from .dialer import DIALER, Host
from .process_local import ProcessLocal
from .tls_socket import TlsSocket, create_context, start_tls
from .transport import Request, Response
from .worker_pool import WORKER_POOL

MAX_IDLE_CONNECTIONS_PER_NODE = 16
# A shorter timeout is no evidence of a dead connection.
MIN_SILENCE_SECONDS = 0.1
# A smaller body is one TLS record, which arrives as a whole.
MIN_MONITORED_BYTES = 16 << 10
# A fork often follows the constructor, and getaddrinfo() takes locks of the C library when it starts.
PREFETCH_TIMEOUT_SECONDS = 0.25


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
    """Thread-safe. Each request has its own thread, so a silent node delays no other. It resolves `urls` at once."""

    def __init__(self, ca_file: str, crl_file: str, urls: Iterable[str] = ()) -> None:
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

    def read_clock(self) -> float:
        return time.monotonic()

    def start_probes(self, urls: Collection[str], deadline: float, on_answer: Callable[[str], None]) -> None:
        hosts = {url: parse_host(url) for url in urls}

        def run_probes() -> None:
            for host in DIALER.probe_hosts(set(hosts.values()), deadline):
                for url in [url for url in hosts if hosts[url] == host]:
                    on_answer(url)

        # The process cannot start another thread.
        with contextlib.suppress(RuntimeError):
            WORKER_POOL.get_value().start_task(run_probes)

    def start_request(self, request: Request) -> None:
        def run_request() -> None:
            result: Response | OSError
            try:
                result = self.send_request(request)
            except Exception as error:
                result = error if isinstance(error, OSError) else OSError(repr(error))
            request.on_result(result)

        try:
            WORKER_POOL.get_value().start_task(run_request)
        except RuntimeError as error:
            request.on_result(OSError(str(error)))

    def send_request(self, request: Request) -> Response:
        url = request.url
        connection = self._take_connection(url, request.deadline)
        if not request.may_send():
            self._release_connection(url, connection)
            raise TimeoutError("the connection came too late")
        start_time = time.monotonic()
        headers = {**request.headers, "Connect-Timeout-Ms": str(max(int(1000 * (request.deadline - start_time)), 1))}
        # A relay may buffer the whole body, which hides the upload's progress. The node's interim responses show it.
        if len(request.body or b"") >= MIN_MONITORED_BYTES:
            headers["Twinstore-Upload-Progress"] = "true"
        try:
            tls_socket = cast(TlsSocket, connection.sock)
            tls_socket.deadline, tls_socket.on_progress = request.deadline, request.on_progress
            connection.request("GET" if request.body is None else "POST", request.path, request.body, headers)
            response = connection.getresponse()
            body = response.read()
        except Exception as error:
            connection.close()
            # A node that lost power resets each old connection only when it is used. A firewall that lost its state
            # drops the packets of old connections to every node. `ssl` can report the kernel's timeout as an EOF.
            if time.monotonic() - start_time >= MIN_SILENCE_SECONDS:
                self._close_idle_connections(start_time)
            elif not isinstance(error, TimeoutError):
                self._close_idle_connections(start_time, url)
            raise
        # An idle connection must not keep the call, and so its request and reply, alive.
        tls_socket.on_progress = lambda: None
        self._release_connection(url, connection)
        return Response(response.status, {name.lower(): value for name, value in response.getheaders()}, body)

    def _take_connection(self, url: str, deadline: float) -> http.client.HTTPSConnection:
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
        host = parse_host(url)
        DIALER.prefetch_hosts(other for other in self._hosts if other != host)
        connection = http.client.HTTPSConnection(*host, context=self._context)
        connection.sock = start_tls(self._context, DIALER.connect_host(host, deadline), host[0], deadline)
        return connection

    def _release_connection(self, url: str, connection: http.client.HTTPSConnection) -> None:
        idle = self._idle.get_value()
        with idle.lock:
            if connection.sock and not self._is_closed and len(idle.by_url[url]) < MAX_IDLE_CONNECTIONS_PER_NODE:
                idle.by_url[url].append((connection, time.monotonic()))
            else:
                connection.close()
