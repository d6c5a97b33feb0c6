#!/usr/bin/env python3
"""O10, O11: after `controller recover`, volumes do not recover from current copies on added nodes.

While South is down, North gets two new nodes, and its first two fail in turn and are rebuilt on the new ones. After
the recovery the new nodes return intact, and the first two are declared lost.
--control starts the first two nodes instead. --accept-loss also runs `volume accept-loss`.
"""

import sys
import time

from known_lab import IS_CONTROL, Lab, make_add, make_put, poll_until, run_script, wait_until
from recovery_lab import add_node, recover_on_south, start_added_node, stop_south

KEYS = ["north/license", "north/balance", "north/deleted"]
FIRST_NODES = ("north-01", "north-02")
ADDED_NODES = ("north-03", "north-04")


def has_two_copies(lab: Lab) -> bool:
    status = lab.get_status("north-03")
    return all(volume.get("healthyCopies") == 2 for volume in status["volumes"] + status["commitLogs"])


def read_values(lab: Lab) -> list[object]:
    poll_until(lambda: lab.send_request("south-01", "Get", {"keys": KEYS}).code == "ok", 15)
    reply = lab.send_request("south-01", "Get", {"keys": KEYS}, timeout_ms=1000)
    values = [record.get("value") for record in reply.body.get("records", [])]
    print(f"expected revoked, 1005, None; actual {values or reply}; {lab.describe_health('south-01')}")
    return values


def check_reads() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        lab.commit_mutations(*map(make_put, KEYS, ("valid", 1000, "present")))
        stop_south(lab)
        lab.commit_mutations({"key": KEYS[2], "delete": {}})
        for name in ADDED_NODES:
            add_node(lab, name)
        processes = [start_added_node(lab, name) for name in ADDED_NODES]
        time.sleep(2)
        for name in FIRST_NODES:
            lab.inject_fault("kill", f"node:{name}")
            time.sleep(2)
            wait_until(lambda: has_two_copies(lab), "every volume has two healthy copies", 20)
        lab.commit_mutations(make_put(KEYS[0], "revoked"), make_add(KEYS[1], 5), node="north-03")
        for process in processes:
            process.kill()
        recover_on_south(lab)
        for name in ADDED_NODES:
            start_added_node(lab, name)
        time.sleep(4)
        if IS_CONTROL:
            for name in FIRST_NODES:
                lab.inject_fault("start", f"node:{name}")
        else:
            print(lab.run_confirmed_command("disk", "declare-lost", *FIRST_NODES)[-700:])
        values = read_values(lab)
        if not values and "--accept-loss" in sys.argv:
            print(lab.run_confirmed_command("volume", "accept-loss", 1, 2, 3)[:600])
            read_values(lab)
        return values != [{"text": "revoked"}, {"integer": "1005"}, None]


run_script(check_reads)
