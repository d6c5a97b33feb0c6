# ruff: noqa: ANN201
"""A16, K1: an export that is in progress when the link is cut waits on the losing site, and never fails over.

The client's home site is South, which loses the cut. North has the snapshot, and the client can reach it. The link is
healed after 70 s. With --control, the home site is North.
"""

import subprocess
import time

from client_harness import IS_CONTROL, run_check, start_lab

RECORD_COUNT = 100000
CUT_SECONDS = 70


def check_export():
    with start_lab() as lab:
        lab.import_records("state/plate/", RECORD_COUNT, value_bytes=50)
        config_path = lab.write_config("office.json", home_site="north" if IS_CONTROL else "south")
        command = lab.make_cli_command("export", "state/", config_path=config_path)
        export = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, bufsize=0)
        try:
            # The full pipe blocks the export in its first page until North has taken over.
            export.stdout.read(1)
            lab.inject_fault("cut", "link")
            time.sleep(3)
            start_time = time.monotonic()
            try:
                output, errors = export.communicate(timeout=CUT_SECONDS)
            except subprocess.TimeoutExpired:
                lab.inject_fault("heal", "link")
                output, errors = export.communicate(timeout=70)
            elapsed_seconds = time.monotonic() - start_time
        finally:
            export.kill()
    record_count = len(output.splitlines())
    print(f"expected: exit code 0 and {RECORD_COUNT} records while the link is cut ({CUT_SECONDS} s)")
    print(f"actual: exit code {export.returncode} and {record_count} records after {elapsed_seconds:.1f} s")
    print(errors.decode().strip()[-300:])
    return export.returncode != 0 or record_count != RECORD_COUNT or elapsed_seconds >= CUT_SECONDS


run_check(check_export)
