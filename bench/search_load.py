"""Sends searches by name to a cluster, alone or beside a workload, and prints their results and latencies."""

import argparse
import collections
import itertools
import json
import multiprocessing
import random
import string
import time
from concurrent.futures import ThreadPoolExecutor

from twinstore import Client, ClientConfig, Put, TwinstoreError
from twinstore.dispatcher import Dispatcher

SURNAMES = ["".join(letters) + "SON" for letters in itertools.product(string.ascii_uppercase[:6], repeat=3)]
MATCH_COUNT = 50
THREAD_COUNT = 8


def make_prefix(surname: str, is_tagged: bool) -> str:
    return f"state/name/{{{surname[:3]}}}/{surname}/" if is_tagged else f"state/name/{surname}/"


def run_searches(arguments: argparse.Namespace) -> list[tuple[str, float]]:
    """Returns each search's result and seconds. It asks for a first page and abandons the token."""
    end_time = time.monotonic() + arguments.duration_s
    results: list[tuple[str, float]] = []

    def run_client(_: int) -> None:
        dispatcher = Dispatcher(ClientConfig.read_file(arguments.config), "counter")
        start_time = time.monotonic()
        while start_time < end_time:
            # The first surnames are far more common than the rest.
            surname = SURNAMES[int(len(SURNAMES) * random.random() ** 3)]
            request = {"prefix": make_prefix(surname, not arguments.untagged), "limit": 20}
            try:
                page = dispatcher.call_method("RecordService/Scan", request, 3)
                result = "ok" if len(page["records"]) == 20 else "wrong"
            except TwinstoreError as error:
                result = error.code
            results.append((result, time.monotonic() - start_time))
            if not arguments.rate:
                start_time = time.monotonic()
                continue
            start_time += random.expovariate(arguments.rate / (arguments.processes * THREAD_COUNT))
            time.sleep(max(0, start_time - time.monotonic()))

    with ThreadPoolExecutor(THREAD_COUNT) as executor:
        list(executor.map(run_client, range(THREAD_COUNT)))
    return results


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--config", required=True, help="path of client.json")
    parser.add_argument("--rate", type=float, default=200, help="searches per second; 0 is as fast as possible")
    parser.add_argument("--processes", type=int, default=2, help=f"each has {THREAD_COUNT} clients")
    parser.add_argument("--duration-s", type=float, default=30)
    parser.add_argument("--untagged", action="store_true", help="each search reads every volume of the keyspace")
    arguments = parser.parse_args()
    with Client(ClientConfig.read_file(arguments.config), timeout=30) as client:
        for surname in SURNAMES:
            prefix = make_prefix(surname, not arguments.untagged)
            if not client.get([f"{prefix}0"])[0].version:
                client.commit([Put(f"{prefix}{index}", "x" * 60) for index in range(MATCH_COUNT)])
    with multiprocessing.Pool(arguments.processes) as pool:
        results = list(itertools.chain(*pool.map(run_searches, [arguments] * arguments.processes)))
    seconds = sorted(seconds for result, seconds in results if result == "ok") or [float("nan")]
    latencies = {f"p{percent}_ms": round(1000 * seconds[len(seconds) * percent // 100], 1) for percent in (50, 99)}
    print(json.dumps({**collections.Counter(result for result, _ in results), **latencies}))


if __name__ == "__main__":
    main()
