#!/usr/bin/env python3
"""Measures latency at a fixed rate, node memory and restart time for several amounts of data.

It allocates nearly all free memory, so that the page cache cannot hide the disk. Use an otherwise idle machine.
"""

import argparse
import itertools
import mmap
import os
import signal
import sys
import time
from contextlib import ExitStack
from pathlib import Path

from lab_cluster import add_lab_options, start_lab
from processes import BenchError, read_counter, read_process_counters, wait_until
from run import Figures, LoadGenerator, format_figures

MEBIBYTE = 1 << 20
ALLOCATION_BYTES = 32 * MEBIBYTE
PRELOAD_AVAILABLE_MIB = 4096
# Compaction has finished once the nodes write less than this in one interval.
IDLE_WRITE_BYTES = 4 * MEBIBYTE
IDLE_INTERVAL_S = 3
# By counter of /proc/PID/io.
IO_FIGURES = {"rchar": "read_kib", "read_bytes": "device_read_kib", "write_bytes": "device_write_kib"}


def limit_page_cache(stack: ExitStack, available_mib: int) -> None:
    """Allocate memory until MemAvailable is `available_mib`. Closing `stack` frees it."""
    flags = mmap.MAP_PRIVATE | mmap.MAP_ANONYMOUS | mmap.MAP_POPULATE
    while read_counter(Path("/proc/meminfo"), "MemAvailable") * 1024 > available_mib * MEBIBYTE:
        stack.enter_context(mmap.mmap(-1, ALLOCATION_BYTES, flags))


def wait_for_compaction(pids: list[int]) -> None:
    def is_idle() -> bool:
        start_bytes = sum(read_process_counters(pids, "io", "wchar"))
        time.sleep(IDLE_INTERVAL_S)
        return sum(read_process_counters(pids, "io", "wchar")) - start_bytes < IDLE_WRITE_BYTES

    wait_until(is_idle, "the end of compaction", timeout_s=900)


def measure_load(generator: LoadGenerator, pids: list[int], rate: float, duration_s: float) -> Figures:
    """Return the step's figures, the I/O per transaction and the memory of the largest node."""
    start_bytes = {name: sum(read_process_counters(pids, "io", name)) for name in IO_FIGURES}
    figures = generator.run_step("fixed", rate, duration_s)
    for name, figure in IO_FIGURES.items():
        byte_count = sum(read_process_counters(pids, "io", name)) - start_bytes[name]
        figures[figure] = byte_count / 1024 / (rate * duration_s)
    figures["node_anonymous_mib"] = max(read_process_counters(pids, "status", "RssAnon")) / 1024
    figures["node_rss_mib"] = max(read_process_counters(pids, "status", "VmRSS")) / 1024
    return figures


def measure_size(programs: Path, key_count: int, seed: int, arguments: argparse.Namespace) -> Figures:
    """Start a cluster with empty storage, preload `key_count` keys, measure it and remove it."""
    with ExitStack() as stack:
        lab = start_lab(stack, programs, arguments.data_directory, arguments.lab_arguments)
        command = [str(programs / "twinstore-bench"), "load", "twinstore", *lab.deployment.load_arguments]
        command += ["--keyspace=state", "--threads=2", f"--key-count={key_count}", f"--seed={seed}"]
        start_time = time.monotonic()
        generator = LoadGenerator(stack, command, lab.deployment)
        pids = lab.find_node_pids()
        wait_for_compaction(pids)
        figures = {"preload_s": time.monotonic() - start_time}
        os.sync()
        limit_page_cache(stack, arguments.available_mib)
        generator.run_step("warm-up", arguments.rate, arguments.warm_up_s)
        figures |= measure_load(generator, pids, arguments.rate, arguments.duration_s)
        figures["restart_s"] = lab.measure_restart()
        table_sizes = [path.stat().st_size for path in lab.directory.rglob("*.sst")]
    return figures | {"table_count": len(table_sizes), "table_mib": sum(table_sizes) / MEBIBYTE}


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    add_option("--key-counts", type=int, nargs="+", default=[1_000_000, 10_000_000], help="the sizes to alternate")
    add_option("--rounds", type=int, default=3, help="runs of each size and version")
    add_option("--rate", type=float, default=1000, help="transactions per second")
    add_option("--warm-up-s", type=float, default=15, help="load before the measurement")
    add_option("--duration-s", type=float, default=45, help="the length of the measurement")
    add_option("--available-mib", type=int, default=300, help="the memory to leave for the page cache")
    add_lab_options(parser, "--cache-mib 2 --write-buffer-mib 8 --log-retention-mib 16")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    with ExitStack() as stack:
        # Most memory is allocated only once, because that takes minutes in some virtual machines.
        limit_page_cache(stack, PRELOAD_AVAILABLE_MIB)
        rounds = range(1, 1 + arguments.rounds)
        for round_number, key_count, programs in itertools.product(rounds, arguments.key_counts, arguments.bin):
            figures = measure_size(programs.resolve(), key_count, round_number, arguments)
            print(f"{programs} keys={key_count} round={round_number} {format_figures(figures)}", flush=True)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"error: {error}")
