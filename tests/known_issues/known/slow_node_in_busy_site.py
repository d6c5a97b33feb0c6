# ruff: noqa: ANN001, ANN201
"""F8, M4: a node that is delayed by 75 ms is not named while the other event loops of its site are over 60% busy.

Closed-loop Gets of 200 keys keep those event loops busy. --control leaves them idle.
"""

import json
import multiprocessing
import time

from known_lab import IS_CONTROL, Lab, generate_names, get_node_name, make_commit, make_put, poll_until, run_script

VOLUME_COUNT = 4
SLOW_NODE = "north-01"
READERS_PER_NODE = 0 if IS_CONTROL else 4


def read_records(lab, volume):
    lab.reset_connections()
    keys = generate_names("north/record/", volume["id"] - 1, VOLUME_COUNT)
    body = json.dumps({"keys": [next(keys) for _ in range(200)]}).encode()
    while True:
        lab.send_request(get_node_name(volume["ownerDisk"]), "Get", body)


def check_slow_node():
    with Lab(f"--disks-per-node 1 --volumes {VOLUME_COUNT}") as lab:
        volumes = [volume for volume in lab.list_volumes("north") if get_node_name(volume["ownerDisk"]) != SLOW_NODE]
        for volume in volumes * READERS_PER_NODE:
            multiprocessing.Process(target=read_records, args=(lab, volume), daemon=True).start()
        time.sleep(3)
        lab.inject_fault("delay", f"node:{SLOW_NODE}", "--latency-ms", 75)
        is_named = poll_until(lambda: "NODES_SLOW" in lab.describe_health("south-01"), 20)
        nodes = lab.require_reply("south-01", "GetStatistics", {})["nodes"]
        print("event loop utilization:", [round(node.get("cpuUtilization", 0), 2) for node in nodes])
        duration_s = lab.send_request(SLOW_NODE, "Commit", make_commit(make_put("north/record", 1))).duration_s
        print(
            f"expected NODES_SLOW within 20 s, actual {lab.describe_health('south-01')}; a commit takes "
            f"{duration_s:.2f} s"
        )
        return not is_named


run_script(check_slow_node)
