# ruff: noqa: ANN001, ANN201
"""R18: a repeated undo subtracts a job's add again if an application's transaction id starts with "restore-".

--control gives that transaction the id "reinstate-license-4711".
"""

from backup_lab import Add, Lab, Put, describe_result, run_main

KEY = "north/ledger/office17"
OTHER_KEY = "north/ledger/office18"


def run_scenario(is_control):
    with Lab() as lab:
        lab.client.commit([Put(KEY, 100), Put(OTHER_KEY, 100)])
        lab.start_follower()
        lab.wait_until_restorable()
        lab.client.commit([Add(KEY, 1000), Add(OTHER_KEY, 1000)], transaction_id="renewal-0108-1")
        print("first undo:", describe_result(lab.run_repository_command("undo", "renewal-0108-", check=True)))
        transaction_id = "reinstate-license-4711" if is_control else "restore-license-4711"
        expected = 100
        # A fix may reserve the prefix and refuse this transaction.
        result = lab.run_cli("commit", write_request(lab, transaction_id))
        if result.returncode == 0:
            expected += 25
        print("second undo:", describe_result(lab.run_repository_command("undo", "renewal-0108-")))
        actual = lab.get_value(KEY)
        print(f"{KEY}: expected {expected}, actual {actual}")
        return actual == expected


def write_request(lab, transaction_id):
    path = lab.directory / "request.json"
    path.write_text('{"transactionId":"%s","mutations":[{"key":"%s","add":{"delta":"25"}}]}' % (transaction_id, KEY))  # noqa: UP031
    return path


run_main(run_scenario)
