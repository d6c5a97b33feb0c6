#!/usr/bin/env python3
"""Times a backup, an import, batch work and large uploads, alone and beside counter traffic."""

import argparse
import json
import math
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from processes import BenchError, run_command

UPLOAD_BYTES = 8 << 20
UPLOADER_COUNT = 4
WARM_UP_S = 4


@dataclass
class Cluster:
    programs: Path
    directory: Path
    duration_s: float

    def build_client_command(self, *arguments: object) -> list[object]:
        return [self.programs / "twinstore", *arguments, "--config", self.directory / "lab/client.json"]

    def build_lab_command(self, *arguments: object) -> list[str]:
        return [str(part) for part in (self.programs / "twinstore-lab", *arguments, "--dir", self.directory / "lab")]

    def build_workload_command(self, *arguments: object) -> list[str]:
        options = ["--lookup-rate=0", "--connections=64", "--threads=1", "--no-check", "--json"]
        return self.build_lab_command("workload", *options, *arguments)


def get_class_results(results: dict[str, Any], class_name: str) -> dict[str, Any]:
    return dict(results["workload"]["phases"][0]["classes"][class_name])


def measure_rate(unit_count: float, command: list[object]) -> float:
    start_time = time.monotonic()
    run_command(command)
    return unit_count / (time.monotonic() - start_time)


def measure_backups(cluster: Cluster) -> float:
    """Return backups per minute."""
    shutil.rmtree(cluster.directory / "backup", ignore_errors=True)
    return measure_rate(60, cluster.build_client_command("backup", "create", cluster.directory / "backup"))


def measure_import(cluster: Cluster) -> float:
    """Return records per second."""
    record_count = 100_000
    path = cluster.directory / "records.csv"
    prefix = f"north/import/{time.time_ns()}"
    path.write_text("key,value\n" + "".join(f"{prefix}/{n},{os.urandom(150).hex()}\n" for n in range(record_count)))
    return measure_rate(record_count, cluster.build_client_command("import", path))


def measure_batch_work(cluster: Cluster) -> float:
    """Return batch renewals per second, with more offered than the cluster can take."""
    options = ["--rate=0", "--batch-rate=300", f"--duration-s={cluster.duration_s}"]
    results = json.loads(run_command(cluster.build_workload_command(*options)))
    return float(get_class_results(results, "batch")["succeeded_per_second"])


def measure_uploads(cluster: Cluster) -> float:
    """Return 8 MiB uploads per minute, from four batch-priority clients."""
    path = cluster.directory / "upload"
    path.write_bytes(os.urandom(UPLOAD_BYTES))
    start_time = time.monotonic()

    def upload_repeatedly(index: int) -> int:
        count = 0
        while time.monotonic() < start_time + cluster.duration_s:
            key = f"{('north', 'south')[index % 2]}/upload/{index}/{count}"
            command = cluster.build_client_command("put", key, "--file", path, "--priority=batch", "--timeout=20")
            count += subprocess.run(list(map(str, command)), capture_output=True, check=False).returncode == 0
        return count

    with ThreadPoolExecutor(UPLOADER_COUNT) as pool:
        return 60 * sum(pool.map(upload_repeatedly, range(UPLOADER_COUNT))) / (time.monotonic() - start_time)


JOBS: dict[str, Callable[[Cluster], float]] = {
    "backup": measure_backups,
    "import": measure_import,
    "batch": measure_batch_work,
    "uploads": measure_uploads,
}


@contextmanager
def run_counters(cluster: Cluster, rate: float) -> Iterator[dict[str, Any]]:
    """The dictionary receives the counters' results on exit."""
    results: dict[str, Any] = {}
    command = cluster.build_workload_command(f"--rate={rate}", "--duration-s=3600", f"--seed={time.time_ns() % 10**9}")
    with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
        try:
            time.sleep(WARM_UP_S)
            yield results
        finally:
            process.send_signal(signal.SIGINT)
            results.update(get_class_results(json.loads(process.communicate()[0]), "counter"))


def measure_job(cluster: Cluster, job: str, rates: list[float]) -> None:
    """The idle rate is the mean of one run before and one after, because the data set grows."""
    time.sleep(WARM_UP_S)
    first_idle_rate = JOBS[job](cluster)
    runs = []
    for rate in rates:
        with run_counters(cluster, rate) as counters:
            runs.append((rate, JOBS[job](cluster), counters))
    time.sleep(WARM_UP_S)
    idle_rate = (first_idle_rate + JOBS[job](cluster)) / 2
    for rate, job_rate, counters in runs:
        print(
            f"{cluster.programs} {job}: {idle_rate:.1f} idle, {job_rate / idle_rate:.0%} beside {rate:g} tx/s;"
            f" {counters['scheduled_count'] - counters['succeeded_count']} of {counters['scheduled_count']} counters"
            f" failed, {counters['busy_reply_count']} busy replies,"
            f" p50 {counters['p50_ms'] or math.inf:.0f} ms, p99 {counters['p99_ms'] or math.inf:.0f} ms",
            flush=True,
        )


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("jobs", nargs="+", choices=JOBS)
    parser.add_argument("--bin", type=Path, nargs="+", default=[Path(__file__).parent.parent / "build/release/bin"])
    parser.add_argument("--rates", type=float, nargs="+", default=[2, 200], help="counter transactions per second")
    parser.add_argument("--rounds", type=int, default=3, help="clusters of each build, in alternation")
    parser.add_argument("--preload-mb", type=int, default=170)
    parser.add_argument("--duration-s", type=float, default=15, help="of batch work and uploads")
    parser.add_argument("--lab-arguments", default="", help="further arguments for twinstore-lab up")
    arguments = parser.parse_args()
    for programs in arguments.bin * arguments.rounds:
        with tempfile.TemporaryDirectory(prefix="twinstore-bench-") as directory:
            cluster = Cluster(programs.resolve(), Path(directory), arguments.duration_s)
            try:
                lab_arguments = f"--nodes-per-site 2 --disk-groups 2 --disk-mode modelled {arguments.lab_arguments}"
                run_command(cluster.build_lab_command("up", *lab_arguments.split()))
                preload = f"--preload-mb={arguments.preload_mb}"
                run_command(cluster.build_workload_command(preload, "--rate=1", "--duration-s=1"))
                for job in arguments.jobs:
                    measure_job(cluster, job, arguments.rates)
            finally:
                run_command(cluster.build_lab_command("down", "--destroy"))


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(str(error))
