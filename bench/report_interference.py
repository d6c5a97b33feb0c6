#!/usr/bin/env python3
"""Measures the latency of counter transactions without and with clients that count records continuously."""

import argparse
import sys
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from pathlib import Path

from aggregate import aggregate_twinstore, load_twinstore
from lab_cluster import Lab, add_lab_options, start_lab
from processes import BenchError, run_command

sys.path.insert(0, str(Path(__file__).parent.parent / "clients/python"))
from twinstore import Client, ClientConfig


def run_counters(lab: Lab, rate: int, duration_s: int) -> str:
    """Returns the workload's row for counter transactions."""
    command = [lab.programs / "twinstore-lab", "workload", "--dir", lab.directory, "--no-check", "--connections", 200]
    output = run_command([*command, "--rate", rate, "--lookup-rate", 0, "--duration-s", duration_s])
    return next(line for line in output.splitlines() if line.split()[1:2] == ["counter"])


def run_aggregates(config: ClientConfig, row_count: int, is_stopped: threading.Event) -> list[float]:
    """Returns the seconds of each aggregate."""
    durations = []
    with Client(config, priority="report", timeout=60) as client:
        while not is_stopped.is_set():
            seconds, count, _ = aggregate_twinstore(client)
            if count != row_count:
                raise BenchError(f"an aggregate counts {count} of {row_count} records")
            durations.append(seconds)
    return durations


def measure_interference(lab: Lab, arguments: argparse.Namespace) -> None:
    config = ClientConfig.read_file(lab.directory / "client.json")
    load_twinstore(config, arguments.rows)
    print(f"{lab.programs}: one aggregate alone: {min(time_aggregates(config)):.2f} s")
    print("alone: ", run_counters(lab, arguments.rate, arguments.duration_s))
    is_stopped = threading.Event()
    with ThreadPoolExecutor(arguments.clients) as executor:
        futures = [
            executor.submit(run_aggregates, config, arguments.rows, is_stopped) for _ in range(arguments.clients)
        ]
        try:
            print("beside:", run_counters(lab, arguments.rate, arguments.duration_s))
        finally:
            is_stopped.set()
    durations = [seconds for future in futures for seconds in future.result()]
    print(f"{len(durations)} aggregates of {sum(durations) / len(durations):.2f} s on average", flush=True)


def time_aggregates(config: ClientConfig) -> list[float]:
    with Client(config, priority="report", timeout=60) as client:
        return [aggregate_twinstore(client)[0] for _ in range(3)]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_options(parser)
    parser.add_argument("--rows", type=int, default=2_000_000)
    parser.add_argument("--clients", type=int, default=4, help="that count records")
    parser.add_argument("--rate", type=int, default=1000, help="counter transactions per second")
    parser.add_argument("--duration-s", type=int, default=10)
    parser.add_argument("--runs", type=int, default=3)
    arguments = parser.parse_args()
    for programs in arguments.bin * arguments.runs:
        with ExitStack() as stack:
            lab = start_lab(stack, programs, arguments.data_directory, arguments.lab_arguments, copy_count=4)
            measure_interference(lab, arguments)


if __name__ == "__main__":
    main()
