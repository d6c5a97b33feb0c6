# ruff: noqa: ANN001, ANN201
"""A batch commit with 2,000 conditions in one {tag} must not evict healthy hard disks (B14, F5, F7).

--control reads the same records with a batch Get instead.
"""

import random
import time

from overload_lab import Lab, format_class, format_key, run_main, store_records

RECORD_COUNT = 60000
KEY_PREFIX = "state/{renewals}/"


def run_scenario(is_control):
    with Lab(
        "--disk-mode modelled-hdd --log-retention-mib 2 --write-buffer-mib 16 --link-rtt-ms 2", cpu_count=3
    ) as lab:
        versions = store_records(lab, RECORD_COUNT, KEY_PREFIX)
        time.sleep(8)
        workload = lab.start_workload({"counter": 50}, thread_count=1, connection_count=100, photo_fraction=0.0)
        time.sleep(4)
        start_time = time.time()
        indexes = random.Random(1).sample(range(RECORD_COUNT), 2000)
        conditions = [{"key": format_key(index, KEY_PREFIX), "version": versions[index // 1000]} for index in indexes]
        if is_control:
            method, request = "Get", {"keys": [condition["key"] for condition in conditions]}
        else:
            mutations = [{"key": condition["key"], "put": {"text": "renewed"}} for condition in conditions]
            method, request = "Commit", {"transactionId": "renewal", "conditions": conditions, "mutations": mutations}
        headers = {"twinstore-priority": "batch", "connect-timeout-ms": "40000"}
        status, reply = lab.call_method(lab.open_connection(timeout=45), f"RecordService/{method}", request, headers)
        print(f"{method}: HTTP {status} after {time.time() - start_time:.1f} s {reply.get('message', '')}")
        print(f"status findings: {[finding['code'] for finding in lab.get_status()['findings']]}")
        print(f"counters: {format_class(workload.stop()[0]['counter'])}")
        events = lab.list_events(start_time)
        for seconds, code, message in events:
            if code in ("DISKS_DOWN", "RECOVERY_STARTED"):
                print(f"{seconds:5.1f} s {message}")
        eviction_count = sum(code == "DISKS_DOWN" for _, code, _ in events)
        print(f"evictions: expected 0, actual {eviction_count}")
        return eviction_count > 0


run_main(run_scenario, __doc__)
