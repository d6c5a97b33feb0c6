"""A node that is paused during a forced recovery has a split that the recovered map lacks. It must not abort.

With --control the keyspace is not split.
"""

import re
import subprocess
import threading
import time

from lab_fixture import BINARY_DIRECTORY, IS_CONTROL, Lab, get_disk_names, poll_until, run_script, wait_until

OPTIONS = "--nodes-per-site 3 --disk-groups 3 --disks-per-node 1 --volumes 1 --disk-mode modelled"
KEYS = [f"south/licence/{index}" for index in range(100)]


def force_recovery(lab: Lab) -> bool:
    command = [
        BINARY_DIRECTORY / "twinstore",
        "controller",
        "recover",
        "--config",
        lab.directory / "south-c1/config.toml",
    ]
    match = re.search(r"--confirm (\w+)", subprocess.run(command, capture_output=True, text=True).stdout)
    return bool(match) and subprocess.run([*command, "--confirm", match[1]], capture_output=True).returncode == 0


def read_records(lab: Lab, node: str) -> None:
    while lab.send_request(node, "Get", {"keys": KEYS}, timeout_ms=60000).code != "broken":
        time.sleep(0.02)


def wait_for_routes(lab: Lab, node: str) -> str:
    poll_until(lambda: lab.send_request(node, "GetRoutes", {}).code == "ok", 30)
    return lab.send_request(node, "GetRoutes", {}).code


def check() -> bool:
    with Lab(OPTIONS) as lab:
        lab.put_records("fill", KEYS)
        members = {disk.rpartition("-")[0] for disk in get_disk_names(lab.list_volumes("south")[0])}
        (outdated_node,) = (node for node in lab.nodes if node.startswith("south") and node not in members)
        # This node and South's controllers miss the split.
        lab.inject_fault("kill", f"node:{outdated_node}")
        for name in ("south-c1", "south-c2"):
            lab.inject_fault("kill", f"controller:{name}")
        time.sleep(2)
        if not IS_CONTROL:
            lab.require_command("keyspace", "split", "south", "--volumes", 2)
            wait_until(lambda: len(lab.list_volumes("south")) == 2, "the split has finished")
        time.sleep(5)
        paused_node = lab.list_volumes("south")[-1]["ownerDisk"].rpartition("-")[0]
        (stopped_node,) = (node for node in members if node.startswith("south") and node != paused_node)
        for _ in range(4):
            threading.Thread(target=read_records, args=(lab, paused_node), daemon=True).start()
        time.sleep(0.5)
        lab.inject_fault("pause", f"node:{paused_node}")
        lab.inject_fault("kill", "controller:witness")
        lab.inject_fault("power-loss", "site:north")
        lab.inject_fault("power-loss", f"node:{stopped_node}")
        lab.inject_fault("start", f"node:{outdated_node}")
        for name in ("south-c1", "south-c2"):
            lab.inject_fault("start", f"controller:{name}")
        time.sleep(5)
        wait_until(lambda: force_recovery(lab), "`controller recover` has succeeded", 60, 1)
        lab.inject_fault("resume", f"node:{paused_node}")
        time.sleep(8)
        lines = lab.find_log_lines("invariant violated")
        code = wait_for_routes(lab, paused_node)
        print(lines, code, lab.find_log_lines("restarting"))
        return bool(lines) or code != "ok"


run_script(check)
