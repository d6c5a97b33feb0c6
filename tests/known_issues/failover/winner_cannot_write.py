# ruff: noqa: ANN201
"""B8, B11: a site with one working disk group wins a link cut, so no write commits. The other site could serve.

Each site has three nodes in two disk groups. North loses its second group, one South disk fails, and the link is cut.
With --drained, South is drained beforehand instead of losing a disk. With --control, South is left alone.
"""

import sys
import time

from namespace_cluster import Cluster, CounterLoad, SetupError, format_status, observe_cluster, run_main


def main():
    cluster = Cluster(nodes_per_site=3, disk_groups=2)
    cluster.wait_until_healthy(20, "witness")
    load = CounterLoad(cluster)
    if "--drained" in sys.argv:
        print(cluster.run_cli_command("site", "drain", "south"))
    elif "--control" not in sys.argv:
        cluster.set_disk_faults(["south-01"], {"is_failed": True})
    cluster.set_disk_faults(["north-02"], {"is_failed": True})
    status = observe_cluster(cluster, load, 10)[-1]
    obstacles = {site["name"]: site.get("takeoverObstacles") for site in status["sites"]}
    print(f"Cutting the link; takeoverObstacles: {obstacles}")
    if obstacles["south"]:
        raise SetupError("South is not ready to take over")
    start_time = time.monotonic()
    cluster.set_link_cut(True)
    status = observe_cluster(cluster, load, 35)[-1]
    gaps = load.get_gaps(start_time)
    print("expected: South wins, and every key commits within 30 s")
    print(f"actual:   gaps of {gaps[0]:.1f} to {gaps[-1]:.1f} s; {format_status(status)}")
    return int(gaps[-1] > 30)


run_main(main)
