# ruff: noqa: ANN201
"""F2: after a 30 s outage of North, with copies_per_site = 1 and file systems about 60% full, service stays down for
minutes.

With --control the file systems are about a third full. --long waits 300 s instead of 120 s.
"""

import sys

from namespace_cluster import Cluster, CounterLoad, format_status, observe_cluster, run_main
from rebuild_fills_site import format_usage, store_records


def main():
    timeout_s = 300 if "--long" in sys.argv else 120
    cluster = Cluster(copies_per_site=1, capacity_mib=300, volume_count=16, has_own_file_systems=True)
    store_records(cluster, 250 if "--control" in sys.argv else 570)
    load = CounterLoad(cluster)
    print(format_usage(observe_cluster(cluster, load, 2, 2)[-1]))
    print("Killing North")
    cluster.kill_processes(cluster.sites["north"])
    observe_cluster(cluster, load, 30, 10)
    print("Starting North")
    cluster.start_processes(cluster.sites["north"])
    for _ in range(timeout_s // 10):
        status = observe_cluster(cluster, load, 10, 10)[-1]
        print("        ", format_usage(status))
        if status["health"] == "HEALTH_OK":
            break
    print(f"expected: HEALTH_OK within {timeout_s} s of the end of the fault")
    print(f"actual:   {format_status(status)}")
    print("         ", status["counters"]["message"])
    return int(status["health"] != "HEALTH_OK")


run_main(main)
