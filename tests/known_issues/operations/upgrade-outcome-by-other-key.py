# ruff: noqa: ANN001, ANN201
"""After the upgrade, an outcome that 0.1.0 stored is found only through the transaction's first mutation.

Each transaction adds 1 to two records of one keyspace. After the upgrade, GetTransaction by the second key must
find it, and the same mutations in the other order must not apply again under the same transaction id.

TWINSTORE_PREVIOUS_BIN names the directory of the 0.1.0 programs.
--control: the transactions are committed after the upgrade.
"""

from operations_lab import BIN_DIRECTORY, Add, Lab, TwinstoreError, get_previous_bin_directory, run_main

TRANSACTION_COUNT = 20


def make_mutations(index):
    return [Add(f"north/fee/{index}", 1), Add(f"north/ledger/{index}", 1)]


def commit_transactions(lab):
    with lab.create_client(timeout=20) as client:
        for index in range(TRANSACTION_COUNT):
            client.commit(make_mutations(index), transaction_id=f"payment-{index}")


def check_outcomes(is_control):
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 8", get_previous_bin_directory()) as lab:
        if not is_control:
            commit_transactions(lab)
        lab.run_lab("down")
        lab.bin_directory = BIN_DIRECTORY
        lab.run_lab("up")
        if is_control:
            commit_transactions(lab)

        not_found_count = applied_twice_count = 0
        with lab.create_client(timeout=20) as client:
            for index in range(TRANSACTION_COUNT):
                mutations = make_mutations(index)
                not_found_count += client.get_transaction(f"payment-{index}", mutations[1].key) is None
                try:
                    client.commit(mutations[::-1], transaction_id=f"payment-{index}")
                except TwinstoreError as error:
                    if error.code != "already_exists":
                        raise
                applied_twice_count += client.get([mutations[0].key])[0].value != 1
        print(f"expected: of {TRANSACTION_COUNT} committed transactions, 0 are NOT_FOUND and 0 apply twice")
        print(f"actual: {not_found_count} are NOT_FOUND and {applied_twice_count} apply twice")
        return not_found_count == applied_twice_count == 0


run_main(check_outcomes)
