# ruff: noqa: ANN001, ANN201, ANN202
"""K5: every rerun of a committed helper id reports `aborted`, because it sleeps through the stored conflicts.

Another office writes the record during each of the first 80 rounds; the application reruns the id after `aborted`
until it commits. Then new clients rerun the id on an idle cluster. With --control there are 3 conflicts.
"""

from client_harness import IS_CONTROL, run_check, start_lab
from twinstore import Add, Client, ClientConfig, TwinstoreError

READ_KEY = "north/sequence"
LEDGER_KEY = "north/ledger/office17"
CONFLICT_COUNT = 3 if IS_CONTROL else 80


def check_rerun():
    with start_lab() as lab:
        config = ClientConfig.read_file(lab.config_path)
        client, other_office = Client(config), Client(config)

        def build_mutations(records):
            if (records[0].value or 0) < CONFLICT_COUNT:
                other_office.commit([Add(READ_KEY, 1)])
            return [Add(LEDGER_KEY, 4500)]

        def run_payment(runner):
            try:
                return runner.run_transaction([READ_KEY], build_mutations, transaction_id="receipt-1").version
            except TwinstoreError as error:
                return f"{error} (is_outcome_unknown={error.is_outcome_unknown})"

        version = next(result for _ in range(10) if isinstance(result := run_payment(client), int))
        results = [run_payment(Client(config)) for _ in range(3)]
        print("balance:", client.get([LEDGER_KEY])[0].value)
    print(f"expected: each rerun returns version {version}\nactual:", *results, sep="\n  ")
    return version not in results


run_check(check_rerun)
