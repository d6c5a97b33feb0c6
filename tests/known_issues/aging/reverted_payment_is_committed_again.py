# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""R8, B1: a transaction that a restore has reverted is never reported as committed without its writes.

A payment commits and a restore reverts it. 28 hours later the application looks it up and sends it again.
clock_shim.c advances the clocks of all processes equally. With --control it does so after 20 hours.
"""

from aging_lab import ApiError, Lab, SetupError, make_add_request, run_main

LEDGER_KEY = "north/ledger/office17"


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--disk-mode", "modelled", has_clock_shim=True) as lab:

        def run_backup_command(*arguments):
            if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
                raise SetupError(f"backup {arguments} exited with {process.returncode}: {process.stderr}")

        def get_outcome_and_balance(method, request):
            try:
                outcome = lab.call_api(f"RecordService/{method}", request)["outcome"]
            except ApiError as error:
                outcome = error.code
            return outcome, int(lab.get_records([LEDGER_KEY])[LEDGER_KEY]["value"]["integer"])

        payment = make_add_request("payment-1", LEDGER_KEY, 100)
        query = {"transactionId": "payment-1", "key": LEDGER_KEY}
        lab.commit_mutations([{"key": LEDGER_KEY, "put": {"integer": "0"}}])
        run_backup_command("create", lab.root / "backup")
        lab.call_api("RecordService/Commit", payment)
        run_backup_command("restore", lab.root / "backup", "--existing", "replace")
        print("GetTransaction and balance after the restore:", *get_outcome_and_balance("GetTransaction", query))
        lab.advance_hours(20 if is_control else 28)
        lookup = get_outcome_and_balance("GetTransaction", query)
        resend = get_outcome_and_balance("Commit", payment)
        print("expected: GetTransaction OUTCOME_NOT_FOUND, balance 0; Commit OUTCOME_COMMITTED, balance 100")
        print("actual:   GetTransaction {}, balance {}; Commit {}, balance {}".format(*lookup, *resend))
        return int(("OUTCOME_COMMITTED", 0) in (lookup, resend))


run_main(run_scenario)
