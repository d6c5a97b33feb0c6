# ruff: noqa: ANN001, ANN201, ANN202
"""B16, O21: a constant load on ten counters does not fill their volume, because outcomes expire after a day.

Transaction ids are ascending receipt numbers. clock_shim.c advances the clocks of all processes equally, for 100
hours. To need fewer transactions, each outcome has about 10 KB: ten adds of long keys return their values.
With --control the ids are random.
"""

import base64
import os
import uuid
from concurrent.futures import ThreadPoolExecutor

from aging_lab import ApiError, Lab, run_main

CAPACITY_MIB = 600
HOUR_COUNT = 100
TRANSACTIONS_PER_HOUR = 400


def run_scenario(is_control):
    topology = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    storage = ("--disk-mode", "modelled", "--write-buffer-mib", 4, "--log-retention-mib", 16)
    with Lab(*topology, *storage, has_clock_shim=True) as lab, ThreadPoolExecutor(4) as executor:
        lab.set_disk_capacity(CAPACITY_MIB)
        keys = ["south/sequence/" + base64.b64encode(os.urandom(700)).decode() for _ in range(10)]
        mutations = [{"key": key, "add": {"delta": "1", "returnValue": True}} for key in keys]

        def commit_receipt(number):
            transaction_id = uuid.uuid4().hex if is_control else f"receipt-{number:09}"
            lab.call_api("RecordService/Commit", {"transactionId": transaction_id, "mutations": mutations}, 5)
            # The neighbouring volumes of each disk are written too.
            if number % 20 == 0:
                lab.commit_mutations([{"key": key, "add": {"delta": "1"}} for key in ("north/count", "state/count")])

        def get_used_mib():
            return max(int(disk.get("usedBytes", 0)) for disk in lab.get_status()["disks"]) >> 20

        print(f"expected: the used space levels off after 27 hours, and no commit is refused in {HOUR_COUNT} hours")
        for hour in range(HOUR_COUNT):
            try:
                first_number = hour * TRANSACTIONS_PER_HOUR
                list(executor.map(commit_receipt, range(first_number, first_number + TRANSACTIONS_PER_HOUR)))
            except ApiError as error:
                if not any(finding.startswith("VOLUMES_FULL") for finding in lab.list_findings()):
                    raise
                print(f"actual:   hour {hour}: {error.code}, {get_used_mib()} MiB used")
                lab.commit_mutations([{"key": key, "delete": {}} for key in keys])
                lab.advance_hours(28)
                print(f"28 hours after all its records were deleted: {get_used_mib()} MiB used,", lab.list_findings())
                return 1
            lab.advance_hours(1)
            if hour % 20 == 19:
                print(f"hour {hour + 1}: {get_used_mib()} MiB used")
        print("actual:   no commit was refused")
        return 0


run_main(run_scenario)
