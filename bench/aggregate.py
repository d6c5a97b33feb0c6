#!/usr/bin/env python3
"""Times a count and sum of all receipts in Twinstore and in PostgreSQL, alternately and on the same cores."""

import argparse
import os
import re
import shlex
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack
from dataclasses import replace
from pathlib import Path

from lab_cluster import add_lab_options
from processes import BenchError, run_command
from systems import Environment, start_postgresql, start_twinstore

sys.path.insert(0, str(Path(__file__).parent.parent / "clients/python"))
from twinstore import Client, ClientConfig, Put

BATCH_COUNT = 5000
KEYSPACES = ("north", "south")
TEXT = "x" * 100


def load_twinstore(config: ClientConfig, row_count: int) -> None:
    """Odd rows hold their index, and even ones TEXT."""

    def load_batch(first: int) -> None:
        keyspace = KEYSPACES[first // BATCH_COUNT % 2]
        indexes = range(first, min(first + BATCH_COUNT, row_count))
        client.commit([Put(f"{keyspace}/receipt/{index:010}", index if index % 2 else TEXT) for index in indexes])

    with Client(config, timeout=60) as client, ThreadPoolExecutor(4) as executor:
        list(executor.map(load_batch, range(0, row_count, BATCH_COUNT)))


def aggregate_twinstore(client: Client) -> tuple[float, int, int]:
    """Returns the seconds, the count and the sum of both keyspaces' receipts, in one snapshot."""
    start_time = time.monotonic()
    prefixes = [f"{keyspace}/receipt/" for keyspace in KEYSPACES]
    with client.open_snapshot(prefixes) as snapshot:
        parts = [snapshot.aggregate(prefix) for prefix in prefixes]
    return time.monotonic() - start_time, sum(part.record_count for part in parts), sum(part.sum for part in parts)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    add_lab_options(parser)
    parser.add_argument("--postgresql-bin", type=Path, required=True)
    parser.add_argument("--rows", type=int, default=1_000_000)
    parser.add_argument("--runs", type=int, default=5)
    arguments = parser.parse_args()
    cores = sorted(os.sched_getaffinity(0))
    with ExitStack() as stack:

        def create_directory() -> Path:
            return Path(stack.enter_context(tempfile.TemporaryDirectory(dir=arguments.data_directory)))

        lab_arguments = shlex.split(arguments.lab_arguments)
        environment = Environment(arguments.bin[0], arguments.postgresql_bin, cores, cores, 4, 4, lab_arguments, 0)
        config = ClientConfig.read_file(start_twinstore(stack, create_directory(), environment).load_arguments[0])
        load_twinstore(config, arguments.rows)
        target = start_postgresql(
            stack, create_directory(), replace(environment, copy_count=2, link_rtt_ms=0)
        ).load_arguments[0]

        def run_sql(*statements: str) -> str:
            commands = [f"--command={statement}" for statement in statements]
            return run_command([arguments.postgresql_bin / "psql", target, "-XqtA", "-vON_ERROR_STOP=1", *commands])

        run_sql(
            "create table receipts (key text primary key, amount bigint, body text)",
            f"""insert into receipts select 'north/receipt/' || lpad(n::text, 10, '0'),
                  case when n % 2 = 1 then n end, case when n % 2 = 0 then '{TEXT}' end
                from generate_series(0, {arguments.rows - 1}) n""",
            "vacuum analyze",
            "checkpoint",
        )
        query = "select count(*), sum(amount) from receipts"
        parallel_settings = ("set max_parallel_workers_per_gather = 8", "set min_parallel_table_scan_size = 0")
        client = stack.enter_context(Client(config, priority="batch", timeout=30))
        for _ in range(arguments.runs):
            seconds, count, total = aggregate_twinstore(client)
            output = run_sql(r"\timing on", query, *parallel_settings, query)
            if f"{count}|{total}" not in output.splitlines():
                raise BenchError(f"Twinstore returns {count}|{total}, and PostgreSQL {output}")
            times = [f"{float(text):.0f} ms" for text in re.findall(r"Time: ([\d.]+)", output)]
            print(f"Twinstore {1000 * seconds:.0f} ms, PostgreSQL {times[0]}, with 8 workers {times[-1]}", flush=True)


if __name__ == "__main__":
    main()
