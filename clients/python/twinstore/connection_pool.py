"""The Transport of a real client: single requests over pooled HTTPS connections."""

import contextlib
import http.client
import math
import ssl
import time
from collections.abc import Callable, Collection, Iterable
from functools import partial
from typing import cast
from urllib.parse import urlsplit

from .dialer import DIALER, Host
from .origin import Origin
from .process_local import ProcessLocal
from .tls_socket import TlsSocket, create_context, start_tls
from .transport import MIN_MONITORED_BYTES, Request, Response
from .worker_pool import WORKER_POOL

MAX_IDLE_CONNECTIONS_PER_NODE = 16
DIAL_TIMEOUT_SECONDS = 5
# A shorter timeout is no evidence of a dead connection.
MIN_SILENCE_SECONDS = 0.1
# A fork often follows the constructor, and getaddrinfo() takes locks of the C library when it starts.
PREFETCH_TIMEOUT_SECONDS = 0.25


def parse_host(url: str) -> Host:
    parts = urlsplit(url)
    return parts.hostname or "", parts.port or http.client.HTTPS_PORT


def dial_host(host: Host, listed_hosts: list[Host], context: ssl.SSLContext) -> http.client.HTTPSConnection:
    deadline = time.monotonic() + DIAL_TIMEOUT_SECONDS
    DIALER.prefetch_hosts(other for other in listed_hosts if other != host)
    connection = http.client.HTTPSConnection(*host, context=context)
    connection.sock = start_tls(context, DIALER.connect_host(host, deadline), host[0], deadline)
    return connection


class ConnectionPool:
    """Thread-safe. Each request has its own thread, so a silent node delays no other. It resolves `urls` at once."""

    def __init__(self, ca_file: str, crl_file: str, urls: Iterable[str] = ()) -> None:
        self._context = create_context(ca_file, crl_file)
        self._hosts = [parse_host(url) for url in urls]
        self._origins = ProcessLocal(dict[str, Origin])
        self._is_closed = False
        DIALER.prefetch_hosts(self._hosts, PREFETCH_TIMEOUT_SECONDS)

    def close(self) -> None:
        self._is_closed = True
        for origin in self._list_origins():
            origin.max_idle_count = 0
        self.close_idle_connections(math.inf)

    def close_idle_connections(self, released_before: float) -> None:
        for origin in self._list_origins():
            origin.close_idle_connections(released_before)

    def _list_origins(self) -> list[Origin]:
        return list(self._origins.get_value().values())

    def _get_origin(self, url: str) -> Origin:
        origins = self._origins.get_value()
        if url not in origins:
            max_idle_count = 0 if self._is_closed else MAX_IDLE_CONNECTIONS_PER_NODE
            origins.setdefault(
                url, Origin(partial(dial_host, parse_host(url), self._hosts, self._context), max_idle_count)
            )
        return origins[url]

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
        origin = self._get_origin(request.url)
        connection = origin.take_connection(request.deadline)
        if not request.may_send():
            origin.release_connection(connection)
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
                self.close_idle_connections(start_time)
            elif not isinstance(error, TimeoutError):
                origin.close_idle_connections(start_time)
            raise
        # An idle connection must not keep the call, and so its request and reply, alive.
        tls_socket.on_progress = lambda: None
        origin.release_connection(connection)
        return Response(response.status, {name.lower(): value for name, value in response.getheaders()}, body)
