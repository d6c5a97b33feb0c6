"""N8, B1: a reader's GetTransaction returns the outcome of a token without prefixes instead of failed_precondition.

An office and a central job use one id, and both mutate one key. With --control the central job's token has prefixes.
"""

from token_clients import IS_CONTROL, Add, Lab, TwinstoreError, create_client, run_script

KEY = "north/a/stock"
LOOKUP_OPTIONS = (
    "--role reader",
    "--role reader --read-prefix north/a/",
    "--role reader --prefix north/a/",
    "--role writer --read-prefix north/",
)


def check_lookups() -> bool:
    with Lab() as lab:
        office = create_client(lab, "office", "--role writer --prefix north/a/")
        central = create_client(lab, "central", "--role writer" + IS_CONTROL * " --prefix north/")
        readers = {
            options: create_client(lab, f"reader{index}", options) for index, options in enumerate(LOOKUP_OPTIONS)
        }
        wrong_count = 0
        for office_commits in (False, True):
            transaction_id = f"receipt-{office_commits}"
            office.commit([Add(KEY, -1)], {} if office_commits else {KEY: 1}, transaction_id=transaction_id)
            conditions = {KEY: 1} if office_commits else {}
            central.commit([Add(KEY, 100), Add("north/depot", -100)], conditions, transaction_id=transaction_id)
            for options, reader in readers.items():
                try:
                    result = reader.get_transaction(transaction_id, KEY).is_committed
                except TwinstoreError as error:
                    result = error.code
                print(f"office committed: {office_commits}; lookup with {options}: {result}")
                wrong_count += result != "failed_precondition"
        return wrong_count > 0


run_script(check_lookups)
