# ruff: noqa: ANN201
"""A16: a partitioned scan loses its snapshot only after 60 s without a page request.

One reader takes 70 s for partition 0, pauses for 10 s, and starts partition 1. With --control it pauses for 1 s.
"""

import time

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"
PAUSE_S = 1 if IS_CONTROL else 10


def check_partitions():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2) as lab:
        lab.put_records("load", [f"north/record/{index}" for index in range(400)])
        request = {"prefix": "north/"}
        token, second_token = lab.require_reply(NODE, "Scan", request | {"partitionCount": 2})["partitionTokens"]
        for _ in range(14):
            token = lab.require_reply(NODE, "Scan", request | {"pageToken": token, "limit": 1})["nextPageToken"]
            time.sleep(5)
        assert not lab.require_reply(NODE, "Scan", request | {"pageToken": token})["nextPageToken"]
        time.sleep(PAUSE_S)
        reply = lab.send_request(NODE, "Scan", request | {"pageToken": second_token})
        actual = f"{len(reply.body['records'])} records" if reply.code == "ok" else reply
        print(f"partition 1, {PAUSE_S} s after the scan's last page request: expected records; actual {actual}")
        return reply.code == "aborted"


run_script(check_partitions)
