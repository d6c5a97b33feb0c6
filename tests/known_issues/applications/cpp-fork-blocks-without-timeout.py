# ruff: noqa: ANN201
"""K1: a `BlockingClient` call in a forked child never returns.

With --control the child creates its own client.
"""

import subprocess

from client_harness import IS_CONTROL, run_check, start_lab
from cpp_application import build_probe


def check_application():
    with start_lab() as lab:
        command = [build_probe(lab.directory.parent), lab.config_path, "fork", *(["--control"] if IS_CONTROL else [])]
        process = subprocess.run(command, capture_output=True, text=True, timeout=60)
    print(
        "expected: a result or an error within the 3 s timeout\nactual: exit "
        f"{process.returncode}\n{process.stdout}{process.stderr}"
    )
    return "blocked" in process.stdout


run_check(check_application)
