"""K1, K10 ("failover is free"): every concurrent call may use the URL that the probes found.

A new client starts 60 calls, and 46 of its 47 URLs are silent. With --control it starts 20 calls.
"""

import dataclasses
import socket
from concurrent.futures import ThreadPoolExecutor

from token_clients import IS_CONTROL, Client, ClientConfig, Lab, run_script

CALL_COUNT = 20 if IS_CONTROL else 60


def check_calls() -> bool:
    with Lab() as lab, ThreadPoolExecutor(CALL_COUNT) as executor:
        config = ClientConfig.read_file(lab.directory / "client.json")
        listeners = [socket.create_server(("127.0.0.1", 0)) for _ in range(46)]
        urls = [f"https://127.0.0.1:{listener.getsockname()[1]}" for listener in listeners]
        sites = {"north": [*urls[:23], config.sites["north"][0]], "south": urls[23:]}
        failed_counts = []
        # A client may select the live URL first by chance.
        for _ in range(3):
            with Client(dataclasses.replace(config, sites=sites)) as client:
                futures = [executor.submit(client.get, ["north/absent"]) for _ in range(CALL_COUNT)]
                failed_counts.append(sum(future.exception() is not None for future in futures))
        print(f"failed calls of {CALL_COUNT}: {failed_counts}")
        return any(failed_counts)


run_script(check_calls)
