"""C28: after a restore of unrelated keys, a helper's rerun whose function fails gets `failed_precondition`.

It must get `already_exists`, which names its commit. --control restores nothing.
"""

from operations_lab import Lab, Put, Record, SetupError, TwinstoreError, run_main

KEY = "north/c1/balance"


def build_debit(records: list[Record]) -> list[Put]:
    if records[0].value < 80:
        raise ValueError("insufficient funds")
    return [Put(KEY, records[0].value - 80)]


def run_debit(lab: Lab) -> None:
    """Uses a new client, which has no cached round."""
    with lab.create_client(timeout=20) as client:
        client.run_transaction([KEY], build_debit, transaction_id="debit-1")


def check_rerun(is_control: bool) -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 4") as lab, lab.create_client(timeout=20) as client:
        client.commit([Put(KEY, 100), Put("south/c2/balance", 1)])
        lab.run_command("backup create monday", expected_exit_code=0)
        run_debit(lab)
        client.commit([Put("south/c2/balance", 2)])
        if not is_control:
            lab.run_command("backup restore monday south/c2/ --existing replace", expected_exit_code=0)
        try:
            run_debit(lab)
        except TwinstoreError as error:
            if error.code not in ("already_exists", "failed_precondition"):
                raise
            print(f"rerun: expected already_exists, actual {error!r}")
            return "an earlier run committed" in str(error)
        raise SetupError("the rerun raised no error, although the balance is below the debit")


run_main(check_rerun)
