"""Two offices whose tokens may write north/stock/ and their own prefix issue plates with a transaction helper."""

import dataclasses
import json
import sys
from collections.abc import Callable

from known_lab import Lab, wait_until

sys.path.insert(0, "clients/python")
from twinstore import Add, Client, ClientConfig, Record, TwinstoreError

STOCK_KEY = "north/stock/plates"


class OutOfStockError(Exception):
    pass


def create_office_token(lab: Lab, office: str) -> str:
    prefixes = ("--prefix", "north/stock/", "--prefix", f"north/{office}/")
    process = lab.run_cli_command("token", "create", office, "--role", "writer", *prefixes, "--json")
    token = json.loads(process.stdout)["token"]
    wait_until(
        lambda: all(
            lab.send_request(node, "Get", {"keys": [STOCK_KEY]}, token=token).code == "ok" for node in lab.nodes
        ),
        f"every node accepts the token of {office}",
    )
    return token


def issue_plate(lab: Lab, office: str, token: str, run_id: str, after_first_read: Callable | None = None) -> str:
    """Runs the helper in a new client. `after_first_read` stands for another client's concurrent commit."""
    callbacks = [after_first_read] if after_first_read else []

    def build_mutations(records: list[Record]) -> list[Add]:
        if callbacks:
            callbacks.pop()()
        if records[0].value == 0:
            raise OutOfStockError
        return [Add(STOCK_KEY, -1), Add(f"north/{office}/issued", 1)]

    config = dataclasses.replace(ClientConfig.read_file(lab.directory / "client.json"), token=token)
    with Client(config, timeout=10) as client:
        try:
            return f"committed at {client.run_transaction([STOCK_KEY], build_mutations, transaction_id=run_id).version}"
        except OutOfStockError:
            return "out of stock"
        except TwinstoreError as error:
            return f"{error.code}: {error.message}"
