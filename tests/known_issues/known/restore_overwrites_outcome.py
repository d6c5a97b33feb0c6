# ruff: noqa: ANN201
"""G11, R8: a restore overwrites the outcome of a local transaction with the same id, whose resend then applies again.

The backup is from another cluster, and the local transaction's key is outside its range.
--control gives the backup's transaction another id.
"""

from known_lab import IS_CONTROL, Lab, make_add, make_commit, make_put, run_script

TRANSACTION_ID = "office17-000001"
KEY = "north/ledger/office17"


def check_resend():
    with Lab() as source:
        source_id = "office18-000001" if IS_CONTROL else TRANSACTION_ID
        source.commit_mutations(make_put("north/archive/1", "text"), transaction_id=source_id)
        backup_directory = source.root_directory / "backup"
        source.run_cli_command("backup", "create", backup_directory, "north/archive/").check_returncode()
        source.run_lab_command("down")
        with Lab() as lab:
            request = make_commit(make_add(KEY, 100), transaction_id=TRANSACTION_ID)
            print("commit:", lab.require_reply("north-01", "Commit", request))
            lab.run_cli_command("backup", "restore", backup_directory).check_returncode()
            print("resend:", lab.send_request("north-01", "Commit", request))
            actual = lab.get_value(KEY)
            print(f"{KEY}: expected 100, actual {actual}")
            return actual != 100


run_script(check_resend)
