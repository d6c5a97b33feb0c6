# ruff: noqa: ANN001, ANN201
"""G11, G12: after a restore by prefix, the id of a transaction outside that prefix takes effect a second time.

--control omits the restore.
"""

from backup_lab import Add, Lab, Put, TwinstoreError, describe_result, run_main

FIRST_KEY, SECOND_KEY = "north/{c1}/balance", "north/{c2}/balance"


def run_scenario(is_control):
    with Lab() as lab:
        lab.client.commit([Put(FIRST_KEY, 0), Put(SECOND_KEY, 0)])
        lab.run_cli("backup", "create", lab.directory / "monday", check=True)
        lab.client.commit([Add(FIRST_KEY, 50)], transaction_id="payment-1")
        if not is_control:
            result = lab.run_cli("backup", "restore", lab.directory / "monday", "north/{c2}/", check=True)
            print("restore:", describe_result(result))
        try:
            lab.client.commit([Add(SECOND_KEY, 50)], transaction_id="payment-1")
            actual = "committed"
        except TwinstoreError as error:
            actual = error.code
        values = [lab.get_value(FIRST_KEY), lab.get_value(SECOND_KEY)]
        print(f"changed request: expected already_exists and [50, 0], actual {actual} and {values}")
        return values == [50, 0]


run_main(run_scenario)
