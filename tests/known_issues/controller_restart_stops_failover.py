# ruff: noqa: ANN201
"""B8, B11: while North is down, one controller restarts. A later disk failure in South then has no failover.

--control does not restart the controller.
"""

import time

from lab_fixture import IS_CONTROL, Lab, make_commit, make_put, poll_until, run_script


def check_failover():
    with Lab("--nodes-per-site 4 --disks-per-node 1 --volumes 1") as lab:
        lab.inject_fault("power-loss", "site:north")
        lab.commit_mutations(make_put("south/record", 1), node="south-01")
        time.sleep(3)
        if not IS_CONTROL:
            lab.inject_fault("kill", "controller:south-c1")
            lab.inject_fault("start", "controller:south-c1")
        time.sleep(5)
        lab.commit_mutations(make_put("south/record", 2), node="south-01")
        disk = lab.list_volumes("south", "south-01")[0]["ownerDisk"]
        lab.inject_fault("fail", f"disk:{disk}")
        request = make_commit(make_put("south/record", 3))
        is_served = poll_until(lambda: lab.send_request("south-01", "Commit", request).code == "ok", 35)
        print(f"expected: a commit within 35 s after {disk} fails")
        print(f"actual:   {lab.send_request('south-01', 'Commit', request)}; {lab.describe_health('south-01')}")
        return not is_served


run_script(check_failover)
