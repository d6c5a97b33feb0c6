# ruff: noqa: ANN201
"""B2, B12: after an outage of South, one North node that cannot reach South keeps all of South out of service.

With --control the node has the same fault, and South has no outage.
"""

import sys
import time

from namespace_cluster import Cluster, CounterLoad, format_status, observe_cluster, run_main


def main():
    cluster = Cluster()
    cluster.wait_until_healthy(20, "witness")
    load = CounterLoad(cluster)
    print("Cutting north-01 from South")
    cluster.add_partition(["north-01"], cluster.sites["south"])
    observe_cluster(cluster, load, 5)
    if "--control" not in sys.argv:
        print("Stopping South's nodes for 3 s")
        cluster.kill_processes(cluster.nodes["south"])
        time.sleep(3)
        cluster.start_processes(cluster.nodes["south"])
    status = observe_cluster(cluster, load, 45)[-1]
    results = load.count_results(time.monotonic() - 5)
    print("expected: only north-01 is out of service, and commits have DURABILITY_TWO_SITES")
    print(f"actual:   {results}; {format_status(status)}")
    print("          nodes down:", [node["name"] for node in status["nodes"] if node["state"] != "COMPONENT_STATE_UP"])
    return int("DURABILITY_TWO_SITES" not in results)


run_main(main)
