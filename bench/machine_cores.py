#!/usr/bin/env python3
"""Measures one machine's rate for several numbers of cores and nodes, alternately.

The machine owns every volume and coordinates every transaction, because the other one of its site is drained. It is
pinned to its cores. The other site, which holds the second copy, the controllers and the generator share the rest.
"""

import argparse
import json
import os
import statistics
import tempfile
from contextlib import ExitStack, suppress
from pathlib import Path

from lab_cluster import Lab
from processes import pin_command, run_command, wait_until
from run import LoadGenerator, meets_limit
from systems import Environment, start_twinstore

RATE_GROWTH = 1.2
# The machine is saturated once it commits less than this share of the offered rate, in two steps.
MIN_SERVED_SHARE = 0.93
DISK_COUNT = 6


def pin_process(pid: int, cores: list[int]) -> None:
    for thread in Path(f"/proc/{pid}/task").iterdir():
        with suppress(ProcessLookupError):
            os.sched_setaffinity(int(thread.name), cores)


def move_work_to_first_machine(lab: Lab, node_count: int) -> None:
    def run_admin_command(line: str) -> None:
        run_command([lab.programs / "twinstore", *line.split(), "--config", lab.directory / "client.json"])

    machine = "north-m2" if node_count > 1 else "north-02"
    run_admin_command(f"machine drain {machine}")
    run_admin_command("keyspace add bench --site north --volumes 48")

    def is_drained() -> bool:
        return lab.is_healthy() and not any(
            disk.get("isDraining") and disk.get("replicaCount")
            for disk in json.loads(lab.run_status("--json"))["disks"]
        )

    wait_until(is_drained, f"the drain of {machine}")


def find_rates(generator: LoadGenerator, rate: float, step_s: float) -> tuple[float, float]:
    """Return the highest committed rate, and the highest one that met the limit on p99."""
    generator.run_step("warm-up", rate, step_s)
    highest_rate = timely_rate = 0.0
    saturated_count = 0
    while saturated_count < 2:
        figures = generator.run_step("search", rate, step_s)
        highest_rate = max(highest_rate, figures["rate"])
        timely_rate = max(timely_rate, figures["rate"] if meets_limit(figures) else 0)
        is_saturated = figures["rate"] < MIN_SERVED_SHARE * rate or figures["p50_ms"] > 100
        saturated_count += is_saturated
        rate *= 1 if is_saturated else RATE_GROWTH
    return highest_rate, timely_rate


def measure_machine(arguments: argparse.Namespace, core_count: int, node_count: int) -> tuple[float, float]:
    other_cores = arguments.cores[arguments.machine_cores :]
    lab_arguments = (
        f"--nodes-per-site {2 * node_count} --nodes-per-machine {node_count} --volumes 1 --disk-groups 2 "
        f"--disks-per-node {-(-DISK_COUNT // node_count)} --cache-mib 768 --write-buffer-mib 768"
    )
    environment = Environment(arguments.bin, Path(), other_cores, other_cores, 0, 2, lab_arguments.split(), 0)
    with ExitStack() as stack:
        directory = Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory))).resolve()
        lab = Lab(arguments.bin, directory / "lab", start_twinstore(stack, directory, environment))
        move_work_to_first_machine(lab, node_count)
        command: list[object] = [environment.get_bench_program(), "load", "twinstore", *lab.deployment.load_arguments]
        command += ["--threads=4", "--key-count=100000", "--keyspace=bench"]
        generator = LoadGenerator(stack, pin_command(other_cores, command), lab.deployment)
        pids = [
            int((lab.directory / f"north-{index + 1:02}/pid").read_text().split()[0]) for index in range(node_count)
        ]
        for pid in pids:
            pin_process(pid, arguments.cores[:core_count])
        # A step's cpu_us is then this machine's.
        lab.deployment.server_pids = pids
        rates = find_rates(generator, arguments.start_rate * node_count**0.7, arguments.step_s)
    return rates


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    add_option("shapes", nargs="*", default=["1:1", "8:1", "8:6"], help="CORES:NODES; ratios are to the first")
    add_option("--rounds", type=int, default=3, help="runs of each shape")
    add_option("--step-s", type=float, default=3, help="the length of a step")
    add_option("--start-rate", type=float, default=2000, help="of one node")
    add_option("--data-directory", type=Path, default=Path("/dev/shm"), help="holds the disks")
    add_option("--bin", type=Path, default=Path(__file__).resolve().parents[1] / "build/release/bin", help="programs")
    arguments = parser.parse_args()
    shapes = [tuple(map(int, shape.split(":"))) for shape in arguments.shapes]
    arguments.cores = sorted(os.sched_getaffinity(0))
    arguments.machine_cores = max(core_count for core_count, _ in shapes)
    if len(arguments.cores) < 2 * arguments.machine_cores:
        parser.error(f"needs {2 * arguments.machine_cores} cores, and has {len(arguments.cores)}")

    rates: dict[tuple[int, ...], list[tuple[float, float]]] = {shape: [] for shape in shapes}
    for round_number in range(1, arguments.rounds + 1):
        for (core_count, node_count), results in rates.items():
            print(f"{core_count} cores, {node_count} nodes, round {round_number}", flush=True)
            results.append(measure_machine(arguments, core_count, node_count))
    medians = {shape: statistics.median(highest for highest, _ in results) for shape, results in rates.items()}
    for shape, results in rates.items():
        runs = "; ".join(f"{highest:.0f} ({timely:.0f} within the p99 limit)" for highest, timely in results)
        print(f"{shape[0]} cores, {shape[1]} nodes: {runs}; ratio {medians[shape] / medians[shapes[0]]:.2f}")


if __name__ == "__main__":
    main()
