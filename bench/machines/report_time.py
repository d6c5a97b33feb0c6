#!/usr/bin/env python3
"""Print Markdown tables of where the time went, from the records of a run on several machines."""

import argparse
import itertools
import math
import statistics
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable
from dataclasses import dataclass, field
from pathlib import Path

from records import Record, read_records

# A node has finished a repair once it has fetched this share of its bytes. The rest is the log of live writes.
REPAIR_FRACTION = 0.995
MIN_REPAIR_BYTES = 10e6
LAST_MACHINE_COUNT = 3
# A machine's samples count if its node ran for this share of the phase.
MIN_RUNNING_FRACTION = 0.5

Figures = dict[str, float]


@dataclass
class Phase:
    name: str
    # One for each load generator.
    results: list[Record]
    start: float
    end: float
    # By node, in seconds from `start`. Empty for a phase of steady load.
    finish_times: Figures = field(default_factory=dict)
    # By node, until 90% of the nodes have finished.
    machines: dict[str, Figures] = field(default_factory=dict)
    # The highest percentage of steal on a machine that runs no node, such as a generator's.
    other_steal: float = 0

    def collect_figure(self, name: str) -> list[float]:
        return [figures[name] for figures in self.machines.values() if name in figures]


def get_percentile(values: Iterable[float], fraction: float) -> float:
    ordered = sorted(values)
    return ordered[math.ceil(fraction * len(ordered)) - 1] if ordered else math.nan


def get_mean(values: list[float]) -> float:
    return statistics.fmean(values) if values else math.nan


def format_number(value: float) -> str:
    if math.isnan(value):
        return "-"
    return "failed" if math.isinf(value) else f"{value:,.{0 if value >= 10 else 1 if value >= 2 else 2}f}"


def format_spread(values: Iterable[float]) -> str:
    values = list(values)
    return "; ".join(format_number(get_percentile(values, fraction)) for fraction in (0.5, 0.9, 1)) if values else ""


def group_by_name(records: list[Record]) -> dict[str, list[Record]]:
    groups = defaultdict(list)
    for record in records:
        groups[record["name"]].append(record)
    return groups


def sum_increases(samples: list[Record], name: str) -> list[float]:
    """Return the running total of the counter `name`, which a restart resets, at each of `samples`."""
    pairs = itertools.pairwise(sample[name] for sample in samples)
    return list(itertools.accumulate((new - old if new >= old else new for old, new in pairs), initial=0))


def sum_changes(samples: list[Record]) -> defaultdict[str, float]:
    total: defaultdict[str, float] = defaultdict(float)
    for sample in samples:
        for name, change in sample["changes"].items():
            total[name] += change
    total["cpu"] = sum(seconds for name, seconds in total.items() if name.startswith("cpu."))
    return total


def measure_steal(samples: list[Record]) -> float:
    total = sum_changes(samples)
    return 100 * total["cpu.steal"] / total["cpu"]


def summarize_machine(samples: list[Record]) -> Figures:
    """Return percentages of the machine's CPU time and of its event loops' time, and rates."""
    total = sum_changes(samples)
    elapsed_s = sum(sample["end"] - sample["start"] for sample in samples)
    if total["loop.elapsed"] <= MIN_RUNNING_FRACTION * elapsed_s:
        return {}
    cpu_s = total["cpu"]
    seconds = {
        "computing": total["loop.user"] + total["worker.user"] + total["worker.system"],
        "sending": total["loop.system"] + total["bulk.user"] + total["bulk.system"],
        "storing": total["disk.user"] + total["disk.system"],
        "iowait": total["cpu.iowait"],
        "steal": total["cpu.steal"],
        "idle": total["cpu.idle"],
    }
    seconds["outside"] = cpu_s - sum(seconds.values())
    seconds |= {name: value for name, value in total.items() if name.startswith("process.")}
    figures = {name: 100 * value / cpu_s for name, value in seconds.items()}
    for state in ("user", "system", "queued"):
        figures[f"loop_{state}"] = 100 * total[f"loop.{state}"] / total["loop.elapsed"]
    figures["loop_busy"] = figures["loop_user"] + figures["loop_system"] + figures["loop_queued"]
    figures["loop_asleep"] = max(0, 100 - figures["loop_busy"])
    figures["device_busy"] = 100 * total["device.busy"] / elapsed_s
    figures["written_mb_s"] = total["device.written_bytes"] / elapsed_s / 1e6
    # A tunnel carries the same traffic on a second interface, in fewer packets and with its own headers.
    for name, unit in (("tx_bytes", 1e6), ("tx_packets", 1e3)):
        counts = [count for key, count in total.items() if key.startswith(f"network.{name}.")]
        figures[name] = max(counts, default=0) / elapsed_s / unit
    figures["slowness_us"] = statistics.median(sample["slowness_us"] for sample in samples)
    for path in ("site", "link"):
        if round_trips := [value for sample in samples for value in sample["round_trips_ms"][path]]:
            figures[f"{path}_rtt_ms"] = statistics.median(round_trips)
    return figures


def summarize_node(samples: list[Record]) -> Figures:
    if len(samples) < 2:
        return {}
    elapsed_s = samples[-1]["time"] - samples[0]["time"]
    request_count = sum_increases(samples, "request_count")[-1]
    figures = {
        name: statistics.fmean(sample[name] for sample in samples)
        for name in ("loop_delay_ms", "disk_delay_ms", "sync_ms", "copy_count")
    }
    figures["request_rate"] = request_count / elapsed_s
    if request_count > 0:
        figures["request_ms"] = sum_increases(samples, "latency_sum_ms")[-1] / request_count
    for limit in ("link", "node-load"):
        figures[f"limit_{limit}"] = 100 * statistics.fmean(sample["repair_limit"] == limit for sample in samples)
    return figures


def build_phase(name: str, results: list[Record], records: dict[str, list[Record]], is_repair: bool) -> Phase:
    phase = Phase(name, results, min(item["start"] for item in results), max(item["end"] for item in results))
    for finish in records["finish"]:
        if finish["phase"] == name:
            elapsed_s = finish["time"] - phase.start
            phase.finish_times[finish["name"]] = max(phase.finish_times.get(finish["name"], 0), elapsed_s)
    nodes = group_by_name([sample for sample in records["node"] if phase.start <= sample["time"] <= phase.end + 1])
    fetched_bytes = {node: sum_increases(samples, "fetched_bytes") for node, samples in nodes.items()}
    for node, totals in fetched_bytes.items():
        if is_repair and totals[-1] >= MIN_REPAIR_BYTES:
            index = next(index for index, total in enumerate(totals) if total >= REPAIR_FRACTION * totals[-1])
            phase.finish_times[node] = nodes[node][index]["time"] - phase.start
    end = phase.end
    if phase.finish_times:
        end = min(end, phase.start + max(2, get_percentile(phase.finish_times.values(), 0.9)))
    samples = [item for item in records["machine"] if phase.start <= (item["start"] + item["end"]) / 2 <= end]
    for node, machine_samples in group_by_name(samples).items():
        if not any("loop.elapsed" in sample["changes"] for sample in machine_samples):
            phase.other_steal = max(phase.other_steal, measure_steal(machine_samples))
        elif node in nodes and (figures := summarize_machine(machine_samples)):
            phase.machines[node] = figures | summarize_node([item for item in nodes[node] if item["time"] <= end])
            phase.machines[node]["fetched_gb"] = fetched_bytes[node][-1] / 1e9
            phase.machines[node]["link_gb"] = sum_increases(nodes[node], "link_bytes")[-1] / 1e9
    return phase


def format_requests(phase: Phase, kind: str) -> str:
    """Medians over the generators, whose own machines may be slow, and the highest p99."""
    results = [result[kind] for result in phase.results if kind in result and result[kind]["p50_ms"] != 0]
    if not results:
        return ""
    p50_ms, p99_ms = ([result[name] or math.inf for result in results] for name in ("p50_ms", "p99_ms"))
    figures = [statistics.median(p50_ms), statistics.median(p99_ms), max(p99_ms)]
    return "{} / {} ({})".format(*map(format_number, figures))


def format_rate(phase: Phase, kind: str) -> str:
    results = [result for result in phase.results if kind in result]
    rate = sum(result[kind]["succeeded_count"] / (result["end"] - result["start"]) for result in results)
    failed_count = sum(result[kind]["failed_count"] for result in results)
    return f"{rate:,.0f} ({failed_count:,})" if failed_count else f"{rate:,.0f}" if rate else ""


def format_gaps(phase: Phase) -> str:
    return format_spread(result["gap_s"] for result in phase.results if "gap_s" in result)


def format_last_machines(phase: Phase) -> str:
    """Compare the last nodes, or under steady load those with the slowest requests, with the median node."""
    ranks = phase.finish_times or {node: figures.get("request_ms", 0) for node, figures in phase.machines.items()}
    peers = [phase.machines[node] for node in ranks if node in phase.machines]
    descriptions = []
    for node in sorted(ranks.keys() & phase.machines.keys(), key=lambda node: -ranks[node])[:LAST_MACHINE_COUNT]:
        figures = phase.machines[node]
        ratios = []
        for label, name in (("CPU time", "slowness_us"), ("requests", "request_rate"), ("bytes", "fetched_gb")):
            if (median := get_percentile((peer.get(name, 0) for peer in peers), 0.5)) > 0:
                ratios.append(f"{label} {figures.get(name, 0) / median:.2f}x")
        shares = f"steal {figures['steal']:.0f}%, idle {figures['idle']:.0f}%, loop {figures['loop_busy']:.0f}%"
        descriptions.append(f"{node}: {', '.join(ratios)}, {shares}, sync {figures.get('sync_ms', 0):.1f} ms")
    return "<br>".join(descriptions)


def format_outside_processes(phase: Phase) -> str:
    shares: Counter[str] = Counter()
    for figures in phase.machines.values():
        shares.update({name: share for name, share in figures.items() if name.startswith("process.")})
    return ", ".join(
        f"{name.removeprefix('process.')} {share / len(phase.machines):.0f}" for name, share in shares.most_common(2)
    )


def format_events(phase: Phase, events: list[Record]) -> str:
    counts = Counter(event["code"] for event in events if phase.start <= event["time"] <= phase.end)
    return ", ".join(f"{count} {code}" for code, count in counts.items())


def print_table(title: str, phases: list[Phase], columns: dict[str, Callable[[Phase], str]]) -> None:
    print(f"{title}\n\n| Phase | {' | '.join(columns)} |\n{'|---' * (len(columns) + 1)}|")
    for phase in phases:
        print(f"| {phase.name} | {' | '.join(format_cell(phase) for format_cell in columns.values())} |")
    print()


def format_means(*names: str) -> Callable[[Phase], str]:
    return lambda phase: "; ".join(format_number(get_mean(phase.collect_figure(name))) for name in names)


def print_tables(phases: list[Phase], events: list[Record]) -> None:
    print_table(
        "Time. Failed requests are in parentheses, and latencies are p50 / p99 (highest p99 of a generator) in ms.",
        phases,
        {
            "Seconds": lambda phase: format_number(phase.end - phase.start),
            "50%; 90%; all finished, s": lambda phase: format_spread(phase.finish_times.values()),
            "Each generator's longest gap, s": format_gaps,
            "Transactions/s": lambda phase: format_rate(phase, "transaction"),
            "Transaction": lambda phase: format_requests(phase, "transaction"),
            "Its read": lambda phase: format_requests(phase, "read"),
            "Its commit": lambda phase: format_requests(phase, "commit"),
            "Lookups/s": lambda phase: format_rate(phase, "lookup"),
            "Lookup": lambda phase: format_requests(phase, "lookup"),
            "Repair GB: link; all": lambda phase: "; ".join(
                format_number(sum(phase.collect_figure(name))) for name in ("link_gb", "fetched_gb")
            ),
        },
    )
    sites = sorted({node.rpartition("-")[0] for phase in phases for node in phase.machines})
    rows = []
    for phase in phases:
        rows.append(phase)
        # In a repair, one site sends and the other receives.
        for site in sites if sum(phase.collect_figure("link_gb")) * 1e9 >= MIN_REPAIR_BYTES else []:
            machines = {node: figures for node, figures in phase.machines.items() if node.startswith(site)}
            rows.append(Phase(f"- {site}", [], phase.start, phase.end, machines=machines))
    print_table(
        "Percent of the storage machines' CPU time, until 90% had finished.",
        rows,
        {
            "Computing": format_means("computing"),
            "Sending": format_means("sending"),
            "Disk threads": format_means("storing"),
            "Outside the node": lambda phase: f"{format_means('outside')(phase)} ({format_outside_processes(phase)})",
            "Waiting for the disk": format_means("iowait"),
            "For the hypervisor": format_means("steal"),
            "For messages": format_means("idle"),
            "Device: % busy; MB/s written": format_means("device_busy", "written_mb_s"),
            "Sent: MB/s; 1,000 packets/s": format_means("tx_bytes", "tx_packets"),
        },
    )
    print_table(
        "What requests waited for. Three figures without other names are the median, 90% and highest machine's.",
        rows,
        {
            "Event loop, %: user; kernel; queued for a core; asleep": format_means(
                "loop_user", "loop_system", "loop_queued", "loop_asleep"
            ),
            "Loop not asleep, %": lambda phase: format_spread(phase.collect_figure("loop_busy")),
            "Loop's queue, ms": format_means("loop_delay_ms"),
            "Round trip, ms: site; link": format_means("site_rtt_ms", "link_rtt_ms"),
            "Sync; disk queue, ms": format_means("sync_ms", "disk_delay_ms"),
            "Mean request, ms": lambda phase: format_spread(phase.collect_figure("request_ms")),
            "Repair limited, % of the time: by link; by load": format_means("limit_link", "limit_node-load"),
        },
    )
    print_table(
        "The last machines, against the median one. CPU time is that of a fixed computation.",
        phases,
        {
            "Machines": format_last_machines,
            "Highest steal of another machine, %": lambda phase: format_number(phase.other_steal),
            "Events": lambda phase: format_events(phase, events),
        },
    )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("directory", type=Path, help="holds every machine's records, at any depth")
    parser.add_argument("--phases", nargs="+", help="all if unset")
    parser.add_argument("--repair-phase", default="rebuild", help="a suffix; a node finishes with its last fetch")
    arguments = parser.parse_args()
    records = read_records(arguments.directory)
    phases = [
        build_phase(name, results, records, name.endswith(arguments.repair_phase))
        for name, results in group_by_name(records["phase"]).items()
        if not arguments.phases or name in arguments.phases
    ]
    if not phases:
        parser.error(f"{arguments.directory} holds no record of such a phase")
    print_tables(sorted(phases, key=lambda phase: phase.start), records["event"])


if __name__ == "__main__":
    main()
