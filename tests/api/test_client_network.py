"""The Python client's connections: forks, name lookups, several addresses and a slow link."""

import contextlib
import dataclasses
import itertools
import os
import queue
import socket
import ssl
import threading
import time
import unittest
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from unittest import mock
from urllib.parse import urlsplit

from client_patches import delay_resends, rank_urls_in_order
from lab_fixture import wait_until
from lab_test_case import LabTestCase
from packet_filter import drop_incoming_packets
from twinstore import Client, ClientConfig, Put, TwinstoreError, connection_pool
from twinstore.origin import MAX_DIAL_COUNT, Origin
from twinstore.transport import Request


class OriginTest(unittest.TestCase):
    def test_newest_waiter_gets_a_connection_and_the_oldest_an_error(self) -> None:
        dial_results = queue.SimpleQueue()
        origin = Origin(lambda: dial_results.get()(), 0)
        with ThreadPoolExecutor(10) as executor:
            futures = []
            for _ in range(10):
                futures.append(executor.submit(origin.take_connection, time.monotonic() + 60))
                wait_until(lambda: len(origin._waiters) == len(futures), "the request waits", interval_s=0.01)
            self.assertEqual(origin._dial_count, MAX_DIAL_COUNT)
            dial_results.put(mock.Mock(side_effect=ConnectionRefusedError))
            self.assertIsInstance(futures.pop(0).exception(60), ConnectionRefusedError)
            for future in reversed(futures):
                dial_results.put(dial := mock.Mock())
                self.assertIs(future.result(60), dial.return_value)


class ClientNetworkTest(LabTestCase):
    def setUp(self) -> None:
        self.config = ClientConfig.read_file(self.config_path)
        self.port = urlsplit(self.config.sites["north"][0]).port or 0
        self.is_finished = threading.Event()
        self.addCleanup(self.is_finished.set)

    def create_client(self, *urls: str, timeout: float = 30) -> Client:
        sites = {f"site{index}": [url] for index, url in enumerate(urls)}
        return self.enterContext(
            Client(dataclasses.replace(self.config, sites=sites, home_site="site0"), timeout=timeout)
        )

    def mock_name_server(self, list_ports: Callable[[str], list[int]]) -> None:
        """Resolves each name to the loopback address with those ports. The certificates lack the names."""

        def resolve_name(name: str, *_: object, **__: object) -> list[tuple[object, ...]]:
            return [(socket.AF_INET, socket.SOCK_STREAM, 0, "", ("127.0.0.1", port)) for port in list_ports(name)]

        wrap_socket = ssl.SSLContext.wrap_socket
        self.enterContext(mock.patch("socket.getaddrinfo", resolve_name))
        self.enterContext(
            mock.patch(
                "ssl.SSLContext.wrap_socket",
                lambda *arguments, **options: wrap_socket(*arguments, **options | {"server_hostname": "127.0.0.1"}),
            )
        )

    def test_failover_needs_no_name_server(self) -> None:
        resolved_names = set()
        is_resolved = threading.Event()

        def list_ports(name: str) -> list[int]:
            if name in resolved_names:
                self.is_finished.wait()
            resolved_names.add(name)
            if len(resolved_names) == 2:
                is_resolved.set()
            return [self.port]

        self.mock_name_server(list_ports)
        self.enterContext(delay_resends(60))
        # Each call needs a new connection.
        self.enterContext(mock.patch.object(connection_pool, "MAX_IDLE_CONNECTIONS_PER_NODE", 0))
        client = self.create_client("https://first.test", "https://second.test")
        for _ in range(2):
            self.assertEqual(client.get(["north/absent"])[0].version, 0)
        self.assertTrue(is_resolved.wait(30))

    def test_forked_child_uses_the_addresses_that_the_constructor_resolved(self) -> None:
        is_resolved = threading.Event()

        def list_ports(_: str) -> list[int]:
            if is_resolved.is_set():
                raise socket.gaierror("the name server has failed")
            is_resolved.set()
            return [self.port]

        self.mock_name_server(list_ports)
        self.enterContext(mock.patch.object(connection_pool, "PREFETCH_TIMEOUT_SECONDS", 30))
        client = self.create_client("https://inherited.test")
        self.assertTrue(is_resolved.is_set())
        if (child := os.fork()) == 0:
            try:
                client.get(["north/absent"])
                os._exit(0)
            finally:
                os._exit(1)
        self.assertEqual(os.waitpid(child, 0)[1], 0)

    def test_client_connects_although_the_first_address_is_silent(self) -> None:
        # A listener whose backlog is full drops further handshakes.
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0), backlog=0))
        self.enterContext(socket.create_connection(listener.getsockname()))
        self.mock_name_server(lambda _: [listener.getsockname()[1], self.port])
        self.assertEqual(self.create_client("https://dual.test").get(["north/absent"])[0].version, 0)

    def create_client_with_silent_urls(self, live_index: int = 47) -> Client:
        """Of its 48 URLs, only the one at `live_index` answers. It starts at each site's first."""
        listeners = [self.enterContext(socket.create_server(("127.0.0.1", 0))) for _ in range(47)]
        for listener in listeners[::2]:
            drop_incoming_packets(listener)
        urls = [f"https://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        urls.insert(live_index, self.config.sites["north"][0])
        sites = {"south": urls[:24], "north": urls[24:]}
        with rank_urls_in_order():
            return self.enterContext(Client(dataclasses.replace(self.config, sites=sites, home_site="south")))

    def test_first_call_succeeds_although_most_urls_are_silent(self) -> None:
        self.assertEqual(self.create_client_with_silent_urls().get(["north/absent"], timeout=30)[0].version, 0)

    def test_failover_to_the_url_that_answers_needs_no_retry_token(self) -> None:
        # Without probes, the third attempt would select index 1, and the fourth 25.
        for token_count, live_index in itertools.product((20, 0), (47, 25, 1)):
            with mock.patch("twinstore.call.MAX_RETRY_TOKENS", token_count):
                client = self.create_client_with_silent_urls(live_index)
                self.assertEqual(client.get(["north/absent"], timeout=30)[0].version, 0)

    def test_calls_without_a_hedge_find_the_url_that_answers(self) -> None:
        self.enterContext(mock.patch("twinstore.call.MIN_HEDGE_DELAY_SECONDS", 60))
        client = self.create_client_with_silent_urls()
        for _ in range(12):
            with contextlib.suppress(TwinstoreError):
                client.get(["north/absent"], timeout=2)
                return
        self.fail("12 calls selected silent URLs")

    def test_commit_that_never_got_a_connection_applied_nothing(self) -> None:
        self.mock_name_server(lambda _: [self.port] if self.is_finished.wait() else [])
        with self.assertRaises(TwinstoreError) as raised:
            self.create_client("https://unresolved.test", timeout=0.5).commit([Put("north/unsent", 1)])
        self.assertEqual(raised.exception.code, "unavailable")

    def test_dead_connection_closes_the_idle_ones(self) -> None:
        self.enterContext(mock.patch("twinstore.tls_socket.ACKNOWLEDGEMENT_TIMEOUT_MS", 2000))
        pool = connection_pool.ConnectionPool(self.config.ca_file, "")
        self.addCleanup(pool.close)
        urls = [self.config.sites[site][0] for site in ("north", "south")]
        deadline = time.monotonic() + 30
        connections = [(url, pool._get_origin(url).take_connection(deadline)) for url in urls * 2]
        for url, connection in connections:
            # This reads the session tickets, which the node would otherwise retransmit.
            connection.request("GET", "/healthz")
            connection.getresponse().read()
            drop_incoming_packets(connection.sock)
            pool._get_origin(url).release_connection(connection)
        headers = {"Authorization": f"Bearer {self.config.token}", "Content-Type": "application/json"}
        arguments = ("/twinstore.v1.RecordService/GetRoutes", headers, b"{}")
        with self.assertRaises(OSError):
            pool.send_request(Request(urls[0], *arguments, deadline, print))
        self.assertLess(time.monotonic(), deadline)
        for url in urls:
            self.assertIn(b"nodes", pool.send_request(Request(url, *arguments, time.monotonic() + 30, print)).body)

    def start_slow_proxy(self, buffers_input: bool = False) -> tuple[str, list[socket.socket]]:
        """Returns its URL, and the connections that it has accepted. A megabyte takes over 4 s."""
        listener = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 16 << 10)
        connections: list[socket.socket] = []

        def relay_data(source: socket.socket, target: socket.socket) -> None:
            def send_slowly(data: bytes) -> None:
                time.sleep(len(data) / 250e3)
                target.sendall(data)

            with contextlib.suppress(OSError), source, ThreadPoolExecutor(1) as sender:
                while data := source.recv(8 << 10):
                    sending = sender.submit(send_slowly, data)
                    if not buffers_input:
                        sending.result()

        def accept_connections() -> None:
            with contextlib.suppress(OSError):
                while True:
                    connections.append(listener.accept()[0])
                    pair = (connections[-1], socket.create_connection(("127.0.0.1", self.port)))
                    for arguments in (pair, pair[::-1]):
                        threading.Thread(target=relay_data, args=arguments, daemon=True).start()

        threading.Thread(target=accept_connections, daemon=True).start()
        return f"https://127.0.0.1:{listener.getsockname()[1]}", connections

    def test_transfer_in_progress_is_not_hedged(self) -> None:
        self.enterContext(delay_resends(4))
        url, connections = self.start_slow_proxy()
        photo = os.urandom(1_000_000)
        self.create_client(url, url, timeout=60).commit([Put("north/photo", photo)])
        self.assertEqual(self.create_client(url, url, timeout=60).get(["north/photo"])[0].value, photo)
        self.assertEqual(len(connections), 2)

    def test_upload_that_a_relay_has_buffered_is_not_hedged(self) -> None:
        self.enterContext(delay_resends(4))
        url, connections = self.start_slow_proxy(buffers_input=True)
        self.create_client(url, url, timeout=60).commit([Put("north/photo", os.urandom(1_500_000))])
        self.assertEqual(len(connections), 1)

    def test_fork_waits_for_a_call_of_openssl(self) -> None:
        is_entered = threading.Event()
        events = []
        do_handshake = ssl.SSLSocket.do_handshake

        def delay_handshake(*arguments: ssl.SSLSocket) -> None:
            if not is_entered.is_set():
                is_entered.set()
                time.sleep(0.5)
                events.append("handshake step")
            do_handshake(*arguments)

        self.enterContext(mock.patch("ssl.SSLSocket.do_handshake", delay_handshake))
        client = self.create_client(self.config.sites["north"][0])
        thread = threading.Thread(target=client.get, args=(["north/absent"],))
        thread.start()
        self.addCleanup(thread.join)
        self.assertTrue(is_entered.wait(30))
        if (child := os.fork()) == 0:
            try:
                client.get(["north/absent"])
                os._exit(0)
            finally:
                os._exit(1)
        events.append("fork")
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        self.assertEqual(events, ["handshake step", "fork"])

    def test_threads_call_openssl_concurrently(self) -> None:
        barrier = threading.Barrier(2)
        has_overlapped = threading.Event()
        do_handshake = ssl.SSLSocket.do_handshake

        def wait_for_other_handshake(*arguments: ssl.SSLSocket) -> None:
            if not has_overlapped.is_set():
                with contextlib.suppress(threading.BrokenBarrierError):
                    barrier.wait(10)
                    has_overlapped.set()
            do_handshake(*arguments)

        self.enterContext(mock.patch("ssl.SSLSocket.do_handshake", wait_for_other_handshake))
        url = self.config.sites["north"][0]
        # The call's hedge starts the second handshake.
        self.create_client(url, url).get(["north/absent"])
        self.assertTrue(has_overlapped.is_set())

    def test_forked_child_does_not_release_the_scan_of_its_parent(self) -> None:
        client = self.create_client(self.config.sites["north"][0])
        client.commit([Put(f"north/forked/{index}", 1) for index in range(3)])
        records = client.scan("north/forked/", page_size=1)
        next(records)
        release_scan = self.enterContext(mock.patch.object(client, "_release_scan"))
        if (child := os.fork()) == 0:
            records.close()
            os._exit(release_scan.call_count)
        self.assertEqual(os.waitpid(child, 0)[1], 0)
        records.close()
        release_scan.assert_called_once()


if __name__ == "__main__":
    unittest.main()
