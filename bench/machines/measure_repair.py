#!/usr/bin/env python3
"""Run the registry workload, and measure a repair that a fault on other machines causes meanwhile.

The times are seconds from the start of this script. Other options go to `twinstore-lab workload`, which must be in
PATH. The exit code is 1 if the repair did not finish or the history has an anomaly.
"""

import argparse
import itertools
import json
import signal
import statistics
import subprocess
import sys
import time
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster_api import Cluster, has_full_redundancy

WARM_UP_S = 5
PHASE_S = 30
POLL_INTERVAL_S = 0.5


@dataclass
class Sample:
    time_s: float
    is_repaired: bool
    copy_counts: list[int]
    estimate_s: int
    # By node, since its start.
    fetched_bytes: dict[str, int]
    link_bytes: dict[str, int]
    # The sources that have data waiting for the link.
    link_source_count: int
    # The means over all nodes of the delays in the event loop and at the slowest disk.
    cpu_delay_ms: float
    disk_delay_ms: float


def take_sample(cluster: Cluster, start_time: float) -> Sample:
    summary = cluster.get_status().get("summary", {})
    copy_counts = summary.get("countByHealthyCopies", [])
    time_s = time.monotonic() - start_time
    nodes = cluster.call_method("MonitorService/GetStatistics", {})["nodes"]
    return Sample(
        time_s,
        has_full_redundancy(summary),
        copy_counts,
        int(summary.get("repair", {}).get("remainingSeconds", 0)),
        {node["name"]: int(node.get("resyncFetchedBytes", 0)) for node in nodes},
        {node["name"]: int(node.get("resyncLinkSentBytes", 0)) for node in nodes},
        sum(node.get("resyncLimit") == "link" for node in nodes),
        statistics.fmean(node.get("cpuDelayMs", 0) for node in nodes),
        statistics.fmean(node.get("diskDelayMs", 0) for node in nodes),
    )


def follow_repair(cluster: Cluster, workload: subprocess.Popen[str], timeout_s: float) -> list[Sample]:
    """Sample until every volume has all its copies, and begin a phase of `workload` every PHASE_S."""
    start_time = time.monotonic()
    samples: list[Sample] = []
    phase_count = 0
    while not (samples and samples[-1].is_repaired) and (elapsed_s := time.monotonic() - start_time) < timeout_s:
        if elapsed_s >= phase_count * PHASE_S:
            workload.send_signal(signal.SIGUSR1)
            phase_count += 1
        try:
            samples.append(take_sample(cluster, start_time))
        except OSError as error:
            print(f"no sample at {elapsed_s:.1f} s: {error}")
        time.sleep(POLL_INTERVAL_S)
    return samples


def count_added_mb(before: dict[str, int], after: dict[str, int]) -> float:
    return sum(max(0, after[name] - before[name]) for name in before.keys() & after.keys()) / 1e6


def print_samples(samples: list[Sample], row_count: int) -> None:
    last = samples[-1]
    rows = [*samples[: -1 : max(1, len(samples) // row_count)], last]
    for previous, row in itertools.pairwise(rows):
        interval = [sample for sample in samples if previous.time_s < sample.time_s <= row.time_s]
        interval_s = row.time_s - previous.time_s
        print(
            f"{row.time_s:6.1f} s  link {count_added_mb(previous.link_bytes, row.link_bytes) / interval_s:5.0f} MB/s  "
            f"from {statistics.fmean(sample.link_source_count for sample in interval):4.1f} nodes  "
            f"fetched {count_added_mb(previous.fetched_bytes, row.fetched_bytes) / interval_s:5.0f} MB/s  "
            f"left {last.time_s - row.time_s:4.0f} s, estimate {row.estimate_s:4}  "
            f"delay: CPU {statistics.fmean(sample.cpu_delay_ms for sample in interval):4.1f} ms, "
            f"disk {statistics.fmean(sample.disk_delay_ms for sample in interval):4.1f} ms  {row.copy_counts}"
        )
    state = "Full redundancy after" if last.is_repaired else "Unfinished after"
    link_mb = count_added_mb(samples[0].link_bytes, last.link_bytes)
    fetched_mb = count_added_mb(samples[0].fetched_bytes, last.fetched_bytes)
    print(f"{state} {last.time_s:.1f} s; {fetched_mb:.0f} MB fetched, {link_mb:.0f} MB across the link")


def print_phases(results: dict[str, Any]) -> None:
    names = ["warm-up", "healthy", "outage"]
    for index, phase in enumerate(results["workload"]["phases"]):
        counter = phase["classes"]["counter"]
        print(
            f"{names[index] if index < len(names) else 'repair':8} {phase['duration_s']:5.1f} s  "
            f"p50 {counter['p50_ms'] or float('inf'):6.1f} ms  p99 {counter['p99_ms'] or float('inf'):6.1f} ms  "
            f"failed {counter['scheduled_count'] - counter['succeeded_count']} of {counter['scheduled_count']}"
        )


def print_events(cluster: Cluster, after_revision: int, repair_wall_time: float) -> None:
    events = cluster.call_method("AdminService/ListEvents", {"afterRevision": after_revision}).get("events", [])
    times: dict[str, list[float]] = {}
    for event in events:
        times.setdefault(event["code"], []).append(int(event["timeMicros"]) / 1e6 - repair_wall_time)
    for code, offsets in times.items():
        print(f"{len(offsets):3} {code} from {offsets[0]:.1f} to {offsets[-1]:.1f} s")


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", type=Path, required=True, help="the cluster's client.json")
    parser.add_argument("--surviving-site", default="south", help="the site that answers status requests")
    parser.add_argument("--fault-s", type=float, required=True, help="when the healthy phase ends")
    parser.add_argument("--repair-s", type=float, required=True, help="when the repair can begin")
    parser.add_argument("--timeout-s", type=float, default=400, help="from --repair-s")
    parser.add_argument("--row-count", type=int, default=15, help="of the timeline")
    arguments, workload_options = parser.parse_known_args()
    start_time = time.monotonic()
    cluster = Cluster(arguments.config, arguments.surviving_site)
    revision = int(cluster.get_status()["mapRevision"])
    command = ["twinstore-lab", "workload", "--config", arguments.config, "--json", "--duration-s", "1000000"]
    workload = subprocess.Popen(
        [*command, *workload_options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True
    )
    try:
        assert workload.stderr is not None
        # SIGUSR1 would end the workload before it logs this line.
        if "running for" not in (line := workload.stderr.readline()):
            raise SystemExit(f"the workload did not start: {line}")
        for phase_end_time in (time.monotonic() + WARM_UP_S, start_time + arguments.fault_s):
            time.sleep(max(0, phase_end_time - time.monotonic()))
            workload.send_signal(signal.SIGUSR1)
        time.sleep(max(0, start_time + arguments.repair_s - time.monotonic()))
        repair_wall_time = time.time()
        samples = follow_repair(cluster, workload, arguments.timeout_s)
    finally:
        workload.send_signal(signal.SIGINT)
    print_samples(samples, arguments.row_count)
    print_events(cluster, revision, repair_wall_time)
    output, log = workload.communicate()
    print_phases(json.loads(output))
    print("The history is valid" if workload.returncode == 0 else f"The workload failed: {log}{output[-1000:]}")
    return 0 if workload.returncode == 0 and samples[-1].is_repaired else 1


if __name__ == "__main__":
    sys.exit(main())
