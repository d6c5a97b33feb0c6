# ruff: noqa: ANN201
"""K14: when standard output is on a full disk, record commands exit 0 without their output, or abort.

/dev/full stands for the full disk. With --control, the output goes to /dev/null.
"""

import json
import subprocess

from client_harness import IS_CONTROL, run_check, start_lab
from twinstore import Client, ClientConfig, Put


def check_exit_codes():
    has_bug = False
    with start_lab() as lab, open("/dev/null" if IS_CONTROL else "/dev/full", "w") as output:
        client = Client(ClientConfig.read_file(lab.config_path), timeout=10)
        client.commit([Put("north/{c1}/signature", b"s" * 2000), Put("north/{c1}/photo", b"p" * 100000)])
        client.commit([Put(f"south/plate/{index}", "c1") for index in range(1000)])
        for arguments in (
            ("get", "north/{c1}/signature", "--raw"),
            ("scan", "north/"),
            ("get", "north/{c1}/photo", "--raw"),
            ("scan", "south/"),
        ):
            command = lab.make_cli_command(*arguments)
            process = subprocess.run(
                command, stdout=output, stderr=subprocess.PIPE, text=True, timeout=60, cwd=lab.directory
            )
            expected_code = 0 if IS_CONTROL else 1
            print(
                f"{' '.join(arguments)}: expected exit code {expected_code}; actual {process.returncode} "
                f"{json.dumps(process.stderr[:70])}"
            )
            has_bug |= process.returncode != expected_code
    return has_bug


run_check(check_exit_codes)
