"""G3: with one failure domain left, the key of a just acknowledged write cannot be read, scanned or backed up.

Three of four nodes are killed right after the acknowledgement. --control waits 3 s first.
"""

import os
import signal
import time

from lab_fixture import IS_CONTROL, Lab, make_put, run_script

KEY = "north/license"
SURVIVOR = "south-01"
ROUND_COUNT = 4


def check_reads() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        process_ids = [lab.get_process_id(node) for node in lab.nodes if node != SURVIVOR]
        lab.commit_mutations(make_put(KEY, "valid"))
        if IS_CONTROL:
            time.sleep(3)
        for process_id in process_ids:
            os.kill(process_id, signal.SIGKILL)
        time.sleep(5)
        lab.get_value("north/other", SURVIVOR)
        has_bug = False
        for method, body in (("Get", {"keys": [KEY]}), ("Scan", {"prefix": "north/", "partitionCount": 1})):
            reply = lab.send_request(SURVIVOR, method, body)
            print(f"{method}: expected ok, actual {reply}")
            has_bug |= reply.code != "ok"
        return has_bug


# The volume may happen to log the write before the kill.
run_script(lambda: any(check_reads() for _ in range(ROUND_COUNT)))
