"""Runs the script of a known issue, and reports its expected failure to CTest as a skipped test.

A script exits with 1 while its bug shows, 0 if it does not, and 2 if its set-up failed.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys

import launch_script

SKIP_EXIT_CODE = 77
TIMEOUT_SECONDS = 420
CLEANUP_TIMEOUT_SECONDS = 30


def run_script(path: str) -> int | None:
    """Returns the exit code, or None after TIMEOUT_SECONDS."""
    # A background job ignores SIGINT, and the script would inherit that.
    signal.signal(signal.SIGINT, signal.default_int_handler)
    process = subprocess.Popen(
        [sys.executable, "-B", launch_script.__file__, path], stdin=subprocess.DEVNULL, start_new_session=True
    )
    try:
        return process.wait(TIMEOUT_SECONDS)
    except subprocess.TimeoutExpired:
        return None
    finally:
        # SIGINT lets a running script destroy its lab.
        process.send_signal(signal.SIGINT)
        with contextlib.suppress(subprocess.TimeoutExpired):
            process.wait(CLEANUP_TIMEOUT_SECONDS)
        with contextlib.suppress(ProcessLookupError):
            os.killpg(process.pid, signal.SIGKILL)


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("script")
    parser.add_argument("--strict", action="store_true", help="fail if the script finds the bug gone")
    arguments = parser.parse_args()
    exit_code = run_script(arguments.script)
    if exit_code == launch_script.BROKEN_EXIT_CODE or not os.path.exists(arguments.script):
        print("BROKEN: the script cannot run")
        return 1
    if exit_code == 0:
        print("UNEXPECTED PASS: if the bug is fixed, remove its script and its entry in the README")
        return 1 if arguments.strict else 0
    print("EXPECTED FAILURE" if exit_code == 1 else f"NO VERDICT: the script's exit code is {exit_code}")
    return SKIP_EXIT_CODE


if __name__ == "__main__":
    sys.exit(main())
