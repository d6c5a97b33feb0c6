"""S28: after a paged batch scan has ended, large values that are deleted in another volume must return their space.

Run from the project's root. --control omits the scan.
"""

import base64
import os
import time

from lab_fixture import IS_CONTROL, Lab, run_script

RECLAMATION_TIMEOUT_S = 30


def check_space_return(record_count: int = 1000, random_bytes: int = 75000, batch_size: int = 10) -> bool:
    topology = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 4"
    with Lab(f"{topology} --disk-mode modelled --log-retention-mib 4 --write-buffer-mib 8") as lab:
        node = lab.nodes[0]

        def get_used_mib() -> int:
            return sum(int(disk.get("usedBytes", 0)) for disk in lab.get_status(node)["disks"]) >> 20

        lab.put_records("accounts", [f"north/account/{index}" for index in range(30)])
        keys = [f"south/photo/{index}" for index in range(record_count)]
        for index in range(0, len(keys), batch_size):
            text = base64.b64encode(os.urandom(random_bytes)).decode()
            lab.put_records(f"photos{index}", keys[index : index + batch_size], text)
        time.sleep(3)
        if not IS_CONTROL:
            request = {"prefix": "north/account/", "limit": 10}
            while token := lab.require_reply(node, "Scan", request, "batch").get("nextPageToken"):
                request["pageToken"] = token
        initial_mib = get_used_mib()
        for index in range(0, len(keys), 1000):
            mutations = [{"key": key, "delete": {}} for key in keys[index : index + 1000]]
            lab.require_reply(node, "Commit", {"transactionId": f"delete{index}", "mutations": mutations})
        start_time = time.monotonic()
        while (used_mib := get_used_mib()) > initial_mib / 2 and time.monotonic() - start_time < 80:
            time.sleep(1)
        duration_s = time.monotonic() - start_time
        print(f"{initial_mib} MiB used before the deletion, {used_mib} MiB after {duration_s:.0f} s")
        return duration_s > RECLAMATION_TIMEOUT_S


if __name__ == "__main__":
    run_script(check_space_return)
