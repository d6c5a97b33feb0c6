# ruff: noqa: ANN001, ANN201
"""One 8 MiB batch put must not evict a healthy site (B2, F5).

The link has 100 Mb/s and a buffer of 1,000 ms. --control uses a buffer of 100 ms.
"""

import base64
import os
import time

from overload_lab import Lab, run_main


def run_scenario(is_control):
    buffer_ms = 100 if is_control else 1000
    options = "--nodes-per-site 3 --disk-groups 3 --disk-mode modelled --link-mbit 100 --link-rtt-ms 4"
    with Lab(f"{options} --link-buffer-ms {buffer_ms}", cpu_count=3) as lab:
        workload = lab.start_workload({"counter": 100}, thread_count=1, connection_count=60)
        time.sleep(3)
        start_time = time.time()
        mutation = {"key": "south/document", "put": {"data": base64.b64encode(os.urandom(8 << 20)).decode()}}
        status, reply = lab.call_method(
            lab.open_connection("south", timeout=25),
            "RecordService/Commit",
            {"transactionId": "upload", "mutations": [mutation]},
            {"twinstore-priority": "batch", "connect-timeout-ms": "20000"},
        )
        time.sleep(4)
        one_site_count = workload.stop()[0]["counter"]["two_disk_groups_count"]
        evictions = [message for _, code, message in lab.list_events(start_time) if code == "DISKS_DOWN"]
        print(f"the put: expected HTTP 200 or 429, actual {status} {reply}")
        print(f"evictions: expected none, actual {evictions}")
        print(f"counter commits acknowledged in one site: expected 0, actual {one_site_count}")
        return status not in (200, 429) or bool(evictions) or one_site_count > 0


run_main(run_scenario, __doc__)
