# ruff: noqa: ANN001, ANN201
"""With silent name servers, a starting node blocks on lookups of names that it has cached, and ignores SIGTERM.

--control: the name servers keep answering.
"""

import time

from namespace_cluster import NamespaceCluster, enter_namespaces
from operations_lab import run_main

HOST = "host-{port}.twinstore.test"


def check_termination(is_control):
    with NamespaceCluster({"peer_address": HOST, "client_address": HOST}) as cluster:
        cluster.start_processes()
        cluster.wait_until_healthy()
        for server in cluster.name_servers:
            server.is_answering = is_control
        cluster.kill_processes("north-01")
        cluster.start_processes("north-01")
        time.sleep(1)
        start_time = time.monotonic()
        cluster.processes["north-01"].terminate()
        exit_code = cluster.processes["north-01"].wait()
        exit_seconds = time.monotonic() - start_time
        print(f"expected: exit code 0 within 3 s of SIGTERM\nactual: {exit_code} after {exit_seconds:.1f} s")
        return exit_code == 0 and exit_seconds < 3


enter_namespaces()
run_main(check_termination)
