# ruff: noqa: ANN001, ANN201
"""R16, R18: `undo` subtracts an add that a restore has already reverted, if the restore found the record equal.

With --control the payment is 40 instead of 50, so the restore has to write the record.
"""

from backup_lab import Add, Lab, Put, describe_result, run_main

KEY = "north/{c1042}/balance"


def run_scenario(is_control):
    with Lab() as lab:
        lab.start_follower()
        lab.wait_until_restorable()
        version = lab.client.commit([Put(KEY, 0)]).version
        lab.client.commit([Add(KEY, 50)], transaction_id="late-fee-1042")
        payment = lab.client.commit([Add(KEY, -40 if is_control else -50)], transaction_id="office17-1")
        lab.wait_until_restorable(payment.version)
        arguments = ("north/{c1042}/", "--at", version, "--existing", "replace")
        print("restore:", describe_result(lab.run_repository_command("restore", *arguments, check=True)))
        print("GetTransaction of the job's transaction:", lab.client.get_transaction("late-fee-1042", KEY))
        print("undo:", describe_result(lab.run_repository_command("undo", "late-fee-")))
        actual = lab.get_value(KEY)
        print(f"{KEY}: expected 0, actual {actual}")
        return actual == 0


run_main(run_scenario)
