# ruff: noqa: ANN001, ANN201
"""G11, R8, B4: after `restore --existing keep`, the resend of a delete that the restore did not revert runs again.

It deletes a record that a later transaction has written. --control omits the restore.
"""

from backup_lab import Delete, Lab, Put, TwinstoreError, describe_result, run_main

KEY = "north/hold/1042"


def run_scenario(is_control):
    with Lab() as lab:
        client = lab.client
        client.commit([Put("north/customer/1042", "Park")])
        lab.run_cli("backup", "create", lab.directory / "monday", check=True)
        # KEY is not in the backup, so a restore with `keep` never writes it.
        client.commit([Put(KEY, "unpaid fee")], transaction_id="place-hold-1")
        first = client.commit([Delete(KEY)], transaction_id="lift-hold-1")
        client.commit([Put(KEY, "court order")], transaction_id="place-hold-2")
        if not is_control:
            result = lab.run_cli("backup", "restore", lab.directory / "monday", "--existing", "keep", check=True)
            print("restore:", describe_result(result))
        try:
            resend = client.commit([Delete(KEY)], transaction_id="lift-hold-1")
            print(f"version of lift-hold-1: first {first.version}, resend {resend.version}")
        except TwinstoreError as error:
            print("the resend was refused:", error)
        actual = lab.get_value(KEY)
        print(f"{KEY}: expected 'court order', actual {actual!r}")
        return actual == "court order"


run_main(run_scenario)
