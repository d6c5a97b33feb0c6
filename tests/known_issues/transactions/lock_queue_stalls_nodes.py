# ruff: noqa: ANN001, ANN201
"""A2, B14, G17: contention on one record must not stall nodes, or fail the transactions of other keyspaces.

No fault is injected. Each of COUNTER_COUNT counters sends ONE small Commit, evenly spread over 2 s: a condition on a
shared rules record, and a returnValue add to a sequence under the same tag. Most are expected to get a busy refusal.
With --control the rules record has another tag; the contention on the sequence is the same.
"""

import asyncio
import json
import resource
import threading
import time
import uuid
from collections import Counter

from lab_support import IS_CONTROL, Lab, compute_xxh64, run_script

COUNTER_COUNT = 3800
BURST_DURATION_S = 2
VOLUME_COUNT = 8
TIMEOUT_S = 3
RULES_KEY = "north/{policy}/rules" if IS_CONTROL else "north/{plates}/rules"
SEQUENCE_KEY = "north/{plates}/sequence"
assert compute_xxh64("policy") % VOLUME_COUNT != compute_xxh64("plates") % VOLUME_COUNT


async def send_commit(lab, index, reader, writer):
    """Returns the HTTP status, or "no reply" if none arrives within 2 s after the request's deadline."""
    body = json.dumps(
        {
            "transactionId": f"plate-{index}",
            "conditions": [{"key": RULES_KEY, "version": "0"}],
            "mutations": [{"key": SEQUENCE_KEY, "add": {"delta": "1", "returnValue": True}}],
        }
    )
    await asyncio.sleep(BURST_DURATION_S * index / COUNTER_COUNT)
    writer.write(
        f"POST /twinstore.v1.RecordService/Commit HTTP/1.1\r\nHost: localhost\r\nAuthorization: Bearer {lab.token}\r\n"
        f"Content-Type: application/json\r\nContent-Length: {len(body)}\r\n\r\n{body}".encode()
    )
    try:
        return (await asyncio.wait_for(reader.readline(), TIMEOUT_S + 2)).split()[1].decode()
    except TimeoutError:
        return "no reply"
    except (OSError, IndexError):
        return "closed"


async def open_connection(lab, index, semaphore):
    """Makes one request, so that the node keeps the connection open for 300 s."""
    host, port = lab.urls[lab.nodes[index % len(lab.nodes)]].removeprefix("https://").split(":")
    async with semaphore:
        reader, writer = await asyncio.open_connection(host, int(port), ssl=lab.tls_context)
        writer.write(b"GET /healthz HTTP/1.1\r\nHost: localhost\r\n\r\n")
        await reader.readuntil(b"\r\n\r\n")
        await reader.readline()
    return reader, writer


async def send_burst(lab, probe_threads):
    semaphore = asyncio.Semaphore(32)
    connections = await asyncio.gather(*(open_connection(lab, index, semaphore) for index in range(COUNTER_COUNT)))
    await asyncio.sleep(2)
    for thread in probe_threads:
        thread.start()
    statuses = await asyncio.gather(*(send_commit(lab, index, *pair) for index, pair in enumerate(connections)))
    for _, writer in connections:
        writer.transport.abort()
    return Counter(statuses)


def send_probes(lab, node, stop_event, replies):
    while not stop_event.wait(0.05):
        name = uuid.uuid4().hex
        request = {"transactionId": name, "mutations": [{"key": f"south/probe/{name}", "put": {"text": "value"}}]}
        replies.append(lab.send_request(node, "Commit", request))


def check_burst():
    with Lab("--disks-per-node", 1, "--volumes", VOLUME_COUNT, "--link-rtt-ms", 2) as lab:
        stop_event, replies = threading.Event(), []
        threads = [threading.Thread(target=send_probes, args=(lab, node, stop_event, replies)) for node in lab.nodes]
        try:
            statuses = asyncio.run(send_burst(lab, threads))
            time.sleep(15)
        finally:
            stop_event.set()
        for thread in threads:
            thread.join()
        events = lab.run_cli_command("events", "--home-site", "south").stdout.splitlines()
        evictions = [line for line in events if "unreachable" in line]
        unanswered_count = sum(reply.code == "broken" for reply in replies)
        print(f"burst, by HTTP status: {dict(statuses)}")
        print(f"commits to the keyspace south: {dict(Counter(reply.code for reply in replies))}")
        print(f"of those, unanswered 2 s after their deadline: expected 0; actual {unanswered_count}")
        print(f"evictions: expected 0; actual {len(evictions)}")
        if evictions:
            print(*events[events.index(evictions[0]) :][:10], sep="\n")
        return unanswered_count > 0


resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
run_script(check_burst)
