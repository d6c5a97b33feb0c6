#!/usr/bin/env python3
"""Times photo puts and gets, JSON against protobuf, scans, status and a node restart."""

import argparse
import json
import signal
import statistics
import sys
import time
from collections.abc import Iterator
from contextlib import ExitStack
from dataclasses import dataclass

from lab_cluster import Lab, add_lab_options, start_lab
from processes import BenchError, measure_cpu_seconds, measure_steal_seconds, read_process_counters, run_command
from run import Figures, format_figures

STATUS_CALL_COUNT = 9


@dataclass
class DataSet:
    """See `twinstore-bench calls --help`."""

    name: str
    group_count: int
    group_size: int
    value_bytes: int
    read_kinds: tuple[str, ...] = ("get",)
    concurrency: int = 1
    is_tagged: bool = False


DATA_SETS = [
    DataSet("record", 2000, 1, 300),
    DataSet("batch", 100, 1000, 300),
    DataSet("photo-10k", 1000, 1, 10_000),
    DataSet("photo-100k", 500, 1, 100_000),
    DataSet("photo-1m", 100, 1, 1_000_000),
    DataSet("photo-8m", 20, 1, 8 << 20),
    DataSet("parallel-100k", 3000, 1, 100_000, concurrency=8),
    DataSet("parallel-8m", 40, 1, 8 << 20, concurrency=8),
    DataSet("tagged-10", 1000, 10, 300, ("scan",), is_tagged=True),
    DataSet("tagged-10000", 10, 10_000, 300, ("scan",), is_tagged=True),
    DataSet("wide-100", 1, 100, 300, ("scan",)),
    DataSet("wide-500000", 500, 1000, 300, ("scan",), concurrency=4),
    DataSet("photos-1gb", 10_000, 1, 100_000, concurrency=8),
    DataSet("photos-5gb", 50_000, 1, 100_000, concurrency=8),
]


def measure_calls(lab: Lab, data_set: DataSet, kind: str, codec: str) -> Figures:
    command: list[object] = [lab.programs / "twinstore-bench", "calls", kind, *lab.deployment.load_arguments]
    command += [f"--prefix=north/{data_set.name}/{codec}/", f"--value-bytes={data_set.value_bytes}"]
    command += [f"--group-count={data_set.group_count}", f"--group-size={data_set.group_size}"]
    command += [f"--concurrency={data_set.concurrency}"]
    command += ["--tagged"] * data_set.is_tagged + ["--json"] * (codec == "json")
    pids = lab.find_node_pids()
    start_cpu_s, start_steal_s = measure_cpu_seconds(pids), measure_steal_seconds()
    start_write_bytes = sum(read_process_counters(pids, "io", "write_bytes"))
    reply = json.loads(run_command(command))
    write_bytes = sum(read_process_counters(pids, "io", "write_bytes")) - start_write_bytes
    record_count = data_set.group_count * data_set.group_size
    records_per_s = record_count / reply["elapsed_s"]
    return {
        "p50_ms": reply["p50_ms"],
        "p99_ms": reply["p99_ms"],
        "records_per_s": records_per_s,
        "mb_per_s": records_per_s * data_set.value_bytes / 1e6,
        "node_cpu_ms": 1e3 * (measure_cpu_seconds(pids) - start_cpu_s) / reply["call_count"],
        "write_amplification": write_bytes / (record_count * data_set.value_bytes),
        "steal_cores": (measure_steal_seconds() - start_steal_s) / reply["elapsed_s"],
    }


def measure_status(lab: Lab, *options: str) -> Figures:
    def measure_call_ms() -> float:
        start_time = time.monotonic()
        lab.run_status(*options)
        return 1e3 * (time.monotonic() - start_time)

    times_ms = [measure_call_ms() for _ in range(STATUS_CALL_COUNT)]
    return {"p50_ms": statistics.median(times_ms), "max_ms": max(times_ms)}


def measure_paths(lab: Lab, names: list[str], codecs: list[str]) -> Iterator[tuple[str, Figures]]:
    for data_set in DATA_SETS:
        if data_set.name in names:
            for codec in codecs:
                for kind in ("put", *data_set.read_kinds):
                    yield f"{data_set.name} {kind} {codec}", measure_calls(lab, data_set, kind, codec)
    if "status" in names:
        yield "status text", measure_status(lab)
        yield "status json", measure_status(lab, "--json")
    if "restart" in names:
        yield "restart", {"restart_s": lab.measure_restart()}


def main() -> None:
    names = [data_set.name for data_set in DATA_SETS] + ["status", "restart"]
    default_names = [name for name in names if not name.endswith("gb")]
    codecs = ["protobuf", "json"]
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    add_option("--paths", nargs="+", choices=names, default=default_names, metavar="PATH", help=f"any of {names}")
    add_option("--codecs", nargs="+", choices=codecs, default=codecs, help="the encodings of the calls")
    add_option("--rounds", type=int, default=3, help="runs of each version, each on a new cluster")
    add_option("--copies", type=int, choices=[2, 4], default=2, help="of each record, in both sites together")
    add_lab_options(parser)
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for round_number in range(1, 1 + arguments.rounds):
        for programs in arguments.bin:
            with ExitStack() as stack:
                lab = start_lab(
                    stack, programs.resolve(), arguments.data_directory, arguments.lab_arguments, arguments.copies
                )
                for label, figures in measure_paths(lab, arguments.paths, arguments.codecs):
                    print(f"{programs} {label} round={round_number} {format_figures(figures)}", flush=True)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"error: {error}")
