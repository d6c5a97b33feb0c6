# ruff: noqa: ANN001, ANN201
"""After a temporary disk failure ends, full redundancy must return without an operator (F2, O19).

The disks are up to 82% full. One of North's four disks fails for 10 s. With --control they are 50% full.
"""

import time

from storage_lab import Lab, fill_disks, run_main, wait_until

CAPACITY_MIB = 100
FAILED_DISK = "north-01-d01"
FAULT_DURATION_S = 10
RECOVERY_TIMEOUT_S = 150


def run_scenario(is_control):
    options = ("--nodes-per-site", 4, "--disks-per-node", 1, "--disk-groups", 4, "--volumes", 12)
    with Lab(*options, "--log-retention-mib", CAPACITY_MIB // 10) as lab:
        lab.set_disk_faults({"capacity_bytes": CAPACITY_MIB << 20})
        time.sleep(1)
        fill_disks(lab, 50 if is_control else 82)
        time.sleep(3)
        lab.wait_until_healthy()
        print(f"before: HEALTH_OK, used percent {lab.get_used_percentages()}")
        lab.inject_fault("fail", f"disk:{FAILED_DISK}")
        time.sleep(FAULT_DURATION_S)
        # Ends the failure, and unlike `fault heal` keeps capacity_bytes.
        lab.set_disk_faults({"capacity_bytes": CAPACITY_MIB << 20})
        is_healthy = bool(wait_until(lab.is_healthy, RECOVERY_TIMEOUT_S, interval_s=1))
        print(f"expected: HEALTH_OK within {RECOVERY_TIMEOUT_S} s after {FAILED_DISK} works again")
        print(f"actual:   is_healthy={is_healthy}, findings {[text.partition(':')[0] for text in lab.list_findings()]}")
        for disk in lab.get_status()["disks"]:
            if disk["reason"]:
                print(f"  {disk['name']}: {disk['state']}: {disk['reason'].rpartition(': ')[2]}")
        return 0 if is_healthy else 1


run_main(run_scenario)
