# ruff: noqa: ANN001, ANN201
"""R9, R7: in a new cluster, a resend within an interrupted restore runs again if its outcome is not restored yet.

--control lets the restore finish before the resend.
"""

from backup_lab import Add, Lab, Put, TwinstoreError, describe_result, run_main, wait_until

KEY = "state/sequence/plates"


def run_scenario(is_control):
    with Lab() as source:
        source.client.commit([Put(KEY, 5000)])
        first = source.client.commit([Add(KEY, 1, True)], transaction_id="office17-1")
        backup_directory = source.directory / "monday"
        source.run_cli("backup", "create", backup_directory, check=True)
        source.run_lab_command("down")
        with Lab() as target:
            client = target.client
            client.call_admin("ListRestores")
            restore = target.start_cli("backup", "restore", backup_directory, log_path=target.directory / "restore.log")
            wait_until(
                lambda: client.call_admin("ListRestores")["restores"], "the restore has begun", interval_seconds=0
            )
            if not is_control:
                restore.kill()
            restore.wait()
            try:
                actual = client.commit([Add(KEY, 1, True)], transaction_id="office17-1").results[KEY]
            except TwinstoreError as error:
                actual = error.code
            print("rerun:", describe_result(target.run_cli("backup", "restore", backup_directory)))
            print(f"resend: expected {first.results[KEY]} or failed_precondition, actual {actual}")
            return actual in (first.results[KEY], "failed_precondition")


run_main(run_scenario)
