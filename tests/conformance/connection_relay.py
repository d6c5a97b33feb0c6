"""A TCP relay in front of a node, which can hold handshakes, slow uploads down and drop packets."""

import contextlib
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from typing import Self
from urllib.parse import urlsplit

from packet_filter import drop_incoming_packets

CHUNK_BYTES = 1400


class ConnectionRelay:
    def __init__(self, node_url: str, host: str) -> None:
        self._node_address = ("127.0.0.1", urlsplit(node_url).port)
        # Two URLs, so that a client can hedge.
        self._listeners = [socket.create_server((host, 0)) for _ in range(2)]
        self.urls = [f"https://{host}:{listener.getsockname()[1]}" for listener in self._listeners]
        # One element for each connection that has sent data. A probe without TLS sends none.
        self.handshakes: list[socket.socket] = []
        # If set, a client's data is forwarded at this rate on each connection.
        self.upload_bytes_per_second = 0
        self.buffers_uploads = False
        self.forwarded_sizes: list[int] = []
        self._released = threading.Event()
        for listener in self._listeners:
            listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 8 << 10)
            threading.Thread(target=self._accept_connections, args=(listener,), daemon=True).start()

    def __enter__(self) -> Self:
        return self

    def __exit__(self, *_: object) -> None:
        self._released.set()
        for listener in self._listeners:
            listener.shutdown(socket.SHUT_RDWR)
            listener.close()

    def release_handshakes(self, *, holds_later_ones: bool) -> None:
        """Until the first call, every handshake is held."""
        released = self._released
        if holds_later_ones:
            self._released = threading.Event()
        released.set()

    def drop_existing_connections(self) -> None:
        """Like a firewall that has lost its state. New connections work."""
        for connection in list(self.handshakes):
            with contextlib.suppress(OSError):
                drop_incoming_packets(connection)

    def _accept_connections(self, listener: socket.socket) -> None:
        with contextlib.suppress(OSError):
            while True:
                arguments = (listener.accept()[0], self._released)
                threading.Thread(target=self._serve_connection, args=arguments, daemon=True).start()

    def _serve_connection(self, client: socket.socket, released: threading.Event) -> None:
        with contextlib.suppress(OSError), client:
            if not client.recv(1, socket.MSG_PEEK):
                return
            self.handshakes.append(client)
            released.wait()
            with socket.create_connection(self._node_address) as node:
                for member in (client, node):
                    member.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
                threading.Thread(target=self._relay_upload, args=(client, node), daemon=True).start()
                while data := node.recv(CHUNK_BYTES):
                    client.sendall(data)
                client.shutdown(socket.SHUT_RDWR)

    def _relay_upload(self, client: socket.socket, node: socket.socket) -> None:
        def forward_data(data: bytes) -> None:
            if self.upload_bytes_per_second:
                time.sleep(len(data) / self.upload_bytes_per_second)
            self.forwarded_sizes.append(len(data))
            node.sendall(data)

        with ThreadPoolExecutor(1) as sender:
            with contextlib.suppress(OSError):
                while data := client.recv(CHUNK_BYTES):
                    forwarding = sender.submit(forward_data, data)
                    if not self.buffers_uploads:
                        forwarding.result()
            sender.submit(node.shutdown, socket.SHUT_WR)
