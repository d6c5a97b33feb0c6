# ruff: noqa: ANN001, ANN201, ANN202
"""K5, G11: a rerun of a helper id applies again, 22 hours after its commit.

Hour 0: ID.1 fails its condition, and the application stops before round 2. Hour 23: a rerun commits ID.2. Hour 45: a
new client reruns ID, after other writes have caused a compaction.
clock_shim.c advances the clocks of the lab's processes. With --control, ID.1 has no conflict
and is never sent at hour 0.
"""

import contextlib  # noqa: I001
import os

from client_harness import IS_CONTROL, run_check

from aging_lab import Lab
from twinstore import Add, Client, ClientConfig, Put

CUSTOMER_KEY = "north/{c1042}/address"
LEDGER_KEY = "north/ledger/office17"


class ApplicationStop(Exception):
    """Stands for a crash or a timeout between two rounds."""


def check_rerun():
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--disk-mode", "modelled", "--write-buffer-mib", 8, has_clock_shim=True) as lab:

        def create_client():
            return Client(ClientConfig.read_file(lab.directory / "client.json"), timeout=30)

        def run_payment(build_mutations=lambda _records: [Add(LEDGER_KEY, 4500)]):
            return create_client().run_transaction([CUSTOMER_KEY], build_mutations, transaction_id="receipt-1")

        def build_interrupted_run(records):
            if IS_CONTROL or records[0].version:
                raise ApplicationStop
            create_client().commit([Put(CUSTOMER_KEY, "written by another office")])
            return [Add(LEDGER_KEY, 4500)]

        def advance_hours(hour_count):
            for _ in range(hour_count):
                lab.advance_hours(1)
                create_client().commit([Add("north/ledger/other", 1)])

        with contextlib.suppress(ApplicationStop):
            run_payment(build_interrupted_run)
        advance_hours(23)
        print("hour 23: committed version", run_payment().version)
        advance_hours(22)
        # Only a compaction drops an expired outcome, so other offices write 100 MB.
        other_office = create_client()
        for _ in range(500):
            other_office.commit([Put(f"north/other/{os.urandom(8).hex()}", os.urandom(1000)) for _ in range(200)])
        print("hour 45: the rerun returns version", run_payment().version)
        for round_id in ("receipt-1.1", "receipt-1.2"):
            print(round_id, create_client().get_transaction(round_id, LEDGER_KEY))
        balance = create_client().get([LEDGER_KEY])[0].value
    print(f"expected: balance 4500\nactual: {balance}")
    return balance != 4500


run_check(check_rerun)
