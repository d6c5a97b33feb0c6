#!/usr/bin/env python3
"""Measures a continuous backup: its lag, its cost to counters, and its rates beside a plain file copy."""

import argparse
import json
import math
import os
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from pathlib import Path

from background_work import Cluster, measure_rate, run_counters
from processes import BenchError, measure_cpu_seconds, read_process_files, run_command

LAB_ARGUMENTS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --copies-per-site 1 --bypass-link"


@contextmanager
def start_cluster(programs: Path, directory: Path, arguments: argparse.Namespace) -> Iterator[Cluster]:
    directory.mkdir()
    cluster = Cluster(programs, directory, arguments.duration_s)
    try:
        run_command(cluster.build_lab_command("up", *LAB_ARGUMENTS.split(), *arguments.lab_arguments.split()))
        yield cluster
    finally:
        run_command(cluster.build_lab_command("down", "--destroy"))


@contextmanager
def run_follower(cluster: Cluster, repository: list[object]) -> Iterator[subprocess.Popen[str]]:
    command = map(str, cluster.build_client_command("backup", "follow", *repository))
    with subprocess.Popen(list(command), stderr=subprocess.PIPE, text=True) as process:
        try:
            yield process
        finally:
            process.kill()


def read_lag_s(cluster: Cluster, repository: list[object]) -> float:
    periods = run_command([cluster.programs / "twinstore", "backup", "list", *repository, "--json"])
    return time.time() - int(json.loads(periods.splitlines()[-1])["lastVersion"]) / 1e6


def measure_plain_copy(directory: Path, megabytes: int) -> float:
    """Return MB/s from the page cache to a synced file."""
    source = directory / "plain"
    with source.open("wb") as file:
        file.writelines(os.urandom(10**6) for _ in range(megabytes))
        os.fsync(file.fileno())
    rate = measure_rate(megabytes, ["dd", f"if={source}", f"of={directory / 'copy'}", "bs=4M", "conv=fsync"])
    source.unlink()
    (directory / "copy").unlink()
    return rate


def measure_base(cluster: Cluster, repository: list[object], megabytes: int) -> float:
    """Return MB/s, from the first chunk's start to the last one's end."""
    with run_follower(cluster, repository) as follower:
        assert follower.stderr is not None
        next(line for line in follower.stderr if "starting a new base" in line)
        start_time = time.time()
        next(line for line in follower.stderr if "finished a base" in line)
        time.sleep(5)
    end_time = max(path.stat().st_mtime for path in Path(str(repository[0])).glob("base-*/*"))
    return megabytes / (end_time - start_time)


def measure_counters(cluster: Cluster, rate: float, take_sample: Callable[[], None]) -> str:
    """Call `take_sample` about once a second, and describe the counters' latency and the nodes' CPU."""
    command_lines = read_process_files("cmdline").items()
    node_pids = [pid for pid, line in command_lines if str(cluster.directory) in line and "\0node\0" in line]
    with run_counters(cluster, rate) as counters:
        start_time, start_cpu_s = time.monotonic(), measure_cpu_seconds(node_pids)
        while time.monotonic() < start_time + cluster.duration_s:
            time.sleep(1)
            take_sample()
        core_count = (measure_cpu_seconds(node_pids) - start_cpu_s) / (time.monotonic() - start_time)
    p50_ms, p99_ms = counters["p50_ms"] or math.inf, counters["p99_ms"] or math.inf
    return f"p50 {p50_ms:.1f} ms, p99 {p99_ms:.1f} ms, {core_count:.2f} cores"


def measure_round(programs: Path, directory: Path, arguments: argparse.Namespace) -> None:
    megabytes = arguments.megabytes
    run_command([programs / "twinstore", "backup", "create-key", directory / "key"])
    repository: list[object] = [directory / "repository", "--key-file", directory / "key"]
    with start_cluster(programs, directory / "source", arguments) as cluster:
        fill = ["fill", "--config", cluster.directory / "lab/client.json", f"--kind={arguments.kind}"]
        run_command([programs / "twinstore-lab", *fill, f"--megabytes={megabytes}"])
        plain_rate = measure_plain_copy(directory, megabytes)
        base_rate = measure_base(cluster, repository, megabytes)
        with start_cluster(programs, directory / "target", arguments) as target:
            restore = target.build_client_command("backup", "restore", *repository, "--work-directory", directory)
            restore_rate = measure_rate(megabytes, restore)
        print(f"plain copy {plain_rate:.0f} MB/s, base {base_rate:.0f} MB/s, restore {restore_rate:.0f} MB/s")

        lags_s: list[float] = []
        with run_follower(cluster, repository):
            followed = measure_counters(cluster, arguments.rate, lambda: lags_s.append(read_lag_s(cluster, repository)))
        alone = measure_counters(cluster, arguments.rate, lambda: None)
        print(
            f"alone: {alone}; followed: {followed}; lag {statistics.median(lags_s):.1f} s, at most {max(lags_s):.1f} s"
        )
        sys.stdout.flush()


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--bin", type=Path, default=Path(__file__).parent.parent / "build/release/bin")
    parser.add_argument("--kind", choices=["json", "photos"], default="json")
    parser.add_argument("--megabytes", type=int, default=1000)
    parser.add_argument("--rate", type=float, default=2000, help="counter transactions per second")
    parser.add_argument("--duration-s", type=float, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--lab-arguments", default="", help="further arguments for twinstore-lab up")
    arguments = parser.parse_args()
    for _ in range(arguments.rounds):
        with tempfile.TemporaryDirectory(prefix="twinstore-bench-") as directory:
            measure_round(arguments.bin.resolve(), Path(directory), arguments)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(str(error))
