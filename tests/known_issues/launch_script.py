"""Runs the script in argv[1], so that an uncaught exception does not exit with 1, which means that its bug shows."""

import runpy
import sys
import traceback
from pathlib import Path

BROKEN_EXIT_CODE = 70


def main() -> int:
    del sys.argv[0]
    sys.path[0] = str(Path(sys.argv[0]).parent)
    try:
        runpy.run_path(sys.argv[0], run_name="__main__")
    except Exception as error:
        traceback.print_exc()
        return BROKEN_EXIT_CODE if isinstance(error, ImportError | NameError | SyntaxError) else 2
    return 0


if __name__ == "__main__":
    sys.exit(main())
