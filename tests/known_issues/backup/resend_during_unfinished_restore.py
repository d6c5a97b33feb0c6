# ruff: noqa: ANN001, ANN201
"""R9: the resend of a transaction that an unfinished restore has overwritten is answered OUTCOME_COMMITTED.

--control lets the restore finish, after which the resend gets failed_precondition.
"""

import signal

from backup_lab import Lab, Put, TwinstoreError, run_main, wait_until

KEY = "south/ledger/office17"
BATCH_COUNT = 40
BATCH_SIZE = 2000


def write_records(client, value):
    """Fills the keyspaces before and after KEY, so that the restore runs for some time on both sides of it."""
    for keyspace in ("north", "south", "state"):
        for batch_index in range(BATCH_COUNT):
            client.commit([Put(f"{keyspace}/record/{batch_index}-{index}", value) for index in range(BATCH_SIZE)])
    client.commit([Put(KEY, value)])


def run_scenario(is_control):
    with Lab() as lab:
        client = lab.client
        write_records(client, "backup")
        lab.run_cli("backup", "create", lab.directory / "monday", check=True)
        write_records(client, "damaged")
        arguments = ("backup", "restore", lab.directory / "monday", "--existing", "replace")
        restore = lab.start_cli(*arguments, log_path=lab.directory / "restore.log")
        wait_until(
            lambda: client.call_admin("ListRestores")["restores"], "the restore has begun", interval_seconds=0.005
        )
        restore.send_signal(signal.SIGSTOP)
        client.commit([Put(KEY, "counter")], transaction_id="office17-1")
        restore.send_signal(signal.SIGCONT)
        wait_until(lambda: lab.get_value(KEY) == "backup", "the restore has written KEY", interval_seconds=0.005)
        if not is_control:
            restore.kill()
        restore.wait()
        end_version = int(client.call_admin("ListRestores")["restores"][0]["endVersion"])
        if (end_version != 0) != is_control:
            raise RuntimeError(f"the restore has endVersion {end_version}")
        try:
            actual = f"committed at version {client.commit([Put(KEY, 'counter')], transaction_id='office17-1').version}"
        except TwinstoreError as error:
            actual = error.code
        value = lab.get_value(KEY)
        print(f"resend: expected failed_precondition, actual {actual}; {KEY} is {value!r}")
        return actual == "failed_precondition" or value == "counter"


run_main(run_scenario)
