# ruff: noqa: ANN001, ANN201
"""K18, K19: `import` stalls because counters add to a record whose row it would only skip.

The file has 40,000 new rows and one row for a ledger that exists. Counters add to that ledger, up to 2,000 times
a second. With --control they add to another ledger.
"""

import contextlib
import multiprocessing
import subprocess
import time

from client_harness import IS_CONTROL, run_check, start_lab
from twinstore import Add, Client, ClientConfig, TwinstoreError

LEDGER_KEY = "north/fines"
COUNTER_COUNT = 20
IMPORT_TIMEOUT_SECONDS = 20
ADD_INTERVAL_SECONDS = 0.01


def add_fees(config_path, counter_index):
    client = Client(ClientConfig.read_file(config_path))
    while True:
        time.sleep((counter_index / COUNTER_COUNT * ADD_INTERVAL_SECONDS - time.monotonic()) % ADD_INTERVAL_SECONDS)
        with contextlib.suppress(TwinstoreError):
            client.commit([Add("north/other" if IS_CONTROL else LEDGER_KEY, 1)])


def check_import():
    with start_lab("--link-rtt-ms", "2") as lab:
        lab.run_cli("put", LEDGER_KEY, "--integer", "5")
        path = lab.directory.parent / "records.csv"
        rows = "".join(f"north/row/{index:05},text,value\n" for index in range(40000))
        path.write_text(f"key,type,value\n{LEDGER_KEY},integer,0\n{rows}")
        counters = [
            multiprocessing.Process(target=add_fees, args=(lab.config_path, index)) for index in range(COUNTER_COUNT)
        ]
        for counter in counters:
            counter.start()
        try:
            time.sleep(1)
            start_time = time.monotonic()
            command = ["timeout", str(IMPORT_TIMEOUT_SECONDS), *lab.make_cli_command("import", path)]
            process = subprocess.run(command, capture_output=True, text=True)
            duration = time.monotonic() - start_time
        finally:
            for counter in counters:
                counter.terminate()
        row_count = len(lab.run_cli("scan", "north/row/").stdout.splitlines())
    print(process.stdout + process.stderr[-400:])
    print(
        f"expected: exit 2, 40000 rows stored\nactual: exit {process.returncode} after {duration:.1f} s, "
        f"{row_count} rows stored"
    )
    return (process.returncode, row_count) != (2, 40000)


run_check(check_import)
