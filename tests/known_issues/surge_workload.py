"""Overloads a cluster that runs on one CPU, from `twinstore-lab workload` processes on the other CPUs."""

import json
import os
import signal
import time
import uuid

from lab_fixture import BINARY_DIRECTORY, Json, Lab, wait_until


def split_cpus(cluster_cpu_count: int) -> tuple[str, str]:
    """Returns the CPU lists of the cluster and of its clients."""
    cpus = list(map(str, sorted(os.sched_getaffinity(0))))
    if len(cpus) <= cluster_cpu_count:
        raise RuntimeError(f"{len(cpus)} CPUs are available; expected more than {cluster_cpu_count}")
    return ",".join(cpus[:cluster_cpu_count]), ",".join(cpus[cluster_cpu_count:])


CLUSTER_CPUS, CLIENT_CPUS = split_cpus(1)
LAB_OPTIONS = f"--nodes-per-site 3 --disk-groups 3 --disk-mode modelled --log-retention-mib 16 --cpus {CLUSTER_CPUS}"


class Workload:
    """One open-loop workload process. begin_phase() splits its results."""

    def __init__(self, lab: Lab, rates: dict[str, int], **settings: float) -> None:
        settings = {"version": 1, "connection_count": 400, "thread_count": 2, **settings}
        path = lab.root_directory / f"workload-{uuid.uuid4().hex}.toml"
        lines = [f"{name} = {value}" for name, value in settings.items()]
        rates = {"counter": 0, "lookup": 0, "batch": 0, "report": 0, **rates}
        lines += ["[rates]"] + [f"{name} = {value}" for name, value in rates.items()]
        path.write_text("\n".join(lines) + "\n")
        self.output_path = path.with_suffix(".json")
        log_path = path.with_suffix(".log")
        command = ["taskset", "-c", CLIENT_CPUS, BINARY_DIRECTORY / "twinstore-lab", "workload", "--dir", lab.directory]
        options = ["--file", path, "--duration-s", 900, "--no-check", "--json"]
        with self.output_path.open("w") as output, log_path.open("w") as log:
            self.process = lab.start_process(*command, *options, stdout=output, stderr=log)
        wait_until(lambda: "running for" in log_path.read_text(), "the workload runs", 240, 0.02)

    def begin_phase(self) -> None:
        self.process.send_signal(signal.SIGUSR1)

    def stop(self) -> list[Json]:
        """Ends the arrivals, and returns the statistics by class of each phase."""
        self.process.send_signal(signal.SIGINT)
        self.process.wait(90)
        return [phase["classes"] for phase in json.loads(self.output_path.read_text())["workload"]["phases"]]


def format_class(statistics: Json) -> str:
    def format_latency(name: str) -> str:
        return "inf" if statistics[name] is None else f"{statistics[name]:.0f}"

    return (
        f"{statistics['succeeded_count']}/{statistics['scheduled_count']} succeeded "
        f"({statistics['succeeded_per_second']:.0f}/s), {statistics['refused_count']} refused, "
        f"{statistics['timed_out_count']} timed out, {statistics['error_count']} errors; "
        f"attempts {statistics['attempt_count']}, busy {statistics['busy_reply_count']}, "
        f"silent {statistics['silent_timeout_count']}; p50 {format_latency('p50_ms')} ms, p99 "
        f"{format_latency('p99_ms')} ms"
    )


def fail_over_to_south(lab: Lab) -> None:
    """Kills North, and lists only South's nodes in client.json."""
    lab.inject_fault("kill", "site:north")
    time.sleep(3)
    urls = lab.config["sites"]["south"]
    lab.config_path.write_text(json.dumps({**lab.config, "sites": {"north": urls, "south": urls}}))
