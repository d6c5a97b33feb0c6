# ruff: noqa: ANN002, ANN201, ANN202
"""K13: customer_index.py gives customers of two sites with one id and name a single index record.

With --control the two customers have different ids.
"""

import subprocess
import sys

from client_harness import IS_CONTROL, ROOT, run_check, start_lab


def check_index():
    with start_lab() as lab:

        def run_example(*arguments):
            command = [sys.executable, "-B", ROOT / "clients/python/customer_index.py", "--config", lab.config_path]
            return subprocess.check_output([*command, *arguments], text=True)

        south_id = "c2077" if IS_CONTROL else "c1042"
        run_example("save", "north", "c1042", "Smith", "John")
        run_example("save", "south", south_id, "Smith", "John")
        run_example("save", "south", south_id, "Jones", "John")
        matches = run_example("find", "Smith").splitlines()
    print(f"expected: ['Smith, John: north/{{c1042}}/name']\nactual: {matches}")
    return len(matches) != 1


run_check(check_index)
