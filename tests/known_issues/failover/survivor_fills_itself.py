# ruff: noqa: ANN201
"""F1, M8, B11: with copies_per_site = 1 and disks over half full, the survivor of a site loss fills itself and
refuses writes.

With --control the disks are about a third full.
"""

import sys
import time

from namespace_cluster import Cluster, CounterLoad, format_status, observe_cluster, run_main
from rebuild_fills_site import format_usage, store_records


def main():
    cluster = Cluster(
        copies_per_site=1, capacity_mib=300, volume_count=16, has_own_file_systems="--file-systems" in sys.argv
    )
    store_records(cluster, 250 if "--control" in sys.argv else 570)
    load = CounterLoad(cluster)
    initial_status = observe_cluster(cluster, load, 5)[-1]
    print(format_usage(initial_status))
    print("Killing North")
    start_time = time.monotonic()
    cluster.kill_processes(cluster.sites["north"])
    for _ in range(5):
        status = observe_cluster(cluster, load, 10, 10)[-1]
        print("        ", format_usage(status))
    gaps = load.get_gaps(start_time)
    print(f"before:   {format_status(initial_status)}")
    print("expected: every key keeps committing in South, with gaps under 30 s")
    print(
        f"actual:   {sum(gap > 30 for gap in gaps)} of {len(gaps)} keys exceed 30 s; the longest gap is "
        f"{gaps[-1]:.1f} s"
    )
    print("         ", status["counters"]["message"])
    return int(gaps[-1] > 30)


run_main(main)
