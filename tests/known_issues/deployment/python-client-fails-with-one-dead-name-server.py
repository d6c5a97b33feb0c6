# ruff: noqa: ANN001, ANN201
"""A site is lost together with the first of two name servers. The Python client never fails over.

The client addresses are DNS names, and the round trip is 4 ms. The second name server answers throughout.

--control: the first name server survives.
"""

import time

from namespace_cluster import NORTH, NamespaceCluster, enter_namespaces, start_latency_proxies
from operations_lab import Put, TwinstoreError, run_main

OBSERVATION_SECONDS = 45


def check_failover(is_control):
    with NamespaceCluster({"client_address": "host-{port}.twinstore.test"}) as cluster:
        start_latency_proxies(cluster, delay_seconds=0.002)
        cluster.start_processes()
        cluster.wait_until_healthy()
        with cluster.create_client(home_site="north") as client:
            client.commit([Put("north/before", 1)])
            cluster.name_servers[0].is_answering = is_control
            cluster.kill_processes(*NORTH)
            start_time, errors = time.monotonic(), []
            while time.monotonic() - start_time < OBSERVATION_SECONDS:
                try:
                    client.commit([Put("north/after", 2)])
                    break
                except TwinstoreError as error:
                    errors.append(error)
            gap_seconds = time.monotonic() - start_time
        cluster.run_command("put north/probe 3 --home-site south", expected_exit_code=0)
        print("expected: a commit succeeds within 30 s; `twinstore put` shows that South serves")
        print(f"actual: {len(errors)} consecutive commits failed in {gap_seconds:.1f} s: {errors[-1:]}")
        return gap_seconds < 30


enter_namespaces()
run_main(check_failover)
