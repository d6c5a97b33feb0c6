# ruff: noqa: ANN201
"""M8, M4: with the witness cut from North, status reports isFailoverReady, but North cannot take over.

With --control the witness is not cut.
"""

import sys
import time

from namespace_cluster import Cluster, CounterLoad, observe_cluster, run_main


def main():
    cluster = Cluster()
    cluster.wait_until_healthy(20, "witness")
    load = CounterLoad(cluster)
    if "--control" not in sys.argv:
        print("Cutting the route between the witness and North")
        cluster.add_partition(["witness"], cluster.sites["north"])
    status = observe_cluster(cluster, load, 20)[-1]
    if not status.get("isFailoverReady"):
        print("Status names obstacles:", [site.get("takeoverObstacles") for site in status["sites"]])
        return 0
    print("Killing South")
    start_time = time.monotonic()
    cluster.kill_processes(cluster.sites["south"])
    observe_cluster(cluster, load, 35)
    gap_s = load.get_gaps(start_time)[-1]
    print("expected: isFailoverReady is false, or every key commits within 30 s of the loss of South")
    print(f"actual:   {status['health']}, isFailoverReady true; the longest gap is {gap_s:.1f} s")
    return int(gap_s > 30)


run_main(main)
