# ruff: noqa: ANN001, ANN201
"""R4, R7: if one node's wall clock is 1 s ahead, a restore into a new cluster fails at random with exit code 3.

Two nodes generate the same transaction id for PutOutcomes. Needs `cc` for a preloaded clock_gettime.
--control preloads the same library with an offset of 0. The environment variable OFFSET_MS sets another offset.
"""

import os
import subprocess
from concurrent.futures import ThreadPoolExecutor

from backup_lab import Lab, Put, run_main

TRANSACTION_COUNT = 30_000
RUN_COUNT = 20
OFFSET_MS = int(os.environ.get("OFFSET_MS", "1000"))
SHIM_SOURCE = r"""
#define _GNU_SOURCE
#include <string.h>
#include <sys/syscall.h>
#include <time.h>
#include <unistd.h>
static long offset_ms;
__attribute__((constructor)) static void select_offset(int argc, char** argv) {
  for (int index = 0; index < argc; ++index)
    if (strstr(argv[index], "south-01")) offset_ms = OFFSET_MS;
}
int clock_gettime(clockid_t clock, struct timespec* time) {
  int result = syscall(SYS_clock_gettime, clock, time);
  if (result != 0 || clock != CLOCK_REALTIME) return result;
  long nanoseconds = time->tv_nsec + offset_ms * 1000000;
  time->tv_sec += nanoseconds / 1000000000;
  time->tv_nsec = nanoseconds % 1000000000;
  return result;
}
"""


def run_scenario(is_control):
    with Lab() as source:
        with ThreadPoolExecutor(16) as executor:
            list(executor.map(lambda index: source.client.commit([Put(f"north/{index}", 1)]), range(TRANSACTION_COUNT)))
        backup_directory = source.directory / "monday"
        source.run_cli("backup", "create", backup_directory, check=True)
        source.run_lab_command("down")

        shim_path = source.directory / "clock_offset.so"
        command = [
            "cc",
            "-shared",
            "-fPIC",
            f"-DOFFSET_MS={0 if is_control else OFFSET_MS}",
            "-xc",
            "-",
            "-o",
            shim_path,
        ]
        subprocess.run(command, input=SHIM_SOURCE, text=True, check=True)
        os.environ["LD_PRELOAD"] = str(shim_path)
        with Lab(*"--nodes-per-site 4 --disks-per-node 1 --disk-groups 4 --volumes 4".split()) as target:  # noqa: SIM905
            del os.environ["LD_PRELOAD"]
            results = [target.run_cli("backup", "restore", backup_directory) for _ in range(RUN_COUNT)]
            failures = [result for result in results if result.returncode != 0]
            if failures:
                print(f"exit {failures[0].returncode}: {failures[0].stderr[-260:]!r}")
            print(f"failures in {RUN_COUNT} consecutive restores: expected 0, actual {len(failures)}")
            return not failures


run_main(run_scenario)
