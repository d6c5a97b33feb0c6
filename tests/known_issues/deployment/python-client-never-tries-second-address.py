# ruff: noqa: ANN001, ANN201
"""The nodes' names have an IPv6 and an IPv4 address. While IPv6 packets are dropped, the Python client never connects.

The round trip over IPv4 is 4 ms.

--control: IPv6 connections are refused instead of dropped.
"""

import time

from namespace_cluster import NamespaceCluster, enter_namespaces, set_dropped_packets, start_latency_proxies
from operations_lab import Put, TwinstoreError, run_main


def check_fallback(is_control):
    with NamespaceCluster({"client_address": "host-{port}.twinstore.test"}, ("::1", "127.0.0.1")) as cluster:
        start_latency_proxies(cluster, delay_seconds=0.002)
        cluster.start_processes()
        cluster.wait_until_healthy()
        if not is_control:
            set_dropped_packets("meta nfproto ipv6")
        with cluster.create_client(home_site="north") as client:
            start_time, errors = time.monotonic(), []
            while time.monotonic() - start_time < 35:
                try:
                    client.commit([Put("north/after", 2)])
                    break
                except TwinstoreError as error:
                    errors.append(error)
            gap_seconds = time.monotonic() - start_time
        result = cluster.run_command("put north/probe 3")
        print("expected: the clients commit over IPv4")
        print(f"actual: {len(errors)} consecutive Python commits failed in {gap_seconds:.1f} s: {errors[-1:]}")
        print(f"  `twinstore put` exited with {result.returncode}: {result.stdout.strip()}")
        return gap_seconds < 30 and result.returncode == 0


enter_namespaces()
run_main(check_fallback)
