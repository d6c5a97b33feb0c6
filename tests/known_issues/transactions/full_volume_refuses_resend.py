# ruff: noqa: ANN001, ANN201
"""G11: a resend of a committed transaction returns its stored outcome, also once its volume is full.

The disks have `storage.capacity_mib = 256`. With --control the volume is not filled.
"""

import base64
import os
import re
import time

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"
LAB_OPTIONS = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4 --log-retention-mib 4"


def limit_disk_capacity(lab):
    for node in lab.nodes:
        path = lab.directory / node / "topology.toml"
        topology = re.sub(r"capacity_mib = \d+\n", "", path.read_text())
        path.write_text(topology.replace("[storage]\n", "[storage]\ncapacity_mib = 256\n"))
        lab.inject_fault("kill", f"node:{node}")
    lab.run_lab_command("up")


def fill_volume(lab):
    for index in range(2000):
        mutation = {"key": f"north/{{office}}/{index}", "put": {"data": base64.b64encode(os.urandom(400_000)).decode()}}
        reply = lab.send_request(NODE, "Commit", {"transactionId": f"photo-{index}", "mutations": [mutation]})
        if "delete records" in reply.body.get("message", ""):
            return
        time.sleep(0.02)
    raise RuntimeError("the volume did not become full")


def check_resend():
    with Lab(*LAB_OPTIONS.split()) as lab:
        limit_disk_capacity(lab)
        request = {"transactionId": "fee-1", "mutations": [{"key": "north/{office}/ledger", "add": {"delta": "45"}}]}
        version = lab.require_reply(NODE, "Commit", request)["version"]
        if not IS_CONTROL:
            fill_volume(lab)
        for _ in range(3):
            if (reply := lab.send_request(NODE, "Commit", request)).code == "ok":
                break
            time.sleep(5)
        print(f"resend: expected OUTCOME_COMMITTED at version {version}; actual {reply}")
        print(f"Twinstore-Not-Applied: {reply.is_not_applied}")
        return reply.body.get("version") != version


run_script(check_resend)
