# ruff: noqa: ANN001, ANN201, ANN202
"""A16, O5: a replicated snapshot is lost only after 60 idle seconds, and a rolling restart fails no request.

A partitioned batch scan reads one page after each node's documented suspend, restart and resume.
With --control the nodes are suspended and resumed without a restart.
"""

import json
import time

from lab_fixture import IS_CONTROL, Lab, run_script

RECORD_COUNT = 2000


def wait_until(predicate, description):
    deadline = time.monotonic() + 40
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting for {description}")
        time.sleep(0.3)


def restart_node(lab, node, other_node):
    def has_no_copies():
        status = lab.get_status(other_node)
        replicas = [replica for volume in status["volumes"] + status["commitLogs"] for replica in volume["replicas"]]
        return not any(r["disk"].startswith(node) and r["state"] == "REPLICA_STATE_IN_SYNC" for r in replicas)

    lab.run_cli_command("node", "suspend", node).check_returncode()
    wait_until(has_no_copies, f"{node} to have no copies")
    if not IS_CONTROL:
        lab.inject_fault("kill", f"node:{node}")
        lab.inject_fault("start", f"node:{node}")
    lab.run_cli_command("node", "resume", node).check_returncode()
    time.sleep(2)
    wait_until(lambda: lab.run_cli_command("status").returncode == 0, "HEALTH_OK")


def read_page(lab, node, page_token, limit):
    request = {"prefix": "north/", "pageToken": page_token, "limit": limit}
    for _ in range(20):
        if (reply := lab.send_request(node, "Scan", request, "batch")).code in ("ok", "aborted"):
            return reply
        time.sleep(0.3)
    raise RuntimeError(f"Scan {json.dumps(request)} failed: {reply}")


def check_scan():
    with Lab("--nodes-per-site 3 --disk-groups 3 --volumes 6") as lab:
        lab.put_records("load", [f"north/record/{index:05}" for index in range(RECORD_COUNT)])
        opened = lab.require_reply("north-01", "Scan", {"prefix": "north/", "partitionCount": 1}, "batch")
        page_token = opened["partitionTokens"][0]
        for index, node in enumerate(lab.nodes):
            start_time, other_node = time.monotonic(), lab.nodes[index - 1]
            restart_node(lab, node, other_node)
            reply = read_page(lab, other_node, page_token, 100)
            actual = f"{len(reply.body['records'])} records" if reply.code == "ok" else reply
            print(
                f"after {node} (idle for {time.monotonic() - start_time:.0f} s): expected 100 records; actual {actual}"
            )
            if reply.code != "ok":
                return True
            page_token = reply.body["nextPageToken"]
        return False


run_script(check_scan)
