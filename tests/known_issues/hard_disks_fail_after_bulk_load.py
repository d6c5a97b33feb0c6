"""After a bulk load, transactions on modelled hard disks can fail at 600 tx/s.

--control first offers a low rate for 30 s, which caches the tables' index partitions.
"""

import json
import subprocess
import time

from lab_fixture import BINARY_DIRECTORY, IS_CONTROL, Lab, run_script
from surge_workload import split_cpus

LAB_OPTIONS = (
    "--disk-mode modelled-hdd --nodes-per-site 2 --disks-per-node 24 --disk-groups 2 --copies-per-site 1 "
    "--volumes 96 --bypass-link --cache-mib 16 --write-buffer-mib 24 --log-retention-mib 2"
)
LOAD_OPTIONS = ("--keyspace", "state", "--threads", 1, "--key-count", 1_500_000, "--value-bytes", 600)


def count_failures(generator: subprocess.Popen, rate: int, duration_s: int) -> int:
    print(rate, duration_s * 1000, file=generator.stdin, flush=True)
    result = json.loads(generator.stdout.readline())
    print(f"{rate} tx/s for {duration_s} s: {result['succeeded_count']} succeeded, {result['failed_count']} failed")
    return result["failed_count"]


def run_scenario() -> bool:
    cluster_cpus, client_cpus = split_cpus(3)
    with Lab(f"{LAB_OPTIONS} --cpus {cluster_cpus}") as lab:
        command = [BINARY_DIRECTORY / "twinstore-bench", "load", "twinstore", lab.config_path, *LOAD_OPTIONS]
        generator = lab.start_process(
            "taskset", "-c", client_cpus, *command, stdin=subprocess.PIPE, stdout=subprocess.PIPE
        )
        if generator.stdout.readline().strip() != "ready":
            raise RuntimeError("the preload failed")
        if IS_CONTROL:
            count_failures(generator, 100, 30)
        else:
            time.sleep(30)
        return sum(count_failures(generator, 600, 5) for _ in range(3)) > 0


run_script(run_scenario)
