# ruff: noqa: ANN001, ANN002, ANN201
"""B9: a batch or report Get of a record under concurrent counter adds must return the record or a busy refusal.

Counters add to one ledger record, as docs/data-modelling.md recommends. With --control they add to another record.
"""

import multiprocessing
import random
import threading
import time
import uuid

from lab_support import IS_CONTROL, Lab, run_script

LEDGER_KEY = "state/ledger/fees"
ADD_KEY = "state/ledger/other" if IS_CONTROL else LEDGER_KEY
ADDS_PER_SECOND = 1500
PROCESS_COUNT = 6
THREADS_PER_PROCESS = 16


def make_add(key):
    return {"transactionId": uuid.uuid4().hex, "mutations": [{"key": key, "add": {"delta": "1"}}]}


def send_adds(lab, stop_event, commit_count):
    node, next_time = random.choice(lab.nodes), time.monotonic()
    while not stop_event.is_set():
        next_time += random.expovariate(ADDS_PER_SECOND / PROCESS_COUNT / THREADS_PER_PROCESS)
        time.sleep(max(0, next_time - time.monotonic()))
        if lab.send_request(node, "Commit", make_add(ADD_KEY)).code == "ok":
            with commit_count.get_lock():
                commit_count.value += 1


def run_load_process(lab, *arguments):
    lab.reset_connections()
    threads = [threading.Thread(target=send_adds, args=(lab, *arguments)) for _ in range(THREADS_PER_PROCESS)]
    for thread in threads:
        thread.start()
    for thread in threads:
        thread.join()


def check_background_reads():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--link-rtt-ms", 10) as lab:
        lab.require_reply("north-01", "Commit", make_add(LEDGER_KEY))
        stop_event, commit_count = multiprocessing.Event(), multiprocessing.Value("q", 0)
        arguments = (lab, stop_event, commit_count)
        processes = [multiprocessing.Process(target=run_load_process, args=arguments) for _ in range(PROCESS_COUNT)]
        start_time, failure_count = time.monotonic(), 0
        for process in processes:
            process.start()
        try:
            time.sleep(2)
            print("expected: each Get returns the record, or resource_exhausted")
            for priority in ["counter", "batch", "report"] * 3:
                reply = lab.send_request("north-01", "Get", {"keys": [LEDGER_KEY]}, priority)
                print(f"actual: {priority}: {reply}")
                failure_count += reply.code not in ("ok", "resource_exhausted")
            rate = commit_count.value / (time.monotonic() - start_time)
            print(f"load: {rate:.0f} adds/s; status: {lab.describe_health('north-01')}")
        finally:
            stop_event.set()
            for process in processes:
                process.join()
        return failure_count >= 2


run_script(check_background_reads)
