# ruff: noqa: ANN001, ANN201
"""A16: `keyspace add` must not abort the open scans of a healthy cluster. --control adds no keyspace."""

import time

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"
# Any node may serve a later page.
LATER_PAGE_NODE = "north-02"
RECORD_COUNT = 15000


def read_remaining_pages(lab, request, page_token):
    """Returns the number of records read, and the reply that failed or None."""
    record_count, deadline = 0, time.monotonic() + 20
    while page_token:
        reply = lab.send_request(LATER_PAGE_NODE, "Scan", request | {"pageToken": page_token}, "batch")
        if reply.code in ("resource_exhausted", "unavailable") and time.monotonic() < deadline:
            time.sleep(0.2)
            continue
        if reply.code != "ok":
            return record_count, reply
        record_count += len(reply.body["records"])
        page_token = reply.body["nextPageToken"]
    return record_count, None


def check_scans():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2) as lab:
        lab.put_records("load", [f"north/record/{index:06}" for index in range(RECORD_COUNT)])
        request = {"limit": 6000}
        page = lab.require_reply(NODE, "Scan", request, "batch")
        page = lab.require_reply(NODE, "Scan", request | {"pageToken": page["nextPageToken"]}, "batch")
        partition_tokens = lab.require_reply(NODE, "Scan", {"partitionCount": 1}, "batch")["partitionTokens"]
        if not IS_CONTROL:
            lab.run_cli_command("keyspace", "add", "permits", "--volumes", 4).check_returncode()
        time.sleep(2)
        has_bug = False
        for name, token, expected_count in (
            ("paged scan, page 3", page["nextPageToken"], RECORD_COUNT - 12000),
            ("partitioned scan", partition_tokens[0], RECORD_COUNT),
        ):
            record_count, failed_reply = read_remaining_pages(lab, request, token)
            print(f"{name}: expected {expected_count} records; actual {record_count}, error: {failed_reply}")
            has_bug |= record_count != expected_count or failed_reply is not None
        return has_bug


run_script(check_scans)
