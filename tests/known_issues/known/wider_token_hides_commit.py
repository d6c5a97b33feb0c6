"""K5: after a token for one keyspace is replaced by a wider one, a rerun hides its commit behind its function's error.

The helper reads state/fee and mutates north/paid. With --control the new token has the former prefixes.
"""

import dataclasses
import sys

from known_lab import IS_CONTROL, Lab, make_put, run_script, wait_until

sys.path.insert(0, "clients/python")
from twinstore import Add, Client, ClientConfig, Record, TwinstoreError

FEE_KEY = "state/fee"


class AbolishedFeeError(Exception):
    pass


def build_mutations(records: list[Record]) -> list[Add]:
    if records[0].value == 0:
        raise AbolishedFeeError
    return [Add("north/paid", records[0].value)]


def pay_fee(lab: Lab, token_name: str, *extra_options: str) -> None:
    options = ("--role", "writer", "--prefix", "north/", "--read-prefix", "state/", *extra_options)
    token = lab.run_cli_command("token", "create", token_name, *options).stdout.strip()
    wait_until(
        lambda: all(lab.send_request(node, "Get", {"keys": [FEE_KEY]}, token=token).code == "ok" for node in lab.nodes),
        f"every node accepts the token {token_name}",
    )
    config = dataclasses.replace(ClientConfig.read_file(lab.directory / "client.json"), token=token)
    with Client(config, timeout=20) as client:
        client.run_transaction([FEE_KEY], build_mutations, transaction_id="receipt-981")


def check_rerun() -> bool:
    with Lab() as lab:
        lab.commit_mutations(make_put(FEE_KEY, 45))
        pay_fee(lab, "office17")
        lab.commit_mutations(make_put(FEE_KEY, 0))
        try:
            pay_fee(lab, "office17-new", *(() if IS_CONTROL else ("--prefix", "south/")))
        except AbolishedFeeError:
            print(f"the rerun raised its function's error, and north/paid is {lab.get_value('north/paid')}")
            return True
        except TwinstoreError as error:
            if error.code not in ("already_exists", "failed_precondition"):
                raise
            print(error)
        return False


run_script(check_rerun)
