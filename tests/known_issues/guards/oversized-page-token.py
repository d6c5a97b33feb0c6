# ruff: noqa: ANN201
"""A Scan with an oversized pageToken must be refused quickly, and must not take a node out of service.

A real token gets 6 MB of unknown protobuf fields appended. --control sends as many bytes in `prefix` instead.
"""

import base64
import time

from guard_lab import IS_CONTROL, CounterLoad, Lab, run_script

TOKEN_PREFIX = "north/office17/"
# Start and end tags of group 15.
EMPTY_GROUP = b"\x7b\x7c"


def check_for_bug():
    with Lab() as lab:
        reader = lab.connect(token=lab.create_token("office17", prefixes=[TOKEN_PREFIX], highestPriority="report"))
        mutations = [{"key": f"{TOKEN_PREFIX}{index}", "put": {"text": "x"}} for index in range(10)]
        lab.connect().call_checked("RecordService/Commit", {"transactionId": "load", "mutations": mutations})
        request = {"prefix": TOKEN_PREFIX, "limit": 9}
        page_token = reader.call_checked("RecordService/Scan", request)["nextPageToken"]
        oversized = base64.urlsafe_b64encode(
            base64.urlsafe_b64decode(page_token + "==") + EMPTY_GROUP * 3_000_000
        ).decode()
        revision, initial_memory = lab.get_status()["mapRevision"], lab.get_memory_mib()["north-01"]
        with CounterLoad(lab) as load:
            time.sleep(1)
            reply = reader.call("RecordService/Scan", {**request, "prefix" if IS_CONTROL else "pageToken": oversized})
            time.sleep(3)
        growth = lab.get_memory_mib().get("north-01", 0) - initial_memory
        evictions = [
            event["message"] for event in lab.list_events(revision, "south-01") if event["code"] == "DISKS_DOWN"
        ]
        print(f"scan: {str(reply)[:200]}\n{load}")
        print("expected: no eviction, and under 512 MiB of memory for one request")
        print(f"actual: evictions {evictions}; peak memory of north-01 grew by {growth} MiB")
        return bool(evictions) or growth > 512


run_script(check_for_bug)
