"""N15: a scan is aborted as expired while the only copy with its snapshot is sending a page.

A partitioned scan is open while three of a volume's four nodes restart. South then requests a page with one 8 MB
record, which the remaining copy in North sends over a 10 Mb/s link. With --control the link has 400 Mb/s.
"""

import time

from known_lab import IS_CONTROL, LINK_LAB_OPTIONS, Lab, Reply, make_commit, make_put, run_script, wait_until

# No lab starts after this time.
RETRY_TIMEOUT_S = 60


def get_owner(lab: Lab) -> str:
    routes = lab.require_reply("north-01", "GetRoutes", {})
    keyspace = next(keyspace for keyspace in routes["keyspaces"] if keyspace["name"] == "north")
    return routes["nodes"][keyspace["owners"][0]]["name"]


def read_page(lab: Lab, node: str, token: str) -> Reply:
    for _ in range(10):
        reply = lab.send_request(node, "Scan", {"prefix": "north/", "pageToken": token}, "batch", 60000)
        if reply.code in ("ok", "aborted"):
            print(f"{node}: expected ok, actual {reply}")
            return reply
        time.sleep(0.3)
    raise RuntimeError(f"Scan at {node} failed 10 times: {reply}")


def check_scan() -> bool | None:
    """Returns None if the trigger is missing: the remaining copy must stay the owner, which a cursor asks last."""
    with Lab(f"{LINK_LAB_OPTIONS} --disks-per-node 1 --volumes 1 --link-mbit 400") as lab:
        upload = make_commit(make_put("north/document", "x" * 8_000_000))
        lab.require_reply("north-01", "Commit", upload, timeout_ms=30000)
        time.sleep(3)
        owner = get_owner(lab)
        scan = {"prefix": "north/", "partitionCount": 1}
        tokens = [lab.require_reply(owner, "Scan", scan, "batch")["partitionTokens"][0] for _ in range(2)]
        open_time = time.monotonic()
        for node in lab.nodes:
            if node != owner:
                lab.inject_fault("kill", f"node:{node}")
                lab.inject_fault("start", f"node:{node}")
                time.sleep(2)
                wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "health is HEALTH_OK")
        if not IS_CONTROL:
            lab.inject_fault("slow", "link", "--link-mbit", 10)
        time.sleep(1)
        if time.monotonic() > open_time + 48:
            raise RuntimeError("the restarts took over 48 s; the snapshots expire after 60 s")
        is_aborted = read_page(lab, "south-01", tokens[0]).code == "aborted"
        if read_page(lab, owner, tokens[1]).code != "ok":
            raise RuntimeError(f"{owner} did not keep the second snapshot")
        return is_aborted if is_aborted or get_owner(lab) == owner else None


def check_scan_with_stable_owner() -> bool:
    deadline = time.monotonic() + RETRY_TIMEOUT_S
    while (has_bug := check_scan()) is None:
        if time.monotonic() > deadline:
            raise RuntimeError(f"the owner changed in each lab that started within {RETRY_TIMEOUT_S} s")
    return has_bug


run_script(check_scan_with_stable_owner)
