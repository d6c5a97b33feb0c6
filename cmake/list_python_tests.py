"""Usage: list_python_tests.py SEPARATE_CASES_REGEX FILE...

Prints "MODULE.CLASS.METHOD" for each unittest case in the files. The cases of a class with a setUpClass share its
fixture, and are printed as one "MODULE.CLASS", unless SEPARATE_CASES_REGEX matches that name.
"""

import importlib
import re
import sys
import unittest
from collections.abc import Iterator
from pathlib import Path


def list_tests(path: Path, separate_cases_regex: str) -> Iterator[str]:
    if "unittest.main(" not in path.read_text():
        sys.exit(f"{path} does not call unittest.main(), so it would run no test")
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
        class_name = f"{path.stem}.{name}"
        methods = unittest.defaultTestLoader.getTestCaseNames(value)
        has_fixture = any("setUpClass" in vars(base) for base in value.__mro__ if base is not unittest.TestCase)
        if methods and has_fixture and not re.search(separate_cases_regex, class_name):
            yield class_name
        else:
            yield from (f"{class_name}.{method}" for method in methods)


if __name__ == "__main__":
    for argument in sys.argv[2:]:
        print(*list_tests(Path(argument), sys.argv[1]), sep="\n")
