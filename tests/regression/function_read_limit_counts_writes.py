"""A transaction function that reads 6,000 records and updates each is refused; the manual allows 10,000 reads.

So is one that only scans 10,000 records. --control reads and updates 4,000, and scans 9,000.
"""

from lab_fixture import IS_CONTROL, Lab, run_script
from twinstore import Client, ClientConfig, Transaction, TwinstoreError

PREFIX = "north/stock/{central}/"
UPDATE_COUNT, SCAN_COUNT = (4_000, 9_000) if IS_CONTROL else (6_000, 10_000)


def update_records(transaction: Transaction) -> None:
    for record in transaction.scan(PREFIX, limit=UPDATE_COUNT):
        transaction.put(record.key, "reserved")


def scan_records(transaction: Transaction) -> None:
    transaction.scan(PREFIX, limit=SCAN_COUNT)


def check_limits() -> bool:
    with Lab() as lab, Client(ClientConfig.read_file(lab.config_path), timeout=30) as client:
        lab.put_records("stock", [f"{PREFIX}{index:05}" for index in range(10_000)])
        failure_count = 0
        for function in (update_records, scan_records):
            try:
                client.run_transaction(function)
                print(f"{function.__name__}: committed")
            except TwinstoreError as error:
                assert error.code == "invalid_argument", error
                failure_count += 1
                print(f"{function.__name__}: {error}")
        return failure_count > 0


run_script(check_limits)
