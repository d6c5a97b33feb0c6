# ruff: noqa: ANN001, ANN002, ANN003, ANN201, ANN202, ANN204
"""Starts a temporary lab cluster and `twinstore-lab workload` processes for the overload scripts."""

import argparse
import json
import os
import shutil
import signal
import ssl
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path("build/release/bin").resolve()
LAB_PROGRAM = str(BIN_DIRECTORY / "twinstore-lab")
AVAILABLE_CPUS = sorted(os.sched_getaffinity(0))


class SetupError(Exception):
    """The scenario's preconditions do not hold."""


def format_cpus(cpus):
    return ",".join(map(str, cpus))


def run_command(*arguments, timeout=240):
    result = subprocess.run(list(map(str, arguments)), capture_output=True, text=True, timeout=timeout)
    if result.returncode != 0:
        raise SetupError(f"{arguments} exited with {result.returncode}: {result.stderr[-1000:]}")
    return result.stdout


class Workload:
    """One open-loop workload process. begin_phase() splits its results."""

    def __init__(self, lab, rates, settings):
        settings = {"version": 1, "connection_count": 400, "thread_count": 2, **settings}
        path = lab.root / f"workload-{len(lab.processes)}.toml"
        lines = [f"{name} = {value}" for name, value in settings.items()]
        rates = {"counter": 0, "lookup": 0, "batch": 0, "report": 0, **rates}
        lines += ["[rates]"] + [f"{name} = {value}" for name, value in rates.items()]
        path.write_text("\n".join(lines) + "\n")
        self.output_path = path.with_suffix(".json")
        log_path = path.with_suffix(".log")
        self.process = lab.start_process(
            [
                LAB_PROGRAM,
                "workload",
                "--dir",
                lab.directory,
                "--file",
                path,
                "--duration-s",
                900,
                "--no-check",
                "--json",
            ],
            stdout=self.output_path.open("w"),
            stderr=log_path.open("w"),
        )
        deadline = time.monotonic() + 240
        while "running for" not in log_path.read_text():
            if self.process.poll() is not None or time.monotonic() > deadline:
                raise SetupError(f"the workload did not start: {log_path.read_text()[-1000:]}")
            time.sleep(0.02)

    def begin_phase(self):
        self.process.send_signal(signal.SIGUSR1)

    def stop(self):
        """Ends the arrivals, and returns the statistics by class of each phase."""
        self.process.send_signal(signal.SIGINT)
        self.process.wait(90)
        return [phase["classes"] for phase in json.loads(self.output_path.read_text())["workload"]["phases"]]


class Lab:
    """The cluster runs on the first `cpu_count` available CPUs, and the clients on the others."""

    def __init__(self, options, cpu_count):
        if len(AVAILABLE_CPUS) <= cpu_count:
            raise SetupError(f"{len(AVAILABLE_CPUS)} CPUs are available; expected more than {cpu_count}")
        self.options = options.split() + ["--cpus", format_cpus(AVAILABLE_CPUS[:cpu_count])]  # noqa: RUF005
        self.client_cpus = format_cpus(AVAILABLE_CPUS[cpu_count:])
        self.root = Path(tempfile.mkdtemp(prefix="overload-"))
        self.directory = self.root / "lab"
        self.config_path = self.directory / "client.json"
        self.processes = []

    def __enter__(self):
        try:
            run_command(LAB_PROGRAM, "up", "--dir", self.directory, *self.options)
        except BaseException:
            self.__exit__()
            raise
        self.config = json.loads(self.config_path.read_text())
        self.tls_context = ssl.create_default_context(cafile=self.config["ca_file"])
        return self

    def __exit__(self, *exception):
        for process in self.processes:
            process.kill()
            process.wait()
        if log_directory := os.environ.get("KEEP_LOGS"):
            os.makedirs(log_directory, exist_ok=True)
            for path in self.directory.glob("*/log"):
                shutil.copy(path, Path(log_directory) / f"{path.parent.name}.log")
        subprocess.run([LAB_PROGRAM, "down", "--destroy", "--dir", self.directory], capture_output=True)
        shutil.rmtree(self.root, ignore_errors=True)

    def start_process(self, arguments, **options):
        process = subprocess.Popen(["taskset", "-c", self.client_cpus, *map(str, arguments)], **options)
        self.processes.append(process)
        return process

    def start_workload(self, rates, **settings):
        return Workload(self, rates, settings)

    def inject_fault(self, arguments):
        run_command(LAB_PROGRAM, "fault", *arguments.split(), "--dir", self.directory)


def format_class(statistics):
    def format_latency(name):
        return "inf" if statistics[name] is None else f"{statistics[name]:.0f}"

    return (
        f"{statistics['succeeded_count']}/{statistics['scheduled_count']} succeeded "
        f"({statistics['succeeded_per_second']:.0f}/s), {statistics['refused_count']} refused, "
        f"{statistics['timed_out_count']} timed out, {statistics['error_count']} errors; "
        f"attempts {statistics['attempt_count']}, busy {statistics['busy_reply_count']}, "
        f"silent {statistics['silent_timeout_count']}; p50 {format_latency('p50_ms')} ms, p99 "
        f"{format_latency('p99_ms')} ms"
    )


def run_main(run_scenario, description):
    """Exits with 1 if run_scenario(is_control) returns true, 0 if false, and 2 if it raises."""
    parser = argparse.ArgumentParser(description=description)
    parser.add_argument("--control", action="store_true", help="omit the trigger")
    is_control = parser.parse_args().control
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    try:
        has_bug = run_scenario(is_control)
    except Exception:
        traceback.print_exc()
        sys.exit(2)
    print("FAIL" if has_bug else "PASS")
    sys.exit(1 if has_bug else 0)


def fail_over_to_south(lab):
    """Kills North, and lists only South's nodes in client.json."""
    lab.inject_fault("kill site:north")
    time.sleep(3)
    urls = lab.config["sites"]["south"]
    lab.config_path.write_text(json.dumps({**lab.config, "sites": {"north": urls, "south": urls}}))
