# ruff: noqa: ANN001, ANN201
"""R16, R18: after an undo of part of a job, the undo of the whole job writes the undone add back.

--control omits the first, narrower undo.
"""

from backup_lab import Add, Lab, Put, describe_result, run_main

KEY = "north/ledger/office17"


def run_scenario(is_control):
    with Lab() as lab:
        lab.client.commit([Put(KEY, 100)])
        lab.start_follower()
        lab.wait_until_restorable()
        lab.client.commit([Add(KEY, 1_000_000)], transaction_id="nightly-fees-1")
        lab.client.commit([Add(KEY, 7)], transaction_id="nightly-interest-1")
        if not is_control:
            result = lab.run_repository_command("undo", "nightly-fees-", check=True)
            print(f"undo nightly-fees-: {describe_result(result)}; value {lab.get_value(KEY)}")
        lab.client.commit([Put(KEY, 0)], transaction_id="nightly-settle-1")
        result = lab.run_repository_command("undo", "nightly-")
        print("undo nightly-:", describe_result(result))
        actual = lab.get_value(KEY)
        print(f"{KEY}: expected 100, actual {actual}")
        return actual == 100


run_main(run_scenario)
