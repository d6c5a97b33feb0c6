# ruff: noqa: ANN201
"""R17, R18: after an undo and a put of the job's value, a second undo reports already_reverted and exits 0.

--control omits the put.
"""

from known_lab import IS_CONTROL, Lab, describe_process, make_put, run_script

KEY = "north/license/1"


def check_second_undo():
    with Lab() as lab:
        lab.commit_mutations(make_put(KEY, "valid"))
        lab.start_continuous_backup()
        lab.commit_mutations(make_put(KEY, "revoked"), transaction_id="renewal-1")
        lab.run_backup_command("undo", "renewal-").check_returncode()
        if not IS_CONTROL:
            lab.run_cli_command("put", KEY, "revoked").check_returncode()
        print("dry run:", describe_process(lab.run_backup_command("undo", "renewal-", "--dry-run")))
        undo = lab.run_backup_command("undo", "renewal-")
        actual = lab.get_value(KEY)
        print("expected: the record is 'valid', or the undo lists it as changed and exits 2")
        print(f"actual:   the record is {actual!r}; {describe_process(undo)}")
        return actual != "valid" and undo.returncode == 0


run_script(check_second_undo)
