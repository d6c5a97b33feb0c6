# ruff: noqa: ANN001, ANN201
"""B8, M4, M6: the link drops only full-size packets. Heartbeats pass, mirroring does not, and nothing fails over.

With --control the link keeps its MTU of 1500.
"""

import os
import random
import sys
import threading
import time
import uuid

from namespace_cluster import KEYSPACES, Cluster, CounterLoad, format_status, observe_cluster, run_main


def write_records(cluster):
    """Commits transactions of six 300-byte records."""
    while True:
        keyspace = random.choice(KEYSPACES)
        mutations = [
            {"key": f"{keyspace}/{uuid.uuid4().hex}", "put": {"text": os.urandom(150).hex()}} for _ in range(6)
        ]
        connection = cluster.open_connection(random.choice(cluster.all_nodes))
        cluster.send_request(
            connection, "RecordService/Commit", {"transactionId": uuid.uuid4().hex, "mutations": mutations}
        )
        connection.close()
        time.sleep(0.3)


def main():
    cluster = Cluster()
    cluster.wait_until_healthy(20, "witness")
    load = CounterLoad(cluster)
    for _ in range(16):
        threading.Thread(target=write_records, args=(cluster,), daemon=True).start()
    observe_cluster(cluster, load, 5)
    start_time = time.monotonic()
    if "--control" not in sys.argv:
        print("Lowering the MTU of the link from 1500 to 1400")
        cluster.run_ip_commands(None, ["link set link-north mtu 1400", "link set link-south mtu 1400"])
    status = observe_cluster(cluster, load, 60)[-1]
    gaps = load.get_gaps(start_time)
    print("expected: every key commits within 30 s, if necessary in one site")
    print(f"actual:   gaps of {gaps[0]:.1f} to {gaps[-1]:.1f} s; {format_status(status)}")
    print("         ", status.get("counters"))
    return int(gaps[-1] > 30)


run_main(main)
