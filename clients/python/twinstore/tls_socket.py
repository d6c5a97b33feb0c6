"""TLS sockets with one deadline for all operations, whose calls of OpenSSL never overlap a fork."""

import contextlib
import fcntl
import os
import select
import socket
import ssl
import sys
import termios
import threading
import time
from collections.abc import Callable, Iterable
from typing import TYPE_CHECKING, TypeVar, cast

from .process_local import ProcessLocal

if TYPE_CHECKING:
    from _typeshed import ReadableBuffer

Result = TypeVar("Result")

# The kernel takes more output only as the network does, so an upload's progress is visible.
MAX_UNSENT_BYTES = 32 << 10
REPORT_CHECK_SECONDS = 0.05
# The kernel ends a connection whose output stays unacknowledged this long, even if the call's timeout is longer.
ACKNOWLEDGEMENT_TIMEOUT_MS = 10_000


class ForkLock:
    """A lock per thread, so that threads do not wait for each other. A fork acquires all of them."""

    def __init__(self) -> None:
        self._registry_lock = threading.RLock()
        self._thread_locks: dict[int, threading.RLock] = {}
        self._held_locks = contextlib.ExitStack()

    def get_thread_lock(self) -> "threading.RLock":
        if (thread_id := threading.get_ident()) not in self._thread_locks:
            with self._registry_lock:
                self._thread_locks.setdefault(thread_id, threading.RLock())
        return self._thread_locks[thread_id]

    def acquire_all_locks(self) -> None:
        self._held_locks.enter_context(self._registry_lock)
        for lock in list(self._thread_locks.values()):
            self._held_locks.enter_context(lock)

    def release_all_locks(self) -> None:
        # Another fork may use `_held_locks` as soon as `_registry_lock` is released.
        self._held_locks.pop_all().close()


# OpenSSL takes global locks without the GIL, and a fork would leave them locked in the child. No holder of this lock
# waits for the network.
OPENSSL_LOCK = ProcessLocal(ForkLock)
os.register_at_fork(
    before=lambda: OPENSSL_LOCK.get_value().acquire_all_locks(),
    after_in_parent=lambda: OPENSSL_LOCK.get_value().release_all_locks(),
)


def wait_for_sockets(sockets: Iterable[socket.socket], events: int, deadline: float) -> set[int]:
    """Returns the descriptors that have one of the poll `events` or an error; none if `deadline` passes first."""
    poller = select.poll()
    for member in sockets:
        poller.register(member, events)
    # poll() takes at most 2^31 - 1 milliseconds.
    while not (ready := poller.poll(1000 * min(max(deadline - time.monotonic(), 0), 3600))):
        if time.monotonic() >= deadline:
            break
    return {descriptor for descriptor, _ in ready}


class TlsSocket(ssl.SSLSocket):
    """Its operations block until `deadline`. They call `on_progress` when data arrives, or output stops waiting."""

    deadline: float
    on_progress: Callable[[], None]

    def do_handshake(self, block: bool = False) -> None:
        self._run_operation(lambda: ssl.SSLSocket.do_handshake(self, block))

    def read(self, size: int = 1024, buffer: bytearray | None = None) -> bytes:
        result = self._run_operation(lambda: ssl.SSLSocket.read(self, size, buffer))
        self.on_progress()
        return result

    def send(self, data: "ReadableBuffer", flags: int = 0) -> int:
        return self._run_operation(lambda: ssl.SSLSocket.send(self, data, flags))

    def is_reusable(self) -> bool:
        """Whether the server has neither closed this idle connection nor sent data on it."""
        self.deadline = 0
        if not wait_for_sockets([self], select.POLLIN, self.deadline):
            return True
        # A new connection receives its session tickets.
        try:
            self.read(1)
        except OSError as error:
            return isinstance(error, TimeoutError) and error.errno is None
        return False

    def _run_operation(self, operation: Callable[[], Result]) -> Result:
        while True:
            try:
                with OPENSSL_LOCK.get_value().get_thread_lock():
                    return operation()
            except ssl.SSLWantReadError:
                events = select.POLLIN
            except ssl.SSLWantWriteError:
                events = select.POLLOUT
            if events == select.POLLOUT:
                self._wait_until_writable()
            elif time.monotonic() >= self.deadline or not wait_for_sockets([self], events, self.deadline):
                raise TimeoutError("timed out")

    def _wait_until_writable(self) -> None:
        """The node's reports of an upload's progress stay unread until its end, so their arrival counts."""
        unread_bytes = self._count_unread_bytes()
        while (now := time.monotonic()) < self.deadline:
            if wait_for_sockets([self], select.POLLOUT, min(now + REPORT_CHECK_SECONDS, self.deadline)):
                return self.on_progress()
            previous_bytes, unread_bytes = unread_bytes, self._count_unread_bytes()
            if unread_bytes > previous_bytes:
                self.on_progress()
        raise TimeoutError("timed out")

    def _count_unread_bytes(self) -> int:
        return int.from_bytes(fcntl.ioctl(self, termios.FIONREAD, bytes(4)), sys.byteorder)


def create_context(ca_file: str, crl_file: str) -> ssl.SSLContext:
    with OPENSSL_LOCK.get_value().get_thread_lock():
        context = ssl.create_default_context(cafile=ca_file)
        if crl_file:
            context.load_verify_locations(crl_file)
            context.verify_flags |= ssl.VERIFY_CRL_CHECK_LEAF
    context.sslsocket_class = TlsSocket
    return context


def start_tls(context: ssl.SSLContext, tcp_socket: socket.socket, host: str, deadline: float) -> TlsSocket:
    """Takes over `tcp_socket`, which must be connected and non-blocking. `context` is from create_context()."""
    with contextlib.ExitStack() as cleanup, tcp_socket:
        tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        with contextlib.suppress(AttributeError, OSError):
            tcp_socket.setsockopt(socket.IPPROTO_TCP, socket.TCP_NOTSENT_LOWAT, MAX_UNSENT_BYTES)
            if timeout_option := getattr(socket, "TCP_USER_TIMEOUT", None):
                tcp_socket.setsockopt(socket.IPPROTO_TCP, timeout_option, ACKNOWLEDGEMENT_TIMEOUT_MS)
        with OPENSSL_LOCK.get_value().get_thread_lock():
            wrapped = context.wrap_socket(tcp_socket, server_hostname=host, do_handshake_on_connect=False)
        tls_socket = cast(TlsSocket, cleanup.enter_context(wrapped))
        tls_socket.deadline, tls_socket.on_progress = deadline, lambda: None
        tls_socket.do_handshake()
        cleanup.pop_all()
    return tls_socket
