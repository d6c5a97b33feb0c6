# ruff: noqa: ANN001, ANN201, ANN202
"""A24, B14: one office's retry storm must not stop the other offices.

Disks are limited to 3 MB/s. One office sends commits on 260 connections per node, and resends a refused one after
50 ms instead of after Retry-After. Twenty other offices run 20 counter transactions a second in total: a Get and a
Commit, retried after Retry-After within 3 s. With --control the storm's office sends Gets instead of commits.
"""

import asyncio
import collections
import itertools
import json
import multiprocessing
import os
import random
import resource
import time

from lab_support import IS_CONTROL, Lab, run_script

STORM_CONNECTIONS_PER_NODE = 260
WARM_UP_S = 5
DURATION_S = 15
TRANSACTIONS_PER_SECOND = 20


async def open_connection(lab, node):
    host, port = lab.urls[node].removeprefix("https://").rsplit(":", 1)
    connection = await asyncio.open_connection(host, int(port), ssl=lab.tls_context)
    # A node closes a connection that sends no request within 10 s of its handshake.
    await send_request(lab, connection, "set-up", "GetRoutes", {})
    return connection


async def send_request(lab, connection, office, method, body):
    """Returns the HTTP status and the retry delay in seconds."""
    reader, writer = connection
    payload = json.dumps(body)
    writer.write(
        f"POST /twinstore.v1.RecordService/{method} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {lab.token}\r\n"
        f"Content-Type: application/json\r\nTwinstore-Office: {office}\r\nContent-Length: {len(payload)}\r\n\r\n"
        f"{payload}".encode()
    )
    status_line, *lines = (await reader.readuntil(b"\r\n\r\n")).decode().strip().split("\r\n")
    headers = dict(line.lower().split(": ", 1) for line in lines)
    await reader.readexactly(int(headers["content-length"]))
    return int(status_line.split()[1]), int(headers.get("twinstore-retry-after-ms", 100)) / 1000


def make_commit(transaction_id, value_bytes):
    mutation = {"key": f"state/{transaction_id}", "put": {"text": os.urandom(value_bytes // 2).hex()}}
    return {"transactionId": transaction_id, "mutations": [mutation]}


async def run_storm(lab, start_event):
    counts = collections.Counter()

    async def run_client(index, connection):
        for sequence in itertools.count():
            request = (
                ("Get", {"keys": ["state/a"]}) if IS_CONTROL else ("Commit", make_commit(f"s{index}-{sequence}", 3000))
            )
            while time.monotonic() < end_time:
                status, _ = await send_request(lab, connection, "storm", *request)
                counts[status] += 1
                await asyncio.sleep(0.05)
                if status == 200:
                    break
            else:
                return

    connections = []
    for _ in range(STORM_CONNECTIONS_PER_NODE // 20):
        connections += await asyncio.gather(*(open_connection(lab, node) for node in lab.nodes * 20))
    end_time = time.monotonic() + WARM_UP_S + DURATION_S + 4
    start_event.set()
    await asyncio.gather(*itertools.starmap(run_client, enumerate(connections)))
    print("attempts of the storm's office by HTTP status:", dict(counts), flush=True)


async def run_offices(lab):
    counts = collections.Counter()
    idle_connections = [await open_connection(lab, node) for node in lab.nodes * 30]
    start_event = multiprocessing.Event()
    storm = multiprocessing.Process(target=lambda: asyncio.run(run_storm(lab, start_event)), daemon=True)
    storm.start()
    if not start_event.wait(60):
        raise RuntimeError("the storm's connections did not open within 60 s")

    async def run_transaction(index):
        connection = idle_connections.pop(random.randrange(len(idle_connections)))
        deadline = time.monotonic() + 3
        requests = [("Get", {"keys": [f"state/t{index}"]}), ("Commit", make_commit(f"t{index}", 300))]
        while requests and time.monotonic() < deadline:
            status, retry_delay_s = await send_request(lab, connection, f"office{index % 20}", *requests[0])
            counts[requests[0][0], status] += 1
            if status == 200:
                requests.pop(0)
            else:
                await asyncio.sleep(retry_delay_s)
        idle_connections.append(connection)
        return not requests and time.monotonic() < deadline

    await asyncio.sleep(WARM_UP_S)
    tasks = []
    for index in range(DURATION_S * TRANSACTIONS_PER_SECOND):
        tasks.append(asyncio.create_task(run_transaction(index)))
        await asyncio.sleep(1 / TRANSACTIONS_PER_SECOND)
    results = await asyncio.gather(*tasks)
    storm.join(20)
    if storm.exitcode != 0:
        raise RuntimeError(f"the storm's process has exit code {storm.exitcode}")
    print("attempts of the other offices:", dict(counts))
    print(f"their transactions: {sum(results)} of {len(results)} succeeded")
    refused_fraction = counts["Get", 429] / (counts["Get", 429] + counts["Get", 200])
    print(f"their refused Gets: expected under 10%; actual {refused_fraction:.0%}")
    return refused_fraction >= 0.1


def check_fairness():
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--disk-mode", "modelled") as lab:
        for node in lab.nodes:
            lab.inject_fault("slow", f"node:{node}", "--disk-mb-s", 3)
        has_bug = asyncio.run(run_offices(lab))
        print("status:", lab.describe_health(lab.nodes[0]))
        return has_bug


run_script(check_fairness)
