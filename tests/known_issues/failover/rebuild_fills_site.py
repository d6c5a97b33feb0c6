# ruff: noqa: ANN001, ANN201
"""B11: the rebuild of failed disk groups fills their site's other disks, and then both sites refuse puts and adds.

By default two of North's four groups fail with disks about 60% full. With --one-group, one fails at about 78%.
--file-systems gives each disk its own file system, so that writes meet ENOSPC. It needs about 4 GB of memory.
With --control all four groups fail, which is a superset of that fault.
"""

import subprocess
import sys
import time

from namespace_cluster import BINARY, Cluster, CounterLoad, SetupError, format_status, observe_cluster, run_main


def format_usage(status):
    return ", ".join(
        f"{disk['name']} {100 * int(disk['usedBytes']) // int(disk['capacityBytes'])}%"
        for disk in status["disks"]
        if int(disk.get("capacityBytes", 0))
    )


def store_records(cluster, data_mb):
    subprocess.run(
        [
            BINARY.with_name("twinstore-lab"),
            "fill",
            "--config",
            cluster.directory / "client.json",
            "--megabytes",
            str(data_mb),
            "--concurrency",
            "2",
        ],
        check=True,
    )
    time.sleep(5)
    if not cluster.wait_until_healthy(60):
        raise SetupError(f"not healthy after the fill: {format_status(cluster.get_status())}")


def main():
    group_count, data_mb = (1, 510) if "--one-group" in sys.argv else (2, 375)
    cluster = Cluster(capacity_mib=400, volume_count=16, has_own_file_systems="--file-systems" in sys.argv)
    store_records(cluster, data_mb)
    load = CounterLoad(cluster)
    print(format_usage(observe_cluster(cluster, load, 5)[-1]))
    nodes = cluster.nodes["north"][: 4 if "--control" in sys.argv else group_count]
    print(f"Failing the disk groups of {nodes}")
    start_time = time.monotonic()
    cluster.set_disk_faults(nodes, {"is_failed": True})
    for _ in range(5):
        status = observe_cluster(cluster, load, 10, 10)[-1]
        print("        ", format_usage(status))
    gaps = load.get_gaps(start_time)
    print("expected: every key commits within 30 s, because South is intact and has room")
    print(
        f"actual:   {sum(gap > 30 for gap in gaps)} of {len(gaps)} keys exceed 30 s; the longest gap is "
        f"{gaps[-1]:.1f} s"
    )
    print("         ", status["counters"]["message"])
    return int(gaps[-1] > 30)


if __name__ == "__main__":
    run_main(main)
