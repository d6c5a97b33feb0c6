"""Clients with their own tokens."""

import dataclasses
from collections.abc import Callable

from lab_fixture import IS_CONTROL, Lab, run_script, wait_until
from twinstore import Add, Client, ClientConfig, TwinstoreError

__all__ = ["IS_CONTROL", "Add", "Client", "ClientConfig", "Lab", "TwinstoreError", "run_script"]


def create_token(lab: Lab, name: str, options: str) -> str:
    token = lab.run_cli_command("token", "create", name, *options.split()).stdout.strip()
    assert token, f"token create {name} {options} failed"
    wait_until(
        lambda: all(lab.send_request(node, "GetStatus", {}, token=token).code == "ok" for node in lab.nodes),
        f"every node knows {name}",
    )
    return token


def create_client(lab: Lab, name: str, options: str) -> Client:
    token = create_token(lab, name, options)
    return Client(dataclasses.replace(ClientConfig.read_file(lab.directory / "client.json"), token=token), timeout=20)


def run_helper(client: Client, read_key: str, build_mutations: Callable, transaction_id: str) -> str:
    try:
        version = client.run_transaction([read_key], build_mutations, transaction_id=transaction_id).version
        result = f"committed at {version}"
    except TwinstoreError as error:
        result = error.code
    print(f"{transaction_id}: {result}")
    return result
