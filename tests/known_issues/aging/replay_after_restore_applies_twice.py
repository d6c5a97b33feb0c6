# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""G11, R8: a transaction that runs again after a restore applies once, also if it is resent seconds later.

A payment commits. 28 hours later an operator restores an earlier backup, and the application replays the
payment. Unrelated deletions make the volume compact. The application then resends the replayed payment.
clock_shim.c advances the clocks of all processes equally. With --control the restore follows after 20 hours.
"""

import os
import time

from aging_lab import Lab, SetupError, make_add_request, make_put, run_main

LEDGER_KEY = "north/ledger/office17"


def write_and_delete_records(lab):
    keys = [f"north/hold/{index}" for index in range(1000)]
    for index in range(0, len(keys), 200):
        lab.commit_mutations([make_put(key, os.urandom(2000)) for key in keys[index : index + 200]])
    time.sleep(2)
    lab.commit_mutations([{"key": key, "delete": {}} for key in keys])
    time.sleep(8)


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--disk-mode", "modelled", has_clock_shim=True) as lab:

        def run_backup_command(*arguments):
            if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
                raise SetupError(f"backup {arguments} exited with {process.returncode}: {process.stderr}")

        def send_payment():
            reply = lab.call_api("RecordService/Commit", make_add_request("payment-1", LEDGER_KEY, 100))
            return int(reply["version"]), int(lab.get_records([LEDGER_KEY])[LEDGER_KEY]["value"]["integer"])

        lab.commit_mutations([{"key": LEDGER_KEY, "put": {"integer": "0"}}])
        run_backup_command("create", lab.root / "backup")
        send_payment()
        lab.advance_hours(20 if is_control else 28)
        run_backup_command("restore", lab.root / "backup", "--existing", "replace")
        replay_version, replay_balance = send_payment()
        if replay_balance != 100:
            raise SetupError(f"the balance is {replay_balance} after the replay; expected 100")
        replay_time = time.monotonic()
        write_and_delete_records(lab)
        resend_version, resend_balance = send_payment()
        print(f"The resend follows the replay by {time.monotonic() - replay_time:.0f} s.")
        print(f"expected: version {replay_version}, balance 100")
        print(f"actual:   version {resend_version}, balance {resend_balance}")
        return int((resend_version, resend_balance) != (replay_version, 100))


run_main(run_scenario)
