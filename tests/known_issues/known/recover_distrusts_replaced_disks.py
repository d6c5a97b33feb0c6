#!/usr/bin/env python3
"""O10, F2: after `controller recover`, volumes wait for the old data of disks that were replaced while South was down.

Each of North's disks is replaced and rebuilt in turn. After the recovery, North returns intact.
--control restarts the nodes without replacing their disks. --declare-lost also follows the advice of status.
"""

import sys
import time

from known_lab import IS_CONTROL, Lab, make_add, make_put, poll_until, run_script, wait_until
from recovery_lab import recover_on_south, stop_south

KEYS = ["north/license", "north/balance", "north/deleted"]
NODES = ("north-01", "north-02")


def has_two_copies(lab: Lab) -> bool:
    status = lab.get_status()
    return all(volume.get("healthyCopies") == 2 for volume in status["volumes"] + status["commitLogs"])


def read_values(lab: Lab, description: str) -> list[object]:
    poll_until(lambda: lab.send_request("south-01", "Get", {"keys": KEYS}).code == "ok", 10)
    reply = lab.send_request("south-01", "Get", {"keys": KEYS}, timeout_ms=1000)
    values = [record.get("value") for record in reply.body.get("records", [])]
    print(f"{description}: expected revoked, 1005, None; actual {values or reply}; {lab.describe_health('south-01')}")
    return values


def check_reads() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        lab.commit_mutations(*map(make_put, KEYS, ("valid", 1000, "present")))
        stop_south(lab)
        lab.commit_mutations({"key": KEYS[2], "delete": {}})
        for node in NODES:
            lab.inject_fault("kill", f"node:{node}")
            if not IS_CONTROL:
                lab.inject_fault("wipe", f"disk:{node}-d01")
            lab.inject_fault("start", f"node:{node}")
            time.sleep(2)
            wait_until(lambda: has_two_copies(lab), "every volume has two healthy copies", 20)
        lab.commit_mutations(make_put(KEYS[0], "revoked"), make_add(KEYS[1], 5))
        time.sleep(3)
        recover_on_south(lab)
        for node in NODES:
            lab.inject_fault("start", f"node:{node}")
        values = read_values(lab, "North is back")
        if not values and "--declare-lost" in sys.argv:
            print(lab.run_confirmed_command("disk", "declare-lost", *NODES)[-1500:])
            if not read_values(lab, "after declare-lost"):
                print(lab.run_confirmed_command("volume", "accept-loss", 1, 2, 3)[:600])
                read_values(lab, "after accept-loss")
        return values != [{"text": "revoked"}, {"integer": "1005"}, None]


run_script(check_reads)
