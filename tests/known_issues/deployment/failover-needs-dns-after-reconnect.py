# ruff: noqa: ANN001, ANN201
"""Without DNS, a 7 s network interruption at the witness ends failover, although no process restarts.

All peer addresses are DNS names. The name servers stop, the witness's etcd traffic is dropped for 7 s, and 15 s
later North is lost.

--control: the name servers keep answering.
"""

import re
import subprocess
import time

from namespace_cluster import NORTH, NamespaceCluster, enter_namespaces, set_dropped_packets
from operations_lab import run_main, wait_until

HOST = "host-{port}.twinstore.test"


def list_witness_etcd_ports():
    """The witness's etcd peer port, and the source ports of the connections that it has dialled."""
    sockets = subprocess.run(["ss", "-Htanp"], capture_output=True, text=True, check=True).stdout
    process_id = re.search(r"LISTEN.*:7252 .*pid=(\d+),", sockets)[1]
    return ["7252", *re.findall(rf":(\d+) +\S+:72\d2 .*pid={process_id},", sockets)]


def check_failover(is_control):
    with NamespaceCluster({"peer_address": HOST, "etcd_peer_address": HOST}) as cluster:
        cluster.start_processes()
        cluster.wait_until_healthy()
        for server in cluster.name_servers:
            server.is_answering = is_control
        ports = ",".join(list_witness_etcd_ports())
        set_dropped_packets(f"tcp sport {{{ports}}}", f"tcp dport {{{ports}}}")
        time.sleep(7)
        set_dropped_packets()
        time.sleep(15)
        status = cluster.get_status()
        print(f"15 s after the interruption: {status['health']}, isFailoverReady={status.get('isFailoverReady')}")
        cluster.kill_processes(*NORTH)
        start_time = time.monotonic()
        is_served = wait_until(lambda: cluster.run_command("put north/after 2").returncode == 0, 45)
        print("expected: a commit succeeds within 30 s of North's loss")
        print(f"actual: {'one' if is_served else 'none'} succeeded after {time.monotonic() - start_time:.1f} s")
        return bool(is_served)


enter_namespaces()
run_main(check_failover)
