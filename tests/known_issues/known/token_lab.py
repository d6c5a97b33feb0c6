"""Clients with their own tokens. Run the scripts from a checkout's root directory."""

import dataclasses
import sys

sys.path[:0] = ["tests/known_issues/known", "clients/python"]
from known_lab import IS_CONTROL, Lab, run_script, wait_until  # noqa: F401
from twinstore import Add, Client, ClientConfig, TwinstoreError  # noqa: F401


def create_client(lab, name, options):
    token = lab.run_cli_command("token", "create", name, *options.split()).stdout.strip()
    assert token, f"token create {name} {options} failed"
    for node in lab.nodes:
        wait_until(lambda: lab.send_request(node, "GetStatus", {}, token=token).code == "ok", f"{node} knows {name}")
    return Client(dataclasses.replace(ClientConfig.read_file(lab.directory / "client.json"), token=token), timeout=20)


def run_helper(client, read_key, build_mutations, transaction_id):
    try:
        result = (
            f"committed at {client.run_transaction([read_key], build_mutations, transaction_id=transaction_id).version}"
        )
    except TwinstoreError as error:
        result = error.code
    print(f"{transaction_id}: {result}")
    return result
