# ruff: noqa: ANN001, ANN201
"""F20: during a link cut the witness and south-c1 restart. All five controllers run, and the quorum does not return.

With --control the link is not cut.
"""

import sys
import time

from temporary_lab import run_in_lab


def run_scenario(lab):
    if "--control" not in sys.argv:
        lab.run_lab_command("fault", "cut", "link")
    time.sleep(8)
    for action in ("kill", "start"):
        for name in ("witness", "south-c1"):
            lab.run_lab_command("fault", action, f"controller:{name}")
        time.sleep(3)
    deadline = time.monotonic() + 50
    while True:
        result = lab.run_cli_command("controller", "list", config_name="witness/config.toml")
        if result.returncode == 0 or time.monotonic() > deadline:
            break
        time.sleep(1)
    print(result.stdout)
    print("expected: `controller list` exits with 0 within 50 s")
    print(f"actual:   exit code {result.returncode}")
    return int(result.returncode != 0)


run_in_lab(run_scenario)
