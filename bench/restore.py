#!/usr/bin/env python3
"""Imports, backs up and restores one keyspace, and reports rates, CPU time and the bytes that the nodes write."""

import argparse
import base64
import json
import os
import random
import resource
import signal
import sys
import tempfile
import time
from contextlib import ExitStack
from pathlib import Path

from lab_cluster import Lab, add_lab_options, start_lab
from processes import BenchError, measure_cpu_seconds, read_process_counters, run_command

COPY_COUNT = 4
IMAGE_BYTES = 100_000
RANDOM_RECORD_BYTES = 300
# The write counters have settled once a second adds fewer bytes.
IDLE_BYTES_PER_S = 1 << 20


def write_rows(path: Path, kind: str, total_bytes: int) -> int:
    """Writes rows in key order. Returns the size of their keys and values."""
    generator = random.Random(1)
    names = ["".join(generator.choices("abcdefghijklmnopqrstuvwxyz", k=generator.randint(4, 10))) for _ in range(5000)]
    byte_count = 0
    with path.open("w") as file:
        for index in range(sys.maxsize):
            key = f"north/{{c{index:09}}}/{kind}"
            if kind == "text":
                first, last, street, city, make = generator.choices(names, k=5)
                number = generator.getrandbits(64)
                text = (
                    f"first_name={first};last_name={last};born=19{number % 100:02}-{number % 12 + 1:02}-"
                    f"{number % 28 + 1:02};address={number % 9973} {street} street, {city};class=C;restrictions=none;"
                    f"issued=202{number % 7}-{number % 11 + 1:02}-{number % 27 + 1:02};office={number % 190};"
                    f"make={make};vin={number:017X};plate={generator.getrandbits(28):07X};status=valid;donor=yes"
                )
                value, value_bytes = f'"text":"{text}"', len(text)
            else:
                value_bytes = IMAGE_BYTES if kind == "images" else RANDOM_RECORD_BYTES
                value = f'"data":"{base64.b64encode(generator.randbytes(value_bytes)).decode()}"'
            file.write(f'{{"key":"{key}","value":{{{value}}}}}\n')
            byte_count += len(key) + value_bytes
            if byte_count >= total_bytes:
                break
    return byte_count


def measure_command(lab: Lab, byte_count: int, counter: str, *arguments: object) -> str:
    pids = lab.find_node_pids()

    def count_written_bytes() -> int:
        return sum(read_process_counters(pids, "io", counter))

    def measure_own_cpu_seconds() -> float:
        usage = resource.getrusage(resource.RUSAGE_CHILDREN)
        return usage.ru_utime + usage.ru_stime

    start_bytes, start_cpu_s, start_own_s = count_written_bytes(), measure_cpu_seconds(pids), measure_own_cpu_seconds()
    start_time = time.monotonic()
    run_command([lab.programs / "twinstore", *arguments, "--config", lab.directory / "client.json"])
    elapsed_s = time.monotonic() - start_time
    # Compactions outlast the command.
    previous_bytes, written_bytes = 0, count_written_bytes()
    while written_bytes - previous_bytes > IDLE_BYTES_PER_S:
        time.sleep(1)
        previous_bytes, written_bytes = written_bytes, count_written_bytes()
    gigabytes = byte_count / 1e9
    return (
        f"{byte_count / 1e6 / elapsed_s:.0f} MB/s;"
        f" CPU s/GB: nodes {(measure_cpu_seconds(pids) - start_cpu_s) / gigabytes:.1f},"
        f" command {(measure_own_cpu_seconds() - start_own_s) / gigabytes:.1f};"
        f" {(written_bytes - start_bytes) / byte_count / COPY_COUNT:.2f} bytes written per byte and copy"
    )


def check_records(lab: Lab, location: str) -> None:
    """Fails unless the cluster has exactly the backup's records."""
    command = ["backup", "restore", location, "--dry-run", "--json", "--config", str(lab.directory / "client.json")]
    counts = json.loads(run_command([lab.programs / "twinstore", *command]))
    if counts.pop("equalCount") == 0 or any(counts.values()):
        raise BenchError(f"the cluster differs from {location}: {counts}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("kinds", nargs="+", choices=["text", "random", "images"], help="of the records")
    parser.add_argument("--megabytes", type=int, default=2000)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--without-node-tasks", action="store_true", help="give the nodes no --backup-location")
    parser.add_argument(
        "--counter", choices=["write_bytes", "wchar"], default="write_bytes", help="of /proc/PID/io; wchar for a tmpfs"
    )
    add_lab_options(parser, "--write-buffer-mib 128")
    arguments = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    for kind in arguments.kinds:
        with tempfile.TemporaryDirectory(prefix="twinstore-bench-", dir=arguments.data_directory) as name:
            directory = Path(name).resolve()
            byte_count = write_rows(directory / "rows.jsonl", kind, arguments.megabytes * 10**6)
            if not arguments.without_node_tasks:
                os.environ["TWINSTORE_BACKUP_LOCATIONS"] = str(directory)
            for programs in arguments.bin * arguments.rounds:
                with tempfile.TemporaryDirectory(dir=directory) as location:
                    load: list[list[object]] = [["import", directory / "rows.jsonl"], ["backup", "create", location]]
                    restore: list[list[object]] = [["backup", "restore", location]]
                    for commands in (load, restore):
                        with ExitStack() as stack:
                            lab = start_lab(stack, programs.resolve(), directory, arguments.lab_arguments, COPY_COUNT)
                            for command in commands:
                                figures = measure_command(lab, byte_count, arguments.counter, *command)
                                print(f"{programs} {kind} {command[-2]}: {figures}", flush=True)
                            check_records(lab, location)


if __name__ == "__main__":
    try:
        main()
    except BenchError as error:
        sys.exit(str(error))
