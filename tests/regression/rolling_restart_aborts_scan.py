"""A partitioned batch scan reads one page after each node's suspend, restart and resume.

Every record is overwritten before each restart, so the pages must come from the snapshot.
"""

import json
import time
from collections.abc import Callable

from lab_fixture import Lab, Reply, make_put, run_script

KEYS = [f"north/record/{index:05}" for index in range(2000)]
PAGE_RECORD_COUNT = 100


def wait_until(predicate: Callable[[], bool], description: str) -> None:
    deadline = time.monotonic() + 40
    while not predicate():
        if time.monotonic() > deadline:
            raise TimeoutError(f"timed out waiting for {description}")
        time.sleep(0.3)


def restart_node(lab: Lab, node: str, other_node: str) -> None:
    def has_no_copies() -> bool:
        status = lab.get_status(other_node)
        replicas = [replica for volume in status["volumes"] + status["commitLogs"] for replica in volume["replicas"]]
        return not any(r["disk"].startswith(node) and r["state"] == "REPLICA_STATE_IN_SYNC" for r in replicas)

    lab.run_cli_command("node", "suspend", node).check_returncode()
    wait_until(has_no_copies, f"{node} to have no copies")
    lab.inject_fault("kill", f"node:{node}")
    lab.inject_fault("start", f"node:{node}")
    lab.run_cli_command("node", "resume", node).check_returncode()
    time.sleep(2)
    wait_until(lambda: lab.run_cli_command("status").returncode == 0, "HEALTH_OK")


def read_page(lab: Lab, node: str, page_token: str, limit: int) -> Reply:
    request = {"prefix": "north/", "pageToken": page_token, "limit": limit}
    for _ in range(20):
        if (reply := lab.send_request(node, "Scan", request, "batch")).code in ("ok", "aborted"):
            return reply
        time.sleep(0.3)
    raise RuntimeError(f"Scan {json.dumps(request)} failed: {reply}")


def check_scan() -> bool:
    with Lab("--nodes-per-site 3 --disk-groups 3 --volumes 6") as lab:
        # Large enough for a value file.
        values = dict.fromkeys(KEYS, "old") | dict.fromkeys(KEYS[::50], "old" * 10_000)
        lab.commit_mutations(*(make_put(key, value) for key, value in values.items()))
        opened = lab.require_reply("north-01", "Scan", {"prefix": "north/", "partitionCount": 1}, "batch")
        page_token = opened["partitionTokens"][0]
        for index, node in enumerate(lab.nodes):
            lab.put_records(node, [*KEYS, f"{KEYS[index * PAGE_RECORD_COUNT]}/new"], "new")
            other_node = lab.nodes[index - 1]
            restart_node(lab, node, other_node)
            reply = read_page(lab, other_node, page_token, PAGE_RECORD_COUNT)
            actual = [(record["key"], record["value"]["text"]) for record in reply.body.get("records", [])]
            if actual != list(values.items())[index * PAGE_RECORD_COUNT :][:PAGE_RECORD_COUNT]:
                print(f"after {node}: expected the snapshot's next records; actual {str(reply)[:500]}")
                return True
            page_token = reply.body["nextPageToken"]
        return False


run_script(check_scan)
