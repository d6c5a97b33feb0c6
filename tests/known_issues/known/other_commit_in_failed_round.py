"""K5, G12: another transaction commits in a helper's failed round, and the helper's rerun reports that commit.

The helper's round 1 fails and its round 2 commits in south. A transaction with other read keys then uses the id.
With --control the helper's round 1 mutates south and fails on its own condition.
"""

import contextlib
import sys

from known_lab import IS_CONTROL, Lab, make_put, run_script

sys.path.insert(0, "clients/python")
from twinstore import Add, Client, ClientConfig, Record, TwinstoreError


class FunctionError(Exception):
    pass


def run_helper(
    lab: Lab, transaction_id: str, read_key: str, rounds: list[list[Add]], has_conflict: bool = False
) -> int | str:
    """Returns the commit's version or the error. The function fails once `rounds` are used up."""
    remaining_rounds = list(rounds)

    def build_mutations(_: list[Record]) -> list[Add]:
        if not remaining_rounds:
            raise FunctionError
        if has_conflict and len(remaining_rounds) == len(rounds):
            lab.commit_mutations(make_put(read_key, 1))
        return remaining_rounds.pop(0)

    with Client(ClientConfig.read_file(lab.directory / "client.json"), timeout=20) as client:
        try:
            return client.run_transaction([read_key], build_mutations, transaction_id=transaction_id).version
        except TwinstoreError as error:
            if error.code not in ("already_exists", "failed_precondition"):
                raise
            return str(error)


def check_rerun(lab: Lab, transaction_id: str, is_skipped: bool) -> bool:
    payment = [Add(f"south/{transaction_id}/paid", 45)]
    first_round = [Add("north/paid", 45), *(payment if is_skipped or IS_CONTROL else [])]
    if is_skipped:
        with contextlib.suppress(FunctionError):
            run_helper(lab, transaction_id, "north/stock", [[Add("north/sold", 1)]], has_conflict=True)
    version = run_helper(lab, transaction_id, "north/fee", [first_round, payment], has_conflict=not is_skipped)
    assert isinstance(version, int), version
    other = run_helper(lab, transaction_id, "south/fine", [[Add(f"south/{transaction_id}/paid", 7)]] * 2)
    rerun = run_helper(lab, transaction_id, "north/fee", [payment] * 2)
    print(f"{transaction_id}: commit {version}\n  other transaction: {other}\n  rerun with equal mutations: {rerun}")
    print(f"  paid: {lab.get_value(payment[0].key)}")
    return rerun != version


def check_reruns() -> bool:
    with Lab() as lab:
        return check_rerun(lab, "skipped", not IS_CONTROL) | check_rerun(lab, "failed", False)


run_script(check_reruns)
