# ruff: noqa: ANN001, ANN201
"""One office floods with one kind of counter call, beside other offices' counters, batch work and a backup.

It repeats cells of tests/sim/office_flood_test.cc on real processes: FLOOD=KIND selects one, and SITE_LOSS=1 adds the
loss of North. With --control, there is no flood.
"""

import base64
import json
import os
import random
import time
import uuid

from lab_fixture import IS_CONTROL, Lab, make_commit, make_put, run_script
from load_generator import Load, count_failures, divide_cpus, print_summary, run_counter_transaction

DURATION_S = 15
NODES = ("south-01", "south-02")
LARGE_VALUE = base64.b64encode(os.urandom(8 << 20)).decode()


def make_get(key_count):
    return json.dumps({"keys": [f"north/absent/{index}" for index in range(key_count)]}).encode()


def make_repeated_commit(mutations):
    """Returns a function that makes a body with a new id."""
    suffix = json.dumps({"mutations": mutations}).encode()[1:]
    return lambda: f'{{"transactionId": "{uuid.uuid4().hex}", '.encode() + suffix


# The method, the body or its maker, the calls in progress and the nodes.
FLOODS = {
    "medium-gets": ("Get", make_get(450), 300, NODES[:1]),
    "many-key-gets": ("Get", make_get(10_000), 100, NODES),
    "large-gets": ("Get", b'{"keys": ["north/large"]}', 40, NODES),
    "many-key-commits": (
        "Commit",
        make_repeated_commit([make_put(f"north/many/{index}", "x" * 1000) for index in range(10_000)]),
        12,
        NODES,
    ),
    "large-commits": (
        "Commit",
        make_repeated_commit([{"key": "north/large", "put": {"data": LARGE_VALUE}}]),
        12,
        NODES,
    ),
}


async def send_flood_request(client):
    method, body, _, nodes = FLOODS[os.environ.get("FLOOD", "medium-gets")]
    body = body() if callable(body) else body
    await client.send_request("flood", random.choice(nodes), method, body, office="flooding", parses=False)


async def run_transaction(client):
    await run_counter_transaction(client, random.choice(NODES))


async def commit_batch(client):
    body = make_commit(*(make_put(f"south/batch/{uuid.uuid4().hex}", "x" * 300) for _ in range(100)))
    await client.send_request("batch", random.choice(NODES), "Commit", body, "batch", 10_000, "renewals")


def check():
    options = f"--nodes-per-site 2 --disk-groups 2 --volumes 4 --disk-mode modelled --cpus {divide_cpus(3)}"
    with Lab(f"{options} --link-rtt-ms 4 --link-mbit 800", spreads_requests=True) as lab:
        lab.commit_mutations({"key": "north/large", "put": {"data": LARGE_VALUE}})
        lab.start_continuous_backup()
        counters = Load(lab, DURATION_S + 2, run_transaction, rate=100)
        time.sleep(2)
        concurrency = 0 if IS_CONTROL else FLOODS[os.environ.get("FLOOD", "medium-gets")][2]
        flood = Load(lab, DURATION_S, send_flood_request, concurrency=concurrency)
        batches = Load(lab, DURATION_S, commit_batch, rate=5)
        time.sleep(DURATION_S / 2)
        if os.environ.get("SITE_LOSS"):
            lab.inject_fault("kill", "site:north")
        time.sleep(DURATION_S / 2 - 1)
        lag_s = time.time() - lab.list_restorable_periods()[-1][1] / 1e6
        counter_samples, batch_samples = counters.collect_samples(), batches.collect_samples()
        print_summary(counter_samples + batch_samples + flood.collect_samples())
        print(f"the backup lags by {lag_s:.0f} s; {lab.describe_health(NODES[0])}")
        return (
            count_failures(counter_samples) > len(counter_samples) / 1000
            or count_failures(batch_samples) > len(batch_samples) / 2
        )


run_script(check)
