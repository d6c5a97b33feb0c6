# ruff: noqa: ANN201
"""B8: a partial cut of the link makes the controller evict every copy of a volume, although both sites are intact.

The nodes that hold volume 1 lose their route to the other site. The default is copies_per_site = 1; --two-copies
sets 2. With --control the whole link is cut, which is a superset of that fault.
"""

import sys
import time

from namespace_cluster import Cluster, CounterLoad, format_status, observe_cluster, run_main


def main():
    cluster = Cluster(nodes_per_site=5) if "--two-copies" in sys.argv else Cluster(copies_per_site=1)
    cluster.wait_until_healthy(20, "witness")
    load = CounterLoad(cluster, keys_per_keyspace=60, interval_s=1)
    status = observe_cluster(cluster, load, 2, 2)[-1]
    nodes = [replica["disk"].rsplit("-", 1)[0] for replica in status["volumes"][0]["replicas"]]
    if "--control" in sys.argv:
        nodes = cluster.all_nodes
    print(f"Cutting {nodes} from the other site")
    pairs = {(node, peer) for node in nodes for peer in cluster.all_nodes if peer[:5] != node[:5]}
    start_time = time.monotonic()
    cluster.set_cuts(pairs | {(peer, node) for node, peer in pairs})
    status = observe_cluster(cluster, load, 40)[-1]
    gaps = load.get_gaps(start_time, needs_read=True)
    print("expected: every key is written and read within 30 s, because each site holds a current copy of every volume")
    print(
        f"actual:   {sum(gap > 30 for gap in gaps)} of {len(gaps)} keys exceed 30 s; the longest gap is "
        f"{gaps[-1]:.1f} s"
    )
    print(f"          {status['counters']['message']}; {format_status(status)}")
    return int(gaps[-1] > 30)


run_main(main)
