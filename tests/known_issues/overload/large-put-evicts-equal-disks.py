# ruff: noqa: ANN001, ANN201
"""When all disks are equally slow, one 8 MiB batch put must evict none and fail no counter (F5, B14).

Every disk is limited to 12 MB/s, as in the overload drill. --control omits the put.
"""

import base64
import os
import time

from overload_lab import Lab, SetupError, format_class, run_main


def run_scenario(is_control):
    with Lab("--disk-mode modelled --link-rtt-ms 4", cpu_count=3) as lab:
        lab.inject_fault("slow all --disk-mb-s 12")
        workload = lab.start_workload({"counter": 100}, thread_count=1, photo_fraction=0.0)
        time.sleep(6)
        workload.begin_phase()
        start_time = time.time()
        if not is_control:
            mutation = {"key": "south/document", "put": {"data": base64.b64encode(os.urandom(8 << 20)).decode()}}
            status, reply = lab.call_method(
                lab.open_connection(timeout=25),
                "RecordService/Commit",
                {"transactionId": "upload", "mutations": [mutation]},
                {"twinstore-priority": "batch", "connect-timeout-ms": "20000"},
            )
            print(f"the put: HTTP {status} {reply}")
        time.sleep(30)
        baseline, loaded = (phase["counter"] for phase in workload.stop())
        print(f"baseline: {format_class(baseline)}")
        print(f"then:     {format_class(loaded)}")
        if baseline["succeeded_count"] != baseline["scheduled_count"]:
            raise SetupError("counter transactions failed before the put")
        evictions = [
            (round(seconds, 1), text) for seconds, code, text in lab.list_events(start_time) if code == "DISKS_DOWN"
        ]
        failure_count = loaded["scheduled_count"] - loaded["succeeded_count"]
        print(f"evictions: expected 0, actual {len(evictions)} {evictions[:2] + evictions[2:][-1:]}")
        print(f"failed counter transactions: expected 0, actual {failure_count}")
        return bool(evictions) or failure_count > 0


run_main(run_scenario, __doc__)
