"""A feed token goes to nodes that have lacked a split or a new keyspace for over a minute. It must not expire.

It needs root and nft, and runs itself in a new network namespace. With --control the map does not change.
"""

import json
import os
import subprocess
import sys
import time
import tomllib

from lab_fixture import BINARY_DIRECTORY, IS_CONTROL, Lab, make_put, run_script, wait_until

OPTIONS = "--nodes-per-site 3 --disk-groups 3 --disks-per-node 1 --volumes 1 --bypass-link"
# nftables tells the sockets of the nodes that miss the split by this group id.
GROUP_ID = 41001


def is_ready(lab: Lab) -> bool:
    status = lab.get_status()
    return status["health"] == "HEALTH_OK" and status.get("isFailoverReady")


def get_owner_node(lab: Lab) -> str:
    return lab.list_volumes("north")[0]["ownerDisk"].rpartition("-")[0]


def start_node(lab: Lab, node: str, group_id: int) -> None:
    command = [BINARY_DIRECTORY / "twinstore-lab", "fault", "start", f"node:{node}", "--dir", lab.directory]
    subprocess.run(command, check=True, capture_output=True, group=group_id)


def cut_from_controllers(lab: Lab, nodes: list[str]) -> None:
    """Separates `nodes` from the controllers and the remaining node."""
    topology = tomllib.loads((lab.directory / "topology.toml").read_text())
    rules = ""
    for row in topology["nodes"] + topology["controllers"]:
        operator = "!=" if row["name"] in nodes else "=="
        rules += f"meta skgid {operator} {GROUP_ID} tcp dport {row['peer_address'].rpartition(':')[2]} ct mark set 1\n"
    # The mark covers both directions of an established connection.
    rules += "ct mark 1 drop\n"
    text = f"table ip cut {{\nchain output {{\ntype filter hook output priority 0;\n{rules}}}\n}}\n"
    subprocess.run(["nft", "-f", "-"], input=text, text=True, check=True)


def has_expired_token(prefix: str, *command: object) -> bool:
    with Lab(OPTIONS) as lab:
        owner = get_owner_node(lab)
        others = [node for node in lab.nodes if node != owner]
        for node in others:
            lab.inject_fault("kill", f"node:{node}")
            start_node(lab, node, GROUP_ID)
            time.sleep(1)
            wait_until(lambda: is_ready(lab), "the cluster is healthy")
        # With the default, the map must change within 400 ms of the cut.
        lab.require_command("settings", "set", "timing.suspicion_timeout_ms=10000")
        time.sleep(3)
        assert get_owner_node(lab) == owner, "the volume's owner has changed"
        request = {"prefix": prefix}
        request["token"] = lab.require_reply(owner, "ReadChanges", request)["nextToken"]
        lab.commit_mutations(*(make_put(f"north/licence/{index}", index) for index in range(20)))
        time.sleep(1)
        cut_from_controllers(lab, others)
        time.sleep(1.2)
        if not IS_CONTROL:
            config = lab.config | {"sites": {"north": [lab.urls[owner]]}}
            lab.config_path.write_text(json.dumps(config))
            lab.require_command(*command)
        time.sleep(2)
        print({node: lab.require_reply(node, "GetRoutes", {})["revision"] for node in lab.nodes})
        page = lab.require_reply(owner, "ReadChanges", request, retry_s=3)
        request["token"] = page["nextToken"]
        replies = {node: lab.send_request(node, "ReadChanges", request, timeout_ms=600) for node in others}
        print("at once:", [reply.code for reply in replies.values()])
        time.sleep(63)
        replies = {node: lab.send_request(node, "ReadChanges", request, timeout_ms=2000) for node in others}
        print(
            f"{owner} returned {len(page['changes'])} changes",
            *(f"{node}: {reply}" for node, reply in replies.items()),
            sep="\n",
        )
        subprocess.run(["nft", "delete table ip cut"], check=True)
        lab.require_reply(others[0], "ReadChanges", request, retry_s=40)
        print("the same token is accepted after the cut")
        return any(reply.code == "aborted" for reply in replies.values())


def check() -> bool:
    after_split = has_expired_token("north/", "keyspace", "split", "north", "--volumes", 2)
    after_addition = has_expired_token("", "keyspace", "add", "titles", "--volumes", 1)
    print(f"expired after a split: {after_split}; after a new keyspace: {after_addition}")
    return after_split or after_addition


if "IS_IN_OWN_NETWORK" not in os.environ:
    script = 'ip link set lo up && exec "$@"'
    os.execvpe(
        "unshare",
        ["unshare", "--net", "sh", "-c", script, "sh", sys.executable, *sys.argv],
        os.environ | {"IS_IN_OWN_NETWORK": "1"},
    )
run_script(check)
