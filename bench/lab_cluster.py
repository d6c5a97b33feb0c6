"""A temporary Twinstore cluster on all cores, with one copy in each site and no link."""

import argparse
import json
import os
import shlex
import tempfile
import time
from contextlib import ExitStack
from dataclasses import dataclass
from pathlib import Path

from processes import BenchError, read_process_files, run_command, wait_until
from systems import Deployment, Environment, start_twinstore

HEALTH_TIMEOUT_S = 300
DOWNTIME_S = 2


@dataclass
class Lab:
    programs: Path
    directory: Path
    deployment: Deployment

    def find_node_pids(self) -> list[int]:
        command_lines = read_process_files("cmdline").items()
        return [pid for pid, line in command_lines if str(self.directory) in line and "\0node\0" in line]

    def run_status(self, *options: str) -> str:
        return run_command(
            [self.programs / "twinstore", "status", "--config", self.directory / "client.json", *options]
        )

    def is_healthy(self) -> bool:
        """Status exits with 0 once redundancy is full, which small volumes can reach without the stopped node."""
        try:
            disks = json.loads(self.run_status("--json"))["disks"]
        except BenchError:
            return False
        return all(disk["state"] == "COMPONENT_STATE_UP" for disk in disks)

    def wait_until_healthy(self) -> None:
        wait_until(self.is_healthy, "a healthy cluster", HEALTH_TIMEOUT_S)

    def inject_fault(self, action: str, target: str) -> None:
        run_command([self.programs / "twinstore-lab", "fault", action, target, "--dir", self.directory])

    def measure_restart(self) -> float:
        """Kill a node, and return the seconds from its start until the cluster is healthy."""
        self.wait_until_healthy()
        self.inject_fault("kill", "node:north-01")
        time.sleep(DOWNTIME_S)
        wait_until(lambda: not self.is_healthy(), "the status to show the loss of north-01")
        start_time = time.monotonic()
        self.inject_fault("start", "node:north-01")
        self.wait_until_healthy()
        return time.monotonic() - start_time


def add_lab_options(parser: argparse.ArgumentParser, extra_lab_arguments: str = "") -> None:
    """Add the options that start_lab takes. `extra_lab_arguments` extends the default of --lab-arguments."""
    parser.add_argument(
        "--bin",
        type=Path,
        nargs="+",
        default=[Path(__file__).parent.parent / "build/release/bin"],
        help="directories with Twinstore's programs, to alternate",
    )
    parser.add_argument("--data-directory", type=Path, default=Path("/var/tmp"), help="on the disk to measure")
    parser.add_argument(
        "--lab-arguments",
        default=f"--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 8 {extra_lab_arguments}".strip(),
        help="arguments for twinstore-lab up",
    )


def start_lab(stack: ExitStack, programs: Path, data_directory: Path, lab_arguments: str, copy_count: int = 2) -> Lab:
    """Start a cluster with empty storage. Closing `stack` removes it."""
    cores = sorted(os.sched_getaffinity(0))
    environment = Environment(
        binary_directory=programs,
        postgresql_directory=Path(),
        server_cores=cores,
        link_cores=cores,
        link_rtt_ms=0,
        copy_count=copy_count,
        lab_arguments=shlex.split(lab_arguments),
        wal_segment_count=0,
    )
    directory = Path(stack.enter_context(tempfile.TemporaryDirectory(prefix="twinstore-bench-", dir=data_directory)))
    return Lab(programs, directory.resolve() / "lab", start_twinstore(stack, directory.resolve(), environment))
