# ruff: noqa: ANN201
"""G3: with one failure domain left, reads work. A partitioned Scan, as a backup uses, is a read.

The scanned volume keeps its owner, and Get works. With --control two disk groups remain.
"""

import time

from lab_support import IS_CONTROL, Lab, compute_xxh64, run_script

NODE = "north-01"
FAILED_GROUPS = ["south-g1", "south-g2"] + ([] if IS_CONTROL else ["north-g2"])


def check_scans():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--volumes", 4) as lab:
        owners = lab.get_owners(NODE)["north"]
        tag = next(tag for tag in map(str, range(100)) if owners[compute_xxh64(tag) % len(owners)] == NODE)
        prefix = f"north/{{{tag}}}/"
        keys = [f"{prefix}{index:05}" for index in range(1001)]
        lab.put_records("load", keys)
        for group in FAILED_GROUPS:
            lab.inject_fault("fail", f"group:{group}")
            time.sleep(4)
        print("status:", lab.describe_health(NODE))
        print("Get:", lab.require_reply(NODE, "Get", {"keys": keys[:1]}))
        has_bug = False
        for priority in ("counter", "batch", "report"):
            for _ in range(5):
                reply = lab.send_request(NODE, "Scan", {"prefix": prefix, "partitionCount": 1}, priority)
                if reply.code == "ok":
                    break
                time.sleep(1)
            actual = f"{len(reply.body['partitionTokens'])} tokens" if reply.code == "ok" else reply
            print(f"{priority} Scan: expected 1 token; actual {actual}")
            has_bug |= reply.code not in ("ok", "resource_exhausted")
        return has_bug


run_script(check_scans)
