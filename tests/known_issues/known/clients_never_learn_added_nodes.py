"""A running Python client uses only the URLs in its client.json, so it stops when those nodes fail.

The file lists no working node of North, as after the replacement of North's nodes, and South then loses power.
--control lists North's nodes.
"""

import json
import sys
import time
from pathlib import Path

from known_lab import IS_CONTROL, Lab, make_put, run_script, wait_until

sys.path.insert(0, str(Path("clients/python").resolve()))
from twinstore import Client, ClientConfig, Put, TwinstoreError


def count_commits(client: Client, duration_s: float) -> int:
    deadline = time.monotonic() + duration_s
    commit_count = 0
    while time.monotonic() < deadline:
        try:
            client.commit([Put("north/key", "value")])
            commit_count += 1
        except TwinstoreError as error:
            print(error)
        time.sleep(0.1)
    return commit_count


def check_client() -> bool:
    with Lab("--nodes-per-site 3 --disk-groups 3 --volumes 2") as lab:
        config = json.loads((lab.directory / "client.json").read_text())
        if not IS_CONTROL:
            config["sites"]["north"] = [lab.urls["north-03"]]
        config_path = lab.directory / "outdated-client.json"
        config_path.write_text(json.dumps(config))
        with Client(ClientConfig.read_file(config_path)) as client:
            lab.inject_fault("kill", "node:north-03")
            if count_commits(client, 15) == 0:
                raise RuntimeError("no commit succeeded before the loss of South")
            wait_until(lambda: lab.get_status().get("isFailoverReady"), "failover is ready", 120)
            lab.inject_fault("kill", "site:south")
            lab.commit_mutations(make_put("north/key", "served"))
            commit_count = count_commits(client, 10)
        print(f"{commit_count} commits in 10 s after the loss of South")
        return commit_count == 0


run_script(check_client)
