# ruff: noqa: ANN201
"""A16: a snapshot is lost before page two only to 64 NEWER scans. Here all other scans are older.

The control opens 60 older scans instead of 64.
"""

import time

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"
OLDER_SCAN_COUNT = 60 if IS_CONTROL else 64


def check_new_scans():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2) as lab:
        keys = [f"north/record/{index:05}" for index in range(6000)]
        lab.put_records("load", keys)
        for _ in range(OLDER_SCAN_COUNT):
            request = {"prefix": "north/", "limit": 10}
            page = lab.require_reply(NODE, "Scan", request, "batch")
            lab.require_reply(NODE, "Scan", request | {"pageToken": page["nextPageToken"]}, "batch")
        has_bug = False
        for priority in ("counter", "batch", "report"):
            request = {"prefix": "north/"}
            page = lab.require_reply(NODE, "Scan", request, priority)
            lab.put_records(f"update-{priority}", keys[:1], priority)
            time.sleep(2)
            record_count, error = len(page["records"]), None
            while page["nextPageToken"] and error is None:
                reply = lab.send_request(NODE, "Scan", request | {"pageToken": page["nextPageToken"]}, priority)
                if reply.code == "ok":
                    page = reply.body
                    record_count += len(page["records"])
                elif reply.code != "resource_exhausted":
                    error = reply
            print(
                f"{priority} scan, no newer scan: expected {len(keys)} records; actual {record_count}, error: {error}"
            )
            has_bug |= error is not None and error.code == "aborted"
        return has_bug


run_script(check_new_scans)
