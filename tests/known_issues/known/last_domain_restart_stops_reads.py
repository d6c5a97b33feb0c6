"""G3: with one failure domain left, a restart of its node stops all reads.

With --control the node keeps running.
"""

import time

from known_lab import IS_CONTROL, Lab, make_put, poll_until, run_script

KEY = "north/license"
SURVIVOR = "south-01"


def check_read() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        lab.commit_mutations(make_put(KEY, "valid"))
        time.sleep(3)
        lab.set_disk_faults([f"{node}-d01" for node in lab.nodes if node != SURVIVOR], is_failed=True)
        time.sleep(5)
        print(f"Get before the restart: {lab.get_value(KEY, SURVIVOR)!r}")
        for action in () if IS_CONTROL else ("kill", "start"):
            lab.inject_fault(action, f"node:{SURVIVOR}")
        poll_until(lambda: lab.send_request(SURVIVOR, "Get", {"keys": [KEY]}).code == "ok", 15)
        reply = lab.send_request(SURVIVOR, "Get", {"keys": [KEY]})
        print(f"Get: expected ok, actual {reply}; status: {lab.describe_health(SURVIVOR)}")
        return reply.code != "ok"


run_script(check_read)
