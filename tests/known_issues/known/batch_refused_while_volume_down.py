# ruff: noqa: ANN001, ANN201
"""B9, A21: while one volume is unavailable, batch and report requests time out, or are refused under light load.

Each of a few clients sends at most 10 requests a second, to the unavailable volume or to a healthy one.
--control fails only one of that volume's two disks.
"""

import collections
import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import Lab, generate_names, make_commit, make_put, run_script
from unavailable_volume import LAB_OPTIONS, VOLUME_COUNT, fail_one_volume

DURATION_S = 20


def send_requests(lab, priority, method, volume_index):
    names = generate_names(f"north/{priority}/{method}", volume_index, VOLUME_COUNT)
    counts, deadline = collections.Counter(), time.monotonic() + DURATION_S
    while time.monotonic() < deadline:
        name = next(names)
        request = {"keys": [name]} if method == "Get" else make_commit(make_put(name, 1), transaction_id=name)
        counts[lab.send_request("north-01", method, request, priority).code] += 1
        time.sleep(0.1)
    return counts


def check_background_requests():
    with Lab(LAB_OPTIONS) as lab, ThreadPoolExecutor(12) as executor:
        failed_index = fail_one_volume(lab)
        indexes = {"failed": failed_index, "healthy": (failed_index + 1) % VOLUME_COUNT}
        clients = {
            (priority, method, target): executor.submit(send_requests, lab, priority, method, indexes[target])
            for priority, method, target in itertools.product(
                ("counter", "batch", "report"), ("Get", "Commit"), indexes
            )
        }
        timeout_count = refusal_count = 0
        for (priority, method, target), client in clients.items():
            counts = client.result()
            print(f"  {priority} {method}, {target} volume: {dict(counts)}")
            if priority != "counter":
                timeout_count += counts["deadline_exceeded"]
                refusal_count += counts["resource_exhausted"] if target == "healthy" else 0
        print(f"batch and report timeouts: expected 0, actual {timeout_count}")
        print(f"batch and report refusals on the healthy volume: expected 0, actual {refusal_count}")
        return timeout_count > 0 or refusal_count > 20


run_script(check_background_requests)
