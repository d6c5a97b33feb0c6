"""TCP connections that a failed name server or an unreachable address does not delay."""

import contextlib
import ipaddress
import os
import select
import socket
import threading
import time
from collections.abc import Iterable, Iterator
from dataclasses import dataclass, field
from functools import partial

from .process_local import ProcessLocal
from .tls_socket import wait_for_sockets
from .worker_pool import WORKER_POOL

# A host name or IP address, and a port.
Host = tuple[str, int]
# An address family, and a socket address.
Address = tuple[int, tuple[object, ...]]

# The "connection attempt delay" of RFC 8305.
NEXT_ADDRESS_DELAY_SECONDS = 0.25


@dataclass
class HostEntry:
    # From the latest lookup that succeeded.
    addresses: list[Address] = field(default_factory=list)
    last_connected_address: Address | None = None
    # Held during a lookup in the background.
    refresh_lock: ProcessLocal[threading.Lock] = field(default_factory=lambda: ProcessLocal(threading.Lock))


def is_ip_address(name: str) -> bool:
    with contextlib.suppress(ValueError):
        ipaddress.ip_address(name)
        return True
    return False


def connect_first_address(addresses: list[Address], deadline: float) -> tuple[socket.socket, Address]:
    """Starts a connection to each address in turn without ending the earlier ones, and returns the first to succeed."""
    untried = list(addresses)
    pending: dict[socket.socket, Address] = {}
    error: OSError = TimeoutError("timed out")
    try:
        while (untried or pending) and (now := time.monotonic()) < deadline:
            if untried:
                address = untried.pop(0)
                try:
                    pending[start_connection(address)] = address
                except OSError as failure:
                    error = failure
                    continue
            end_time = min(now + NEXT_ADDRESS_DELAY_SECONDS, deadline) if untried else deadline
            ready = wait_for_sockets(pending, select.POLLOUT, end_time)
            for candidate in [member for member in pending if member.fileno() in ready]:
                address = pending.pop(candidate)
                if not (error_number := candidate.getsockopt(socket.SOL_SOCKET, socket.SO_ERROR)):
                    return candidate, address
                candidate.close()
                error = OSError(error_number, os.strerror(error_number))
        raise error
    finally:
        for candidate in pending:
            candidate.close()


def start_connection(address: Address) -> socket.socket:
    with contextlib.ExitStack() as cleanup:
        tcp_socket = cleanup.enter_context(socket.socket(address[0], socket.SOCK_STREAM))
        tcp_socket.setblocking(False)
        with contextlib.suppress(BlockingIOError):
            tcp_socket.connect(address[1])
        cleanup.pop_all()
    return tcp_socket


class Dialer:
    """Thread-safe. It waits for a lookup only if a name has never been resolved, and otherwise repeats it meanwhile.

    A forked child keeps the addresses.
    """

    def __init__(self) -> None:
        self._entries: dict[Host, HostEntry] = {}

    def connect_host(self, host: Host, deadline: float) -> socket.socket:
        """Returns a non-blocking socket, or raises OSError."""
        entry = self._entries.setdefault(host, HostEntry())
        if not entry.addresses:
            self._resolve_host(host)
        elif not is_ip_address(host[0]):
            WORKER_POOL.get_value().start_task(partial(self._refresh_hosts, [host]))
        addresses = sorted(entry.addresses, key=lambda address: address != entry.last_connected_address)
        tcp_socket, entry.last_connected_address = connect_first_address(addresses, deadline)
        return tcp_socket

    def prefetch_hosts(self, hosts: Iterable[Host], timeout: float = 0) -> None:
        """Resolves names without addresses in the background, because a name server may fail together with a site.

        It waits up to `timeout` seconds for the lookups.
        """
        new_hosts = [host for host in hosts if not self._has_addresses(host) and not is_ip_address(host[0])]
        is_finished = threading.Event()

        def resolve_new_hosts() -> None:
            self._refresh_hosts(new_hosts)
            is_finished.set()

        if new_hosts:
            WORKER_POOL.get_value().start_task(resolve_new_hosts)
            is_finished.wait(timeout)

    def probe_hosts(self, hosts: Iterable[Host], deadline: float) -> Iterator[Host]:
        """Half-closes a new connection to each known address of `hosts`, and yields a host when it closes its end.

        That needs a running process, but no TLS handshake.
        """
        probes: dict[int, tuple[socket.socket, Host]] = {}
        half_closed: set[int] = set()
        poller = select.poll()
        with contextlib.ExitStack() as cleanup:
            for host in hosts:
                for address in self._list_known_addresses(host):
                    with contextlib.suppress(OSError):
                        probe = cleanup.enter_context(start_connection(address))
                        probes[probe.fileno()] = probe, host
                        poller.register(probe, select.POLLOUT)
            while probes and (timeout := deadline - time.monotonic()) > 0:
                for descriptor, _ in poller.poll(1000 * timeout):
                    probe, host = probes[descriptor]
                    with contextlib.suppress(OSError):
                        if descriptor not in half_closed:
                            probe.shutdown(socket.SHUT_WR)
                            half_closed.add(descriptor)
                            poller.modify(probe, select.POLLIN)
                            continue
                        probe.recv(1)
                        yield host
                    poller.unregister(probe)
                    del probes[descriptor]

    def _list_known_addresses(self, host: Host) -> list[Address]:
        if is_ip_address(host[0]):
            return [(socket.AF_INET6 if ":" in host[0] else socket.AF_INET, host)]
        return self._entries.get(host, HostEntry()).addresses

    def _has_addresses(self, host: Host) -> bool:
        return host in self._entries and bool(self._entries[host].addresses)

    def _resolve_host(self, host: Host) -> None:
        results = socket.getaddrinfo(*host, type=socket.SOCK_STREAM)
        self._entries[host].addresses = [(family, address) for family, *_, address in results]

    def _refresh_hosts(self, hosts: list[Host]) -> None:
        for host in hosts:
            lock = self._entries.setdefault(host, HostEntry()).refresh_lock.get_value()
            if lock.acquire(blocking=False):
                with contextlib.suppress(OSError, UnicodeError):
                    self._resolve_host(host)
                lock.release()


DIALER = Dialer()
