"""Usage: list_python_tests.py FILE...

Prints "MODULE.CLASS.METHOD" for each unittest case in the files. The cases of a class that has its own setUpClass share
a fixture, so they are printed as one "MODULE.CLASS".
"""

import importlib
import sys
import unittest
from collections.abc import Iterator
from pathlib import Path


def list_tests(path: Path) -> Iterator[str]:
    sys.path.insert(0, str(path.parent))
    try:
        module = importlib.import_module(path.stem)
    except Exception:
        # The module's test then fails with this error.
        yield path.stem
        return
    for name, value in vars(module).items():
        if not isinstance(value, type) or not issubclass(value, unittest.TestCase) or value.__module__ != path.stem:
            continue
        methods = unittest.defaultTestLoader.getTestCaseNames(value)
        if methods and any("setUpClass" in vars(base) for base in value.__mro__ if base is not unittest.TestCase):
            yield f"{path.stem}.{name}"
        else:
            yield from (f"{path.stem}.{name}.{method}" for method in methods)


if __name__ == "__main__":
    for argument in sys.argv[1:]:
        print(*list_tests(Path(argument)), sep="\n")
