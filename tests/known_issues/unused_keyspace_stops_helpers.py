"""G17, B11: an unavailable volume fails helpers that use only another keyspace.

One of four north volumes loses both disks. Each helper reads one south key, and its function raises an exception.
With --control only one of these disks fails.
"""

from concurrent.futures import ThreadPoolExecutor
from typing import NoReturn

from lab_fixture import Lab, run_script
from twinstore import Client, ClientConfig, TwinstoreError
from unavailable_volume import LAB_OPTIONS, fail_one_volume

HELPER_COUNT = 40


def refuse_payment(_: object) -> NoReturn:
    raise ValueError("insufficient funds")


def run_helper(lab: Lab, index: int) -> str | None:
    """Returns the cluster's error, or None."""
    with Client(ClientConfig.read_file(lab.directory / "client.json")) as client:
        try:
            client.run_transaction([f"south/balance{index}"], refuse_payment, transaction_id=f"receipt-{index}")
        except TwinstoreError as error:
            return str(error)
        except ValueError:
            pass
    return None


def check_helpers() -> bool:
    with Lab(LAB_OPTIONS) as lab, ThreadPoolExecutor(8) as executor:
        fail_one_volume(lab)
        errors = list(filter(None, executor.map(lambda index: run_helper(lab, index), range(HELPER_COUNT))))
        print(f"failed helpers: expected 0, actual {len(errors)} of {HELPER_COUNT} {errors[:1]}")
        return bool(errors)


run_script(check_helpers)
