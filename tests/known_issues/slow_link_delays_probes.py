"""K1, C82: a call misses the only live URL within the default timeout of 3 s if the mean latency is 150 ms.

South is paused, and one of North's two URLs is silent. A proxy delays South's replies by 150 ms. Run from a checkout's
root directory. With --control the proxy adds no delay.
"""

import contextlib
import dataclasses
import socket
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import wait_until
from token_clients import IS_CONTROL, Client, ClientConfig, Lab, run_script

CLIENT_COUNT = 12
DELAY_SECONDS = 0 if IS_CONTROL else 0.15


def copy_stream(source: socket.socket, target: socket.socket, delay_seconds: float) -> None:
    with contextlib.suppress(OSError):
        while source.recv(1, socket.MSG_PEEK):
            time.sleep(delay_seconds)
            target.sendall(source.recv(65536))
        target.shutdown(socket.SHUT_WR)


def run_proxy(listener: socket.socket, port: int) -> None:
    with contextlib.suppress(OSError):
        while client := listener.accept()[0]:
            node = socket.create_connection(("127.0.0.1", port))
            for arguments in ((client, node, 0), (node, client, DELAY_SECONDS)):
                threading.Thread(target=copy_stream, args=arguments, daemon=True).start()


def check_calls() -> bool:
    silent, proxy = (socket.create_server(("127.0.0.1", 0)) for _ in range(2))
    silent_url, proxy_url = (f"https://127.0.0.1:{listener.getsockname()[1]}" for listener in (silent, proxy))
    with Lab() as lab, silent, proxy, ThreadPoolExecutor(CLIENT_COUNT) as executor:
        port = int(lab.urls["south-01"].rpartition(":")[2])
        threading.Thread(target=run_proxy, args=(proxy, port), daemon=True).start()
        sites = {"south": [proxy_url], "north": [silent_url, lab.urls["north-01"]]}
        config = dataclasses.replace(
            ClientConfig.read_file(lab.directory / "client.json"), sites=sites, home_site="south"
        )
        # Each client starts at a random URL of North.
        clients = [Client(config) for _ in range(CLIENT_COUNT)]
        list(executor.map(lambda client: [client.get(["north/absent"]) for _ in range(35)], clients))
        lab.inject_fault("pause", "site:south")
        wait_until(lambda: lab.run_cli_command("put", "north/a", "1").returncode == 0, "failover")
        failed_counts = []
        for _ in range(2):
            futures = [executor.submit(client.get, ["north/absent"]) for client in clients]
            failed_counts.append(sum(future.exception() is not None for future in futures))
        print(f"failed first and second calls of {CLIENT_COUNT}: {failed_counts}")
        return any(failed_counts)


run_script(check_calls)
