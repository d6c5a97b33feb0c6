# ruff: noqa: ANN001, ANN201
"""X5, G11: a token with a prefix uses a transaction id, and another office's commit under that id is refused.

The two tokens have disjoint prefixes. --control gives the first commit another id.
"""

import json

from known_lab import IS_CONTROL, Lab, make_commit, make_put, run_script, wait_until

TRANSACTION_ID = "office17-counter3-000982"


def create_token(lab, office):
    prefix = f"north/{office}/"
    process = lab.run_cli_command("token", "create", office, "--role", "writer", "--prefix", prefix, "--json")
    process.check_returncode()
    token = json.loads(process.stdout)["token"]
    wait_until(lambda: lab.send_request("north-01", "Get", {"keys": [prefix + "1"]}, token=token).code == "ok", office)
    return token


def check_transaction_ids():
    with Lab() as lab:
        tokens = {office: create_token(lab, office) for office in ("office9", "office17")}
        first_id = "office9-counter1-000001" if IS_CONTROL else TRANSACTION_ID
        for office, transaction_id in (("office9", first_id), ("office17", TRANSACTION_ID)):
            request = make_commit(make_put(f"north/{office}/1", 1), transaction_id=transaction_id)
            reply = lab.send_request("north-01", "Commit", request, token=tokens[office])
            print(f"{office} commits {transaction_id}: {reply}")
        print(f"office17's commit: expected ok, actual {reply.code}")
        return reply.code == "already_exists"


run_script(check_transaction_ids)
