# ruff: noqa: ANN201
"""An exception in the C++ helper's `build_mutations` aborts the application, although the caller catches it.

With --control the function does not throw.
"""

import subprocess

from client_harness import IS_CONTROL, run_check, start_lab
from cpp_application import build_probe


def check_application():
    with start_lab() as lab:
        command = [
            build_probe(lab.directory.parent),
            lab.config_path,
            "exception",
            *(["--control"] if IS_CONTROL else []),
        ]
        process = subprocess.run(command, capture_output=True, text=True, timeout=60)
    print(f"expected: exit 0\nactual: exit {process.returncode}\n{process.stdout}{process.stderr}")
    return process.returncode != 0


run_check(check_application)
