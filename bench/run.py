#!/usr/bin/env python3
"""Runs Twinstore, PostgreSQL and etcd alternately on the same cores, with the same transactions.

The last line of output is one figure: the first system's median, or with --ratio its ratio to the second's.
"""

import argparse
import json
import math
import os
import resource
import shlex
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from processes import (
    BenchError,
    find_disk_interrupt_core,
    measure_cpu_seconds,
    measure_steal_seconds,
    measure_written_bytes,
    pin_command,
)
from systems import STARTERS, Deployment, Environment

Figures = dict[str, float]

P99_LIMIT_MS = 50
# The search for the highest rate ends when its bounds are within this ratio.
SEARCH_RESOLUTION = 1.07
# A step ends as soon as it must miss the limit, so one that is far too high leaves little backlog for the next.
SEARCH_GROWTH = 1.5
MIN_RATE = 5
KEY_ARGUMENTS: dict[str, list[str]] = {
    "uniform": [],
    "zipf": ["--zipf-exponent", "0.9"],
    "ledger": ["--ledger"],
    "conditional": ["--conditional-ledger"],
}
STEP_FIGURES = [
    "rate",
    "p50_ms",
    "p99_ms",
    "commit_p50_ms",
    "commit_p99_ms",
    "read_p50_ms",
    "read_p99_ms",
    "lookup_p50_ms",
    "lookup_p99_ms",
    "conflicts_per_commit",
    "cpu_us",
    "generator_cpu_us",
    "link_cpu_us",
    "device_kb",
    "steal_cores",
]
NO_PASSING_STEP: Figures = dict.fromkeys(STEP_FIGURES, math.nan) | {"rate": 0.0}


def format_figures(figures: Figures) -> str:
    """Omit the figures that are 0, such as the latency of lookups if none ran."""
    return " ".join(f"{name}={value:.{6 if value > 1000 else 3}g}" for name, value in figures.items() if value != 0)


def meets_limit(figures: Figures) -> bool:
    return max(figures["p99_ms"], figures["lookup_p99_ms"]) < P99_LIMIT_MS and figures["ended_early_s"] == 0


class LoadGenerator:
    """A `twinstore-bench load` process that has preloaded the keys."""

    def __init__(self, stack: ExitStack, command: list[str], deployment: Deployment, lookup_ratio: float = 0) -> None:
        self.deployment = deployment
        self.lookup_ratio = lookup_ratio
        self.process = stack.enter_context(
            subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        )
        stack.callback(self.process.kill)
        self.read_line()

    def read_line(self) -> str:
        assert self.process.stdout is not None
        line: str = self.process.stdout.readline()
        if not line:
            raise BenchError(f"the load generator exited with code {self.process.wait()}")
        return line

    def sample_counters(self) -> list[float]:
        return [
            measure_cpu_seconds(self.deployment.server_pids),
            measure_cpu_seconds([self.process.pid]),
            measure_cpu_seconds(self.deployment.link_pids),
            measure_steal_seconds(),
            measure_written_bytes(),
            time.monotonic(),
        ]

    def run_step(self, label: str, rate: float, duration_s: float, p99_limit_ms: float = 0) -> Figures:
        """Offer `rate` transactions per second, and return the STEP_FIGURES. A limit may end the step early."""
        before = self.sample_counters()
        duration_ms = round(duration_s * 1000)
        print(rate, duration_ms, rate * self.lookup_ratio, p99_limit_ms, file=self.process.stdin, flush=True)
        reply = json.loads(self.read_line())
        server_s, generator_s, link_s, steal_s, written_bytes, elapsed_s = (
            end - start for start, end in zip(before, self.sample_counters(), strict=True)
        )
        if reply["wrong_answer_count"] > 0:
            raise BenchError(f"{reply['wrong_answer_count']} wrong answers at {rate:.0f} tx/s: {reply['last_error']}")
        count = reply["succeeded_count"]
        figures = {"rate": count / reply["duration_s"]}
        figures |= {name: math.inf if value is None else value for name, value in reply.items() if name.endswith("_ms")}
        figures["conflicts_per_commit"] = reply["conflict_count"] / max(count, 1)
        for name, seconds in (("cpu_us", server_s), ("generator_cpu_us", generator_s), ("link_cpu_us", link_s)):
            figures[name] = 1e6 * seconds / max(count, 1)
        figures["device_kb"] = written_bytes / 1000 / max(count, 1)
        figures["steal_cores"] = steal_s / elapsed_s
        figures["ended_early_s"] = max(0, duration_ms / 1000 - reply["duration_s"])
        failures = f"failed={reply['failed_count'] + reply['lookup_failed_count']} {reply['last_error']}"
        print(f"  {label} offered={rate:.0f} {format_figures(figures)} {failures}", flush=True)
        return figures

    def find_highest_rate(self, start_rate: float, step_s: float) -> Figures:
        """Return the figures of the highest rate with p99 under the limit: raise the rate, then bisect."""
        best = NO_PASSING_STEP
        passed_rate, failed_rate, rate = 0.0, math.inf, start_rate
        while failed_rate > passed_rate * SEARCH_RESOLUTION and rate >= MIN_RATE:
            figures = self.run_step("search", rate, step_s, P99_LIMIT_MS)
            # One stall of a shared machine would end the search, so a step that kept up gets a second try.
            if figures["p50_ms"] < P99_LIMIT_MS and not meets_limit(figures):
                figures = self.run_step("repeat", rate, step_s, P99_LIMIT_MS)
            if meets_limit(figures):
                passed_rate, best = rate, figures
            else:
                failed_rate = rate
            rate = min(SEARCH_GROWTH * rate, math.sqrt(passed_rate * failed_rate) or rate / SEARCH_GROWTH)
        return best

    def confirm_rate(self, rate: float, duration_s: float) -> Figures:
        """Lower `rate` by SEARCH_RESOLUTION until a step of `duration_s` meets the p99 limit; return its figures."""
        while rate >= MIN_RATE:
            figures = self.run_step("confirm", rate, duration_s, P99_LIMIT_MS)
            if meets_limit(figures):
                return figures
            rate /= SEARCH_RESOLUTION
        return NO_PASSING_STEP


def measure_system(system: str, seed: int, arguments: argparse.Namespace) -> Figures:
    """Start `system` with empty storage, preload it, measure it and remove it."""
    cores = sorted(os.sched_getaffinity(0))
    generator_count = min(arguments.generator_cores or max(1, len(cores) // 4), len(cores))
    shared_count = generator_count + max(1, len(cores) // 8)
    # The generator and the link share their cores, because either can need more than half. The scheduler does not move
    # a server thread off a core that interrupts keep busy, so that core is among them.
    if (interrupt_core := find_disk_interrupt_core()) in cores:
        cores.insert(0, cores.pop(cores.index(interrupt_core)))
    environment = Environment(
        binary_directory=arguments.bin.resolve(),
        postgresql_directory=arguments.postgresql_bin.resolve(),
        server_cores=cores[shared_count:] or cores,
        link_cores=cores[:shared_count],
        link_rtt_ms=arguments.link_rtt_ms,
        copy_count=arguments.copies,
        lab_arguments=shlex.split(arguments.lab_arguments),
        wal_segment_count=8 if arguments.quick else 40,
        has_clients_at_both_sites=arguments.clients_at_both_sites,
        postgresql_settings=arguments.postgresql_setting,
        generator_directory=arguments.generator_bin and arguments.generator_bin.resolve(),
    )
    step_s = arguments.step_s or (2 if arguments.quick else 10)
    connection_count = arguments.postgresql_connections or (192 if arguments.keys == "uniform" else 16)
    with ExitStack() as stack:
        directory = stack.enter_context(
            tempfile.TemporaryDirectory(prefix="twinstore-bench-", dir=arguments.data_directory)
        )
        deployment = STARTERS[system](stack, Path(directory).resolve(), environment)
        command: list[object] = [environment.get_bench_program(), "load", system, *deployment.load_arguments]
        command += KEY_ARGUMENTS[arguments.keys]
        command += [f"--seed={seed}", f"--threads={generator_count}"]
        command += [f"--key-count={arguments.key_count or (200_000 if arguments.quick else 2_000_000)}"]
        if system == "postgresql":
            command += [f"--connections-per-thread={max(1, connection_count // generator_count)}"]
        command += ["--conditions"] if arguments.conditions else []
        command += [f"--keyspace={arguments.keyspace}"]
        command += ["--no-outcome-key"] if arguments.no_outcome_key else []
        pinned_command = pin_command(environment.link_cores, command)
        generator = LoadGenerator(stack, pinned_command, deployment, arguments.lookups_per_transaction)
        deployment.finish_preload()
        os.sync()

        generator.run_step("warm-up", arguments.start_rate, arguments.warm_up_s or step_s)
        results: Figures = {}
        if arguments.measure != "fixed":
            best = generator.find_highest_rate(arguments.start_rate, step_s)
            if arguments.confirm_s:
                best = generator.confirm_rate(best["rate"], arguments.confirm_s)
            results |= {f"max_{name}": value for name, value in best.items()}
        if arguments.measure != "max":
            fixed = generator.run_step("fixed", arguments.fixed_rate, 3 * step_s)
            results |= {f"fixed_{name}": value for name, value in fixed.items()}
    return results


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    add_option = parser.add_argument
    add_option("systems", nargs="+", choices=list(STARTERS), help="the systems to alternate")
    add_option(
        "--keys",
        choices=list(KEY_ARGUMENTS),
        default="uniform",
        help="ledger is uniform plus one statewide add; conditional reads that record and writes it conditionally",
    )
    add_option("--conditions", action="store_true", help="a commit requires that the records read are unchanged")
    add_option("--lookups-per-transaction", type=float, default=0, help="reads of one key, with a Zipf skew of 0.99")
    add_option("--clients-at-both-sites", action="store_true", help="clients cross the link to the other site")
    add_option("--copies", type=int, choices=[2, 4], default=2, help="of Twinstore and PostgreSQL; etcd has 3")
    add_option("--link-rtt-ms", type=float, default=0, help="the round trip time between the sites")
    add_option(
        "--measure", choices=["max", "fixed", "both"], default="both", help="the highest rate, --fixed-rate, or both"
    )
    add_option("--quick", action="store_true", help="one round, 200,000 keys and 2 s steps, unless set otherwise")
    add_option("--rounds", type=int, help="runs of each system; 3 if unset")
    add_option("--key-count", type=int, help="2,000,000 if unset")
    add_option(
        "--step-s", type=float, help="the length of a search step, 10 if unset; the fixed rate runs 3 times as long"
    )
    add_option("--warm-up-s", type=float, help="the length of the warm-up; that of a search step if unset")
    add_option("--confirm-s", type=float, help="after the search, lower the rate until a step this long passes")
    add_option("--start-rate", type=float, default=4000, help="the rate of the warm-up and the first search step")
    add_option("--fixed-rate", type=float, default=2000, help="transactions per second")
    add_option("--figure", help="the figure on the last line, such as max_cpu_us; max_rate or fixed_p99_ms if unset")
    add_option("--ratio", action="store_true", help="divide the last line's figure by the second system's")
    add_option("--output", type=Path, help="write every round's figures to this JSON file")
    add_option("--data-directory", type=Path, default=Path("/var/tmp"), help="on the disk to measure")
    add_option(
        "--bin", type=Path, default=Path(__file__).parent.parent / "build/release/bin", help="Twinstore's programs"
    )
    add_option("--generator-bin", type=Path, help="the directory of twinstore-bench; --bin if unset")
    add_option("--lab-arguments", default="", help="more arguments for twinstore-lab up")
    add_option("--keyspace", default="north", help="Twinstore's keyspace; state spreads the owners over both sites")
    add_option("--no-outcome-key", action="store_true", help="Twinstore's commits are named by their id alone")
    add_option("--postgresql-bin", type=Path, default=Path("/opt/postgresql/bin"), help="PostgreSQL's programs")
    add_option("--postgresql-connections", type=int, help="the pool size; 192 if unset, or 16 with contended keys")
    add_option("--postgresql-setting", action="append", default=[], help="such as 'shared_buffers = 1GB'")
    add_option(
        "--generator-cores", type=int, help="a quarter if unset; it shares them and another eighth with the link"
    )
    arguments = parser.parse_args()

    prefixes = ["max", "fixed"] if arguments.measure == "both" else [arguments.measure]
    figure_names = [f"{prefix}_{name}" for prefix in prefixes for name in STEP_FIGURES]
    arguments.figure = arguments.figure or ("fixed_p99_ms" if arguments.measure == "fixed" else "max_rate")
    if arguments.figure not in figure_names:
        parser.error(f"--figure must be one of {', '.join(figure_names)}")
    if arguments.ratio and len(arguments.systems) < 2:
        parser.error("--ratio needs two systems")
    if arguments.keys in ("ledger", "conditional") and "etcd" in arguments.systems:
        parser.error(f"--keys {arguments.keys} is not implemented for etcd")
    if (arguments.conditions or arguments.clients_at_both_sites) and "etcd" in arguments.systems:
        parser.error("--conditions and --clients-at-both-sites are not implemented for etcd")
    return arguments


def main() -> None:
    arguments = parse_arguments()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    _, file_limit = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (file_limit, file_limit))

    rounds: dict[str, list[Figures]] = {system: [] for system in arguments.systems}
    for round_number in range(1, 1 + (arguments.rounds or (1 if arguments.quick else 3))):
        for system, results in rounds.items():
            print(f"{system}, round {round_number}", flush=True)
            results.append(measure_system(system, round_number, arguments))
    if arguments.output:
        report = {"format_version": 1, "arguments": vars(arguments), "rounds": rounds}
        arguments.output.write_text(json.dumps(report, default=str, indent=1))

    medians = []
    for system, results in rounds.items():
        for round_number, figures in enumerate(results, 1):
            print(f"{system} round={round_number} {format_figures(figures)}")
        medians.append(statistics.median(figures[arguments.figure] for figures in results))
    if arguments.ratio:
        print(f"{arguments.figure}_ratio {medians[0] / medians[1] if medians[1] else math.inf:.3f}")
    else:
        print(f"{arguments.figure} {medians[0]:.3f}")


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(f"error: {error}")
