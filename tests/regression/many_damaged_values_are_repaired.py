"""The value files of one disk, the owner's, are overwritten with zeros. Three copies stay intact and reachable.

No read may fail with `data_loss`, which clients do not retry.
"""

import collections
import random
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import Json, Lab, make_put, run_script, wait_until

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1 --cache-mib 8"
RECORD_COUNT = 3000


def check() -> bool:
    with Lab(OPTIONS, spreads_requests=True) as lab:
        texts = {f"south/document/{index:04}": random.randbytes(4200).hex() for index in range(RECORD_COUNT)}
        keys = list(texts)
        for offset in range(0, RECORD_COUNT, 50):
            lab.commit_mutations(*(make_put(key, texts[key]) for key in keys[offset : offset + 50]))
        wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "the cluster is healthy")
        owner = lab.list_volumes("south")[0]["ownerDisk"]
        directory = lab.get_disk_directory(owner) / "cells/values"
        last_text = texts[keys[-1]].encode()
        wait_until(
            lambda: any(last_text in path.read_bytes() for path in directory.glob("*.values")),
            f"{owner} has applied the puts",
        )
        for path in directory.glob("*.values"):
            with path.open("r+b") as file:
                file.write(bytes(path.stat().st_size))
        deadline = time.monotonic() + 8

        def send_requests(method: str, create_request: Callable[[], Json]) -> collections.Counter:
            counts = collections.Counter()
            while time.monotonic() < deadline:
                reply = lab.send_request(None, method, create_request(), "counter", 10_000)
                counts[method, reply.code] += 1
                if reply.code == "ok":
                    assert all(r["value"]["text"] == texts[r["key"]] for r in reply.body["records"])
                time.sleep(0.1)
            return counts

        workloads = [("Get", lambda: {"keys": random.sample(keys, 10)})] * 4
        workloads.append(("Scan", lambda: {"prefix": f"south/document/{random.randrange(3)}", "limit": 1000}))
        with ThreadPoolExecutor(len(workloads)) as pool:
            counts = sum(pool.map(lambda workload: send_requests(*workload), workloads), collections.Counter())
        print(dict(counts))
        assert lab.find_log_lines("repaired the value"), "no value was repaired"
        for offset in range(0, RECORD_COUNT, 100):
            request = {"keys": keys[offset : offset + 100]}
            wait_until(
                lambda request=request: lab.send_request(None, "Get", request, timeout_ms=10_000).code == "ok",
                f"the records from {offset} on are readable",
            )
        return any(code == "data_loss" for _, code in counts)


run_script(check)
