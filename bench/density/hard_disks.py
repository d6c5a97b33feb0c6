#!/usr/bin/env python3
"""Offer one disk's share of the registry's load to modelled hard disks, directly after a bulk load.

Two of four disks own a volume each. At 100%, each of those gets 52 cold record reads a second, and every disk syncs
35 commits a second: the busiest of the registry's 576 disks. Prints a JSON line for each step.
"""

import argparse
import json
import random
import re
import subprocess
import sys
import tempfile
import time
import uuid
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

ROOT = Path(__file__).resolve().parent.parent.parent
sys.path.insert(0, str(ROOT / "clients/python"))

from twinstore import Client, ClientConfig, Put, TwinstoreError  # noqa: E402

TRANSACTIONS_PER_SECOND = 35
READ_COUNT = 3
WRITE_COUNT = 6
VALUE_BYTES = 300
BULK_BATCH_SIZE = 2000
MOVE_TIMEOUT_S = 120
DISK_FIELDS = ("name", "state", "replicaCount", "commitLogReplicaCount", "syncLatencyUs")


def make_key(index: int) -> str:
    """Scatter consecutive indexes, so that the bulk load causes compactions."""
    return f"state/record/{index * 2_654_435_761 % 2**32:010}"


def make_value(key: str) -> bytes:
    return key.encode() + random.randbytes(VALUE_BYTES - len(key))


def load_records(config: ClientConfig, key_count: int) -> None:
    with Client(config, priority="batch", timeout=60) as client, ThreadPoolExecutor(2) as pool:

        def commit_batch(start: int) -> None:
            keys = [make_key(index) for index in range(start, min(start + BULK_BATCH_SIZE, key_count))]
            mutations = [Put(key, make_value(key)) for key in keys]
            while True:
                try:
                    client.commit(mutations, transaction_id=f"bulk-{start}", outcome_key=keys[0])
                    return
                except TwinstoreError as error:
                    if error.code not in ("resource_exhausted", "unavailable", "deadline_exceeded"):
                        raise

        list(pool.map(commit_batch, range(0, key_count, BULK_BATCH_SIZE)))


def run_transaction(client: Client, key_count: int, start_time: float) -> tuple[str, float]:
    keys = [make_key(index) for index in random.sample(range(key_count), WRITE_COUNT)]
    try:
        for key, record in zip(keys, client.get(keys[:READ_COUNT]), strict=False):
            if not isinstance(record.value, bytes) or not record.value.startswith(key.encode()):
                return "wrong_answer", 0
        client.commit([Put(key, make_value(key)) for key in keys], transaction_id=uuid.uuid4().hex, outcome_key=keys[0])
    except TwinstoreError as error:
        return error.code, 0
    return "succeeded", time.monotonic() - start_time


def run_step(client: Client, key_count: int, percent: int, duration_s: float) -> dict[str, float]:
    """Start transactions at Poisson times, whether or not the earlier ones have ended."""
    with ThreadPoolExecutor(1000) as pool:
        futures = []
        start_time = time.monotonic()
        end_time = start_time + duration_s
        while (start_time := start_time + random.expovariate(TRANSACTIONS_PER_SECOND * percent / 100)) < end_time:
            time.sleep(max(0, start_time - time.monotonic()))
            futures.append(pool.submit(run_transaction, client, key_count, start_time))
        results = [future.result() for future in futures]
    latencies = sorted(seconds for outcome, seconds in results if outcome == "succeeded") or [0]
    return {
        "load_percent": percent,
        **Counter(outcome for outcome, _ in results),
        **{f"p{rank}_ms": round(1000 * latencies[len(latencies) * rank // 100]) for rank in (50, 99)},
    }


def run_lab(programs: Path, directory: Path, command: str) -> None:
    subprocess.run([programs / "twinstore-lab", *command.split(), "--dir", directory], check=True, stdout=sys.stderr)


def add_commit_log_disks(programs: Path, directory: Path) -> None:
    """Make each node's second disk a commit log disk, which is modelled as an SSD."""
    run_lab(programs, directory, "down")
    for path in directory.glob("*-0[0-9]/topology.toml"):
        path.write_text(re.sub(r'("[^"]*/d02")', r'{directory = \1, holds = "commit-logs"}', path.read_text()))
    run_lab(programs, directory, "up")
    with Client(ClientConfig.read_file(directory / "client.json"), timeout=30) as client:
        deadline = time.monotonic() + MOVE_TIMEOUT_S
        # The volumes leave those disks, and the commit logs the others.
        while any(
            disk["commitLogReplicaCount"] != (disk["replicaCount"] if disk["name"].endswith("d02") else 0)
            for disk in client.call_admin("GetStatus")["disks"]
        ):
            if time.monotonic() > deadline:
                raise TimeoutError(f"the copies have not moved within {MOVE_TIMEOUT_S} s")
            time.sleep(1)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=ROOT / "build/release/bin")
    parser.add_argument("--key-count", type=int, default=1_500_000)
    parser.add_argument("--cache-mib", type=int, default=4, help="by default 16 for each GB on a node")
    parser.add_argument("--percents", type=int, nargs="+", default=[100, 100, 170, 300, 100])
    parser.add_argument("--step-s", type=float, default=20)
    parser.add_argument("--commit-log-disks", action="store_true", help="give each node an SSD for its commit logs")
    arguments = parser.parse_args()
    disk_count = 2 if arguments.commit_log_disks else 1
    with tempfile.TemporaryDirectory(dir="/dev/shm") as temporary_directory:
        directory = Path(temporary_directory) / "lab"
        try:
            run_lab(
                arguments.bin,
                directory,
                f"up --disk-mode modelled-hdd --nodes-per-site 2 --disks-per-node {disk_count} --disk-groups 2 "
                "--copies-per-site 1 --volumes 2 --bypass-link "
                f"--cache-mib {arguments.cache_mib} --write-buffer-mib 21 --log-retention-mib 32",
            )
            if arguments.commit_log_disks:
                add_commit_log_disks(arguments.bin, directory)
            config = ClientConfig.read_file(directory / "client.json")
            start_time = time.monotonic()
            load_records(config, arguments.key_count)
            print(json.dumps({"bulk_load_s": round(time.monotonic() - start_time)}), flush=True)
            with Client(config) as client:
                for percent in arguments.percents:
                    print(json.dumps(run_step(client, arguments.key_count, percent, arguments.step_s)), flush=True)
                for disk in client.call_admin("GetStatus")["disks"]:
                    print({name: disk.get(name) for name in DISK_FIELDS}, file=sys.stderr)
        finally:
            run_lab(arguments.bin, directory, "down --destroy")


if __name__ == "__main__":
    main()
