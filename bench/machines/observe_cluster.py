#!/usr/bin/env python3
"""Record every node's statistics and the cluster's events once a second, until killed."""

import argparse
import statistics
import time
from collections import defaultdict
from pathlib import Path
from typing import Any

from cluster_api import Cluster
from records import append_record, sleep_until

INTERVAL_S = 1


def record_nodes(cluster: Cluster, output: Path) -> None:
    nodes = cluster.call_method("MonitorService/GetStatistics", {}).get("nodes", [])
    sample_time = time.time()
    disks = defaultdict(list)
    for disk in cluster.get_status().get("disks", []):
        disks[disk["node"]].append(disk)
    for node in nodes:
        counters: dict[str, Any] = next(
            (item for item in node.get("priorities", []) if item["priority"] == "counter"), {}
        )
        node_disks = disks[node["name"]] or [{}]
        append_record(
            output,
            "node",
            name=node["name"],
            time=sample_time,
            request_count=sum(map(int, counters.get("latencyCounts", []))),
            latency_sum_ms=counters.get("latencySumMs", 0),
            refused_count=int(counters.get("refusedCount", 0)),
            loop_delay_ms=node.get("cpuDelayMs", 0),
            disk_delay_ms=node.get("diskDelayMs", 0),
            sync_ms=statistics.median(disk.get("syncLatencyUs", 0) for disk in node_disks) / 1000,
            copy_count=sum(disk.get("replicaCount", 0) for disk in node_disks),
            fetched_bytes=int(node.get("resyncFetchedBytes", 0)),
            link_bytes=int(node.get("resyncLinkSentBytes", 0)),
            repair_limit=node.get("resyncLimit", ""),
        )


def record_events(cluster: Cluster, output: Path, after_revision: int) -> int:
    """Return the revision of the last event."""
    for event in cluster.call_method("AdminService/ListEvents", {"afterRevision": after_revision}).get("events", []):
        append_record(output, "event", time=int(event["timeMicros"]) / 1e6, code=event["code"], text=event["message"])
        after_revision = int(event["mapRevision"])
    return after_revision


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the cluster's client.json")
    parser.add_argument("--surviving-site", default="south", help="its last node answers the requests")
    parser.add_argument("--output", type=Path, required=True)
    arguments = parser.parse_args()
    cluster = Cluster(arguments.config, arguments.surviving_site)
    revision = 0
    while True:
        next_time = time.time() + INTERVAL_S
        try:
            record_nodes(cluster, arguments.output)
            revision = record_events(cluster, arguments.output, revision)
        except OSError as error:
            print(f"no sample at {time.time():.1f}: {error}", flush=True)
        sleep_until(next_time)


if __name__ == "__main__":
    main()
