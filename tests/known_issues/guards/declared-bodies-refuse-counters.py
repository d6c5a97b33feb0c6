# ruff: noqa: ANN001, ANN201
"""Request heads at report priority, without any body byte, must not get counter commits refused unreported.

A reader token limited to `report` opens 2,192 connections to one node. Each sends only a head with Content-Length.
--control sends the same heads with Content-Length: 100.
"""

import resource
import time
from concurrent.futures import ThreadPoolExecutor

from guard_lab import IS_CONTROL, CounterLoad, Lab, run_script

BODY_SIZE_GROUPS = [[16 << 20] * 16, [1 << 20] * 128, [64 << 10] * 2048]


def open_connection(lab, token):
    connection = lab.connect(token=token)
    connection.call_checked("RecordService/GetRoutes", {})
    return connection


def send_head(connection, body_size):
    connection.connection.sock.sendall(
        "POST /twinstore.v1.RecordService/Get HTTP/1.1\r\nHost: north-01\r\nAuthorization: Bearer "
        f"{connection.token}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {100 if IS_CONTROL else body_size}\r\n\r\n".encode()
    )


def check_for_bug():
    hard_limit = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard_limit, hard_limit))
    with Lab() as lab, ThreadPoolExecutor(8) as pool:
        token, head_count = lab.create_token("reports", highestPriority="report"), 0
        connections = list(pool.map(lambda _: open_connection(lab, token), range(sum(map(len, BODY_SIZE_GROUPS)))))
        for body_sizes in BODY_SIZE_GROUPS:
            for body_size in body_sizes:
                send_head(connections[head_count], body_size)
                head_count += 1
            time.sleep(0.2)
            photo = {
                "transactionId": f"photo{head_count}",
                "mutations": [{"key": "north/photo", "put": {"text": "x" * 1_100_000}}],
            }
            print(
                f"{head_count} stalled heads, counter commit of 1.1 MB:",
                str(lab.connect().call("RecordService/Commit", photo))[:130],
            )
        with CounterLoad(lab, ["north-01"]) as load:
            time.sleep(3)
            status = lab.get_status("south-01")
        print("expected: small counter commits succeed")
        print(f"actual: {load}")
        print(
            f"status: {status['health']}, refusedCount {status['counters']['refusedCount']}, "
            f"{status['counters']['message']}"
        )
        print(f"resident memory of north-01: {lab.get_memory_mib('VmRSS')['north-01']} MiB")
        return 2 * len(load.list_failures()) > len(load.replies)


run_script(check_for_bug)
