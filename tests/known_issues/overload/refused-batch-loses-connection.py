# ruff: noqa: ANN001, ANN201
"""On an overloaded surviving site, every batch commit must get a result or a busy reply (B9).

Three Python clients send commits of 500 records with 1,000 bytes each, and share their source address with the
counters. --control uses 100 bytes per record, which keeps the body under 256 KiB.
"""

import collections
import sys
import threading
import time

sys.path.insert(0, "clients/python")

from overload_lab import Lab, SetupError, fail_over_to_south, format_class, run_main
from twinstore import Client, ClientConfig, Put, TwinstoreError


def send_batches(client, value_bytes, end_time, outcomes):
    while time.monotonic() < end_time:
        try:
            client.commit([Put(f"state/renewal/{id(client)}/{index}", "x" * value_bytes) for index in range(500)])
            outcomes.append("committed")
        except TwinstoreError as error:
            outcomes.append(error.code)
        time.sleep(0.5)


def run_scenario(is_control):
    with Lab("--nodes-per-site 3 --disk-groups 3 --disk-mode modelled --log-retention-mib 16", cpu_count=1) as lab:
        fail_over_to_south(lab)
        clients = [Client(ClientConfig.read_file(lab.config_path), priority="batch", timeout=10) for _ in range(3)]
        # Each client has an open connection before the overload.
        for client in clients:
            client.get(["state/renewal"])
        workload = lab.start_workload({"counter": 3000}, connection_count=3800, photo_fraction=0.0)
        time.sleep(4)
        outcomes = []
        arguments = (100 if is_control else 1000, time.monotonic() + 40, outcomes)
        threads = [threading.Thread(target=send_batches, args=(client, *arguments)) for client in clients]
        for thread in threads:
            thread.start()
        for thread in threads:
            thread.join()
        counters = workload.stop()[0]["counter"]
        print(f"counters: {format_class(counters)}")
        if counters["refused_count"] == 0:
            raise SetupError("3000 tx/s do not overload one CPU")
        print(f"batch outcomes: expected committed or resource_exhausted, actual {dict(collections.Counter(outcomes))}")
        return any(outcome not in ("committed", "resource_exhausted") for outcome in outcomes)


run_main(run_scenario, __doc__)
