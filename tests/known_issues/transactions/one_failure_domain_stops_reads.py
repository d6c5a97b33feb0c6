# ruff: noqa: ANN201
"""G3: with one failure domain left, writes are refused and reads work.

The disks of three of the four disk groups fail one after another; all nodes and controllers keep running.
With --control only two groups fail.
"""

import time

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"
FAILED_GROUPS = ["south-g1", "south-g2"] + ([] if IS_CONTROL else ["north-g2"])


def check_reads():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--volumes", 4) as lab:
        keys = [f"north/{{c{index}}}/license" for index in range(16)]
        lab.put_records("licenses", keys)
        for group in FAILED_GROUPS:
            lab.inject_fault("fail", f"group:{group}")
            time.sleep(4)
        deadline, failures = time.monotonic() + 35, dict.fromkeys(keys)
        while failures and time.monotonic() < deadline:
            replies = {key: lab.send_request(NODE, "Get", {"keys": [key]}, timeout_ms=500) for key in failures}
            failures = {key: reply for key, reply in replies.items() if reply.code != "ok"}
        print("status:", lab.describe_health(NODE))
        for volume in lab.get_status(NODE)["volumes"][:4]:
            print({field: volume[field] for field in ("id", "ownerDisk", "healthyCopies", "service")})
        print(f"Get: expected {len(keys)} of {len(keys)} records; actual {len(keys) - len(failures)}")
        if failures:
            print("first failure:", next(iter(failures.values())))
        return bool(failures)


run_script(check_reads)
