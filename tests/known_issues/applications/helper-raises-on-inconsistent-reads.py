# ruff: noqa: ANN001, ANN201, ANN202
"""G10, K4: the transaction helper reports a refusal that its function derived from half of another transaction.

One office moves a license between a North and a South record, atomically, so exactly one always exists. Another
runs the helper on both keys, and raises if it sees none or two, as register_vehicle.py raises its
RegistrationError. With --control the function returns no mutations instead of raising, so the helper validates
the reads.
"""

import threading
import time

from client_harness import IS_CONTROL, run_check, start_lab
from twinstore import Client, ClientConfig, Delete, Put, TwinstoreError

KEYS = ["north/{c1042}/license", "south/{c1042}/license"]


class LicenseError(Exception):
    """The customer does not have exactly one license."""


def check_refusals():
    with start_lab("--link-rtt-ms", "2") as lab:
        config = ClientConfig.read_file(lab.config_path)
        writer, reader = Client(config), Client(config)
        writer.commit([Put(KEYS[0], "class D")])
        deadline = time.monotonic() + 10

        def move_license():
            source, destination = KEYS
            while time.monotonic() < deadline:
                writer.commit([Delete(source), Put(destination, "class D")])
                source, destination = destination, source
                time.sleep(0.01)

        license_counts = []

        def build_mutations(records):
            license_counts.append(sum(record.version != 0 for record in records))
            if license_counts[-1] != 1 and not IS_CONTROL:
                raise LicenseError
            return []

        thread = threading.Thread(target=move_license)
        thread.start()
        run_count = wrong_count = 0
        while time.monotonic() < deadline:
            try:
                reader.run_transaction(KEYS, build_mutations)
            except LicenseError:
                pass
            except TwinstoreError:
                continue
            run_count += 1
            wrong_count += license_counts[-1] != 1
        thread.join()
    print(f"expected: every run ends on exactly one license\nactual: {wrong_count} of {run_count} ended on none or two")
    return wrong_count > 0


run_check(check_refusals)
