#!/usr/bin/env python3
"""Run this machine's share of named phases from an agreed time, and record their results.

Arguments after `--` go to the load generator, which must be in PATH. The exit code is 1 after a wrong answer.
"""

import argparse
import json
import math
import signal
import subprocess
import sys
import time
from contextlib import suppress
from pathlib import Path

from cluster_api import Cluster, has_full_redundancy
from records import Record, append_record, sleep_until

# The pause after each step, in which every generator finishes its requests.
STEP_PAUSE_S = 3
REPAIR_TIMEOUT_S = 400
# A gap belongs to a fault if it began at most this long before or after it.
FAULT_WINDOW_S = 0.5


def run_command(arguments: argparse.Namespace, command: list[str]) -> int:
    sleep_until(arguments.start_time)
    exit_code = subprocess.run(command, check=False).returncode
    append_record(arguments.output, "phase", name=arguments.phase, start=arguments.start_time, end=time.time())
    append_record(arguments.output, "finish", phase=arguments.phase, name=arguments.name, time=time.time())
    return exit_code


def run_steps(arguments: argparse.Namespace, options: list[str]) -> int:
    command = ["twinstore-bench", "load", arguments.system, arguments.target, *options]
    wrong_answer_count = 0
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as generator:
        assert generator.stdout is not None
        if not generator.stdout.readline():
            return 1
        next_start = arguments.start_time
        for name, seconds, rate, lookup_rate in (step.split(":") for step in arguments.steps):
            sleep_until(next_start)
            next_start += float(seconds) + STEP_PAUSE_S
            start = time.time()
            print(rate, 1000 * float(seconds), lookup_rate, file=generator.stdin, flush=True)
            reply = json.loads(generator.stdout.readline())
            if reply["wrong_answer_count"] or reply["last_error"]:
                print(f"{name}: {reply['wrong_answer_count']} wrong answers; {reply['last_error']}", flush=True)
            wrong_answer_count += reply["wrong_answer_count"]
            requests = {
                kind: {
                    figure: reply.get(prefix + figure, 0)
                    for figure in ("succeeded_count", "failed_count", "p50_ms", "p99_ms")
                }
                for kind, prefix in (
                    ("transaction", ""),
                    ("lookup", "lookup_"),
                    ("read", "read_"),
                    ("commit", "commit_"),
                )
            }
            append_record(arguments.output, "phase", name=name, start=start, end=start + float(seconds), **requests)
    return int(wrong_answer_count > 0)


def wait_for_repair(cluster: Cluster) -> None:
    deadline = time.monotonic() + REPAIR_TIMEOUT_S
    while time.monotonic() < deadline:
        with suppress(OSError):
            if has_full_redundancy(cluster.get_status().get("summary", {})):
                return
        time.sleep(1)
    print(f"the repair is unfinished after {REPAIR_TIMEOUT_S} s")


def record_takeovers(output: Path, phase: str, fault_time: float, gaps: list[Record], routes: Record) -> None:
    """Record for each node when the last of its volumes in `routes` committed again after the fault."""
    owners = {
        f"{keyspace['name']}/{index}": routes["nodes"][owner]["name"]
        for keyspace in routes["keyspaces"]
        for index, owner in enumerate(keyspace["owners"])
        if owner >= 0
    }
    end_times: dict[str, float] = {}
    for gap in gaps:
        if abs(gap["start"] - fault_time) < FAULT_WINDOW_S and (owner := owners.get(gap["volume"])):
            end_times[owner] = max(end_times.get(owner, 0), gap["start"] + gap["length_s"])
    for name, end_time in end_times.items():
        append_record(output, "finish", phase=phase, name=name, time=end_time)


def convert_class_results(results: Record) -> Record:
    failed_count = results["scheduled_count"] - results["succeeded_count"]
    return {name: results[name] for name in ("succeeded_count", "p50_ms", "p99_ms")} | {"failed_count": failed_count}


def find_longest_gap_s(gaps: list[Record], start: float, end: float) -> float:
    """Of the volumes' longest gaps that began between `start` and `end`; 0 if there is none."""
    return max((gap["length_s"] for gap in gaps if start <= gap["start"] < end), default=0)


def run_workload(arguments: argparse.Namespace, options: list[str]) -> int:
    cluster = Cluster(arguments.config, arguments.surviving_site)
    phases = [phase.split(":") for phase in arguments.phases]
    command = ["twinstore-lab", "workload", "--config", arguments.config, "--json", "--duration-s", "1000000"]
    workload = subprocess.Popen([*command, *options], stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    routes = {}
    try:
        assert workload.stderr is not None
        # SIGUSR1 would end the workload before it logs this line.
        while "running for" not in (line := workload.stderr.readline()):
            print(line, end="")
            if not line:
                return 1
        end_time = arguments.start_time
        sleep_until(end_time)
        for name, length in phases:
            workload.send_signal(signal.SIGUSR1)
            if length == "repair":
                wait_for_repair(cluster)
            end_time = time.time() if length == "repair" else end_time + float(length)
            sleep_until(end_time)
            if name == arguments.fault_phase:
                routes = cluster.call_method("RecordService/GetRoutes", {})
    finally:
        workload.send_signal(signal.SIGINT)
    output, log = workload.communicate()
    results = json.loads(output)
    # The workload's times are on this clock.
    offset_s = time.time() - time.clock_gettime(time.CLOCK_BOOTTIME)
    check = results["check"] or {"service_gaps": []}
    gaps = [gap | {"start": gap["start_s"] + offset_s} for gap in check.pop("service_gaps")]
    for (name, _), phase in zip(phases, results["workload"]["phases"][1:], strict=True):
        start = phase["start_s"] + offset_s
        end = start + phase["duration_s"]
        append_record(
            arguments.output,
            "phase",
            name=name,
            start=start,
            end=end,
            gap_s=find_longest_gap_s(gaps, start - FAULT_WINDOW_S, end - FAULT_WINDOW_S),
            transaction=convert_class_results(phase["classes"]["counter"]),
            lookup=convert_class_results(phase["classes"]["lookup"]),
        )
        if name == arguments.fault_phase:
            record_takeovers(arguments.output, name, start, gaps, routes)
    longest_gap_s = max((gap["length_s"] for gap in gaps), default=math.nan)
    print(f"{log}{results['workload']['messages']}\nThe longest gap is {longest_gap_s:.2f} s. {check}")
    return workload.returncode


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--output", type=Path, required=True)
    parser.add_argument("--start-time", type=float, required=True, help="of the first phase, in seconds since 1970")
    modes = parser.add_subparsers(required=True)
    command = modes.add_parser("command", help="one phase that lasts until the command after -- exits")
    command.add_argument("phase")
    command.add_argument("name", help="this machine's name in sample_machine.py")
    command.set_defaults(run=run_command)
    steps = modes.add_parser("steps", help="steps of twinstore-bench load; they begin late if its preload is slow")
    steps.add_argument("target", help="the cluster's client.json, or a libpq connection string")
    steps.add_argument("steps", nargs="+", metavar="NAME:SECONDS:RATE:LOOKUP_RATE")
    steps.add_argument("--system", choices=["twinstore", "postgresql"], default="twinstore")
    steps.set_defaults(run=run_steps)
    workload = modes.add_parser("workload", help="twinstore-lab workload, which warms up until --start-time")
    workload.add_argument("config", type=Path, help="the cluster's client.json")
    workload.add_argument("phases", nargs="+", metavar="NAME:SECONDS", help="NAME:repair lasts until full redundancy")
    workload.add_argument("--surviving-site", default="south", help="its last node answers status requests")
    workload.add_argument("--fault-phase", help="the phase at whose start machines are lost")
    workload.set_defaults(run=run_workload)
    separator = sys.argv.index("--") if "--" in sys.argv else len(sys.argv)
    arguments = parser.parse_args(sys.argv[1:separator])
    return int(arguments.run(arguments, sys.argv[separator + 1 :]))


if __name__ == "__main__":
    sys.exit(main())
