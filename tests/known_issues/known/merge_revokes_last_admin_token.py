#!/usr/bin/env python3
"""X7: merging a map outline removes the last admin token, so that no administrative command works again.

The cluster has two admin tokens. One is revoked while South is down, and the other after `controller recover`.
--control omits the second revocation.
"""

import json
import re
import time

from known_lab import IS_CONTROL, Lab, describe_process, run_script
from recovery_lab import recover_on_south, require_command, stop_south


def create_token(lab: Lab, name: str, role: str) -> str:
    return max(require_command(lab, "token", "create", name, "--role", role).split(), key=len)


def set_cli_token(lab: Lab, secret: str) -> None:
    config_path = lab.directory / "client.json"
    config_path.write_text(json.dumps(json.loads(config_path.read_text()) | {"token": secret}))


def check_admin_tokens() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1") as lab:
        (first_name,) = re.findall(r"^(\S+)\s+admin\b", require_command(lab, "token", "list"), re.MULTILINE)
        second_secret = create_token(lab, "second", "admin")
        stop_south(lab)
        require_command(lab, "token", "revoke", "second")
        time.sleep(1)
        recover_on_south(lab)
        if not IS_CONTROL:
            print(describe_process(lab.run_cli_command("token", "revoke", first_name)))
        for node in ("north-01", "north-02"):
            lab.inject_fault("start", f"node:{node}")
        time.sleep(5)
        processes = []
        for index, secret in enumerate((lab.token, second_secret)):
            set_cli_token(lab, secret)
            processes.append(lab.run_cli_command("token", "create", f"probe{index}", "--role", "admin"))
        print("expected exit 0 with one token, actual:", *map(describe_process, processes), sep="\n")
        return all(process.returncode != 0 for process in processes)


run_script(check_admin_tokens)
