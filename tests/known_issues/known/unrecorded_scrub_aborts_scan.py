"""A16, G16: healthy copies refuse a replicated scan 20 s after the owner dies, if a scrub's result is unrecorded.

The controllers lose their quorum, a scrub runs, and the owner's node is killed. --control runs no scrub.
"""

import time

from known_lab import IS_CONTROL, Lab, make_put, run_script


def check_scan() -> bool:
    interval_s = 604800 if IS_CONTROL else 2
    with Lab(
        f"--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1 --scrub-interval-s {interval_s}"
    ) as lab:
        lab.commit_mutations(*(make_put(f"north/{index:03}", index) for index in range(100)))
        time.sleep(3)
        routes = lab.require_reply("south-01", "GetRoutes", {})
        owner_index = next(keyspace["owners"][0] for keyspace in routes["keyspaces"] if keyspace["name"] == "north")
        token = lab.require_reply("south-01", "Scan", {"prefix": "north/", "partitionCount": 1})["partitionTokens"][0]
        for name in ("witness", "north-c1", "south-c1"):
            lab.inject_fault("kill", f"controller:{name}")
        time.sleep(8)
        lab.inject_fault("kill", f"node:{routes['nodes'][owner_index]['name']}")
        start_time = time.monotonic()
        while (elapsed_s := time.monotonic() - start_time) < 32:
            reply = lab.send_request(
                "south-01", "Scan", {"prefix": "north/", "pageToken": token, "limit": 1}, "batch", 10000
            )
            if reply.code != "ok":
                print(f"{elapsed_s:.1f} s after the kill: {reply}")
                return True
            token = reply.body["nextPageToken"]
            time.sleep(1)
        return False


run_script(check_scan)
