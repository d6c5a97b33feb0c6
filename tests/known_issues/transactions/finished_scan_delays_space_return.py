"""O21: after a paged batch scan has ended, deleted records keep their space for 60 s.

Run from the project's root. --control omits the scan.
"""

import base64
import os
import time

from lab_support import IS_CONTROL, Lab, run_script

RECLAMATION_TIMEOUT_S = 30


def check_space_return() -> bool:
    topology = ("--nodes-per-site", 2, "--disk-groups", 2, "--disks-per-node", 1, "--volumes", 4)
    with Lab(*topology, "--disk-mode", "modelled", "--log-retention-mib", 4, "--write-buffer-mib", 8) as lab:
        node = lab.nodes[0]

        def get_used_mib() -> int:
            return sum(int(disk.get("usedBytes", 0)) for disk in lab.get_status(node)["disks"]) >> 20

        lab.put_records("accounts", [f"north/account/{index}" for index in range(30)])
        keys = [f"south/photo/{index}" for index in range(1000)]
        for index in range(0, len(keys), 10):
            lab.put_records(f"photos{index}", keys[index : index + 10], base64.b64encode(os.urandom(75000)).decode())
        time.sleep(3)
        if not IS_CONTROL:
            request = {"prefix": "north/account/", "limit": 10}
            while token := lab.require_reply(node, "Scan", request, "batch").get("nextPageToken"):
                request["pageToken"] = token
        initial_mib = get_used_mib()
        mutations = [{"key": key, "delete": {}} for key in keys]
        lab.require_reply(node, "Commit", {"transactionId": "delete", "mutations": mutations})
        start_time = time.monotonic()
        while (used_mib := get_used_mib()) > initial_mib / 2 and time.monotonic() - start_time < 80:
            time.sleep(1)
        duration_s = time.monotonic() - start_time
        print(f"{initial_mib} MiB used before the deletion, {used_mib} MiB after {duration_s:.0f} s")
        return duration_s > RECLAMATION_TIMEOUT_S


run_script(check_space_return)
