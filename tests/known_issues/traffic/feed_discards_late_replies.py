# ruff: noqa: ANN201
"""N1, N3, N4, B10: any node serves a feed, which delivers every change and trails by about 2 s.

North's disks fail. One 8 MiB record and then a small one are written. A report reads the feed from a North node with a
60 s timeout, across an idle 50 Mb/s link. With --control the record has 4 MiB, which cross the link in under 1 s.
With --five-minutes the reader continues for 310 s instead of 40 s.
"""

import base64
import collections
import os
import sys
import time

from lab_support import IS_CONTROL, Lab, run_script

DURATION_S = 310 if "--five-minutes" in sys.argv else 40
VALUE_BYTES = (4 if IS_CONTROL else 8) << 20


def check_feed():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--link-mbit", 50, "--link-rtt-ms", 2) as lab:
        page = lab.require_reply("north-01", "ReadChanges", {"prefix": "north/"})
        lab.inject_fault("fail", "site:north")
        time.sleep(4)
        values = {
            "north/{c1}/document": {"data": base64.b64encode(os.urandom(VALUE_BYTES)).decode()},
            "north/{c1}/license": {"text": "class D"},
        }
        for key, value in values.items():
            body = {"transactionId": key, "mutations": [{"key": key, "put": value}]}
            lab.require_reply("south-01", "Commit", body, timeout_ms=20000)
        missing_keys = set(values)
        counts = collections.Counter()
        end_time = time.monotonic() + DURATION_S
        while missing_keys and time.monotonic() < end_time:
            request = {"prefix": "north/", "token": page["nextToken"]}
            reply = lab.send_request("north-01", "ReadChanges", request, "report", timeout_ms=60000)
            counts[reply.code] += 1
            if reply.code == "ok":
                page = reply.body
                missing_keys -= {change["record"]["key"] for change in page["changes"]}
            time.sleep(0.5)
        print(f"replies: {dict(counts)}; completeVersion {page['completeVersion']}, now {time.time_ns() // 1000}")
        print(f"undelivered changes: expected none; actual {sorted(missing_keys)}")
        print("status:", lab.describe_health("south-01"))
        return bool(missing_keys)


run_script(check_feed)
