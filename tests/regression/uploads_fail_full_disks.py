"""S35: concurrent uploads run past the 95% limit into ENOSPC, and the disks of 400 MiB never reopen.

With --control there is one uploader, which slows down above 85%.
"""

import collections
import itertools
import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import IS_CONTROL, ApiError, Lab, make_put, run_script

CAPACITY_BYTES = 400 << 20
VALUE_BYTES = 8_000_000
UPLOADER_COUNT = 16
MAX_ERROR_COUNT = 100
RECOVERY_TIMEOUT_S = 45
KEYSPACES = ("north", "south", "state")
TOPOLOGY = "--disk-mode modelled --nodes-per-site 2 --disks-per-node 1 --disk-groups 2"


def print_status(lab: Lab) -> None:
    status = lab.get_status()
    states = [disk["state"].rpartition("_")[2] for disk in status["disks"]]
    codes = [finding["code"] for finding in status.get("findings", [])]
    print(time.strftime("%T"), list(lab.get_used_percentages().values()), states, codes, flush=True)


def list_failed_disks(lab: Lab) -> list[str]:
    return [disk["name"] for disk in lab.get_status()["disks"] if disk["state"].endswith("_FAILED")]


def upload_until_refused(lab: Lab) -> list[str]:
    """Returns the acknowledged keys."""
    acknowledged_keys: list[str] = []
    errors: collections.Counter[str] = collections.Counter()
    indexes = itertools.count()
    value = os.urandom(VALUE_BYTES)

    def run_uploader(_uploader_index: int) -> None:
        while errors.total() - errors["resource_exhausted"] < MAX_ERROR_COUNT:
            if IS_CONTROL and max(lab.get_used_percentages().values()) > 85:
                time.sleep(1)
                errors["control"] += 2
            index = next(indexes)
            key = f"{KEYSPACES[index % 3]}/photo/{index}"
            try:
                lab.commit_mutations(make_put(key, value), retry_s=0)
                acknowledged_keys.append(key)
            except ApiError as error:
                errors["full" if "is full" in str(error) else error.code] += 1
                time.sleep(0.2)

    with ThreadPoolExecutor(UPLOADER_COUNT) as executor:
        list(executor.map(run_uploader, range(1 if IS_CONTROL else UPLOADER_COUNT)))
    print(f"{len(acknowledged_keys)} uploads acknowledged; errors: {dict(errors)}")
    return acknowledged_keys


def run_scenario() -> bool:
    with Lab(
        f"{TOPOLOGY} --volumes 8 --log-retention-mib {CAPACITY_BYTES // 10 >> 20}", spreads_requests=True, retry_s=60
    ) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=CAPACITY_BYTES)
        time.sleep(1)
        pending_keys = upload_until_refused(lab)[::3]
        print_status(lab)
        deadline = time.monotonic() + RECOVERY_TIMEOUT_S
        while pending_keys and time.monotonic() < deadline:
            try:
                lab.require_reply(None, "Get", {"keys": pending_keys[:1]}, retry_s=3)
                lab.commit_mutations(*[{"key": key, "delete": {}} for key in pending_keys[:10]], retry_s=3)
                del pending_keys[:10]
            except ApiError as error:
                print(error)
                print_status(lab)
        while (failed_disks := list_failed_disks(lab)) and time.monotonic() < deadline:
            time.sleep(1)
        print(f"expected: no undeleted record and no failed disk; actual: {len(pending_keys)} and {failed_disks}")
        return bool(pending_keys or failed_disks)


run_script(run_scenario)
