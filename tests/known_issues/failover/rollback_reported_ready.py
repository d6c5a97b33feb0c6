# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""F20, M8: after the controllers are restored from old images, status reports isFailoverReady, and nothing fails over.

With --control the controllers restart on their current data.
"""

import json
import subprocess
import sys
import tempfile
import time
import traceback
from pathlib import Path

BIN_DIRECTORY = Path("build/release/bin")


def run_scenario(directory):
    def run_lab_command(*arguments):
        subprocess.run(
            [BIN_DIRECTORY / "twinstore-lab", *arguments, "--dir", directory], check=True, stdout=subprocess.DEVNULL
        )

    def run_cli_command(*arguments):
        command = [BIN_DIRECTORY / "twinstore", *arguments, "--config", directory / "client.json"]
        return subprocess.run(command, capture_output=True, text=True)

    run_lab_command("up", "--nodes-per-site", "3", "--disks-per-node", "1", "--disk-mode", "modelled")
    targets = [f"controller:{name}" for name in ("north-c1", "north-c2", "south-c1", "south-c2", "witness")]
    for target in targets:
        run_lab_command("fault", "snapshot", target)
    time.sleep(12)
    run_cli_command("token", "create", "later", "--role", "reader").check_returncode()
    for action in ("kill", "start") if "--control" in sys.argv else ("kill", "rollback", "start"):
        for target in targets:
            run_lab_command("fault", action, target)
    for elapsed_s in range(5, 50, 5):
        time.sleep(5)
        status = json.loads(run_cli_command("status", "--json").stdout)
        codes = [finding["code"] for finding in status.get("findings", [])]
        print(f"+{elapsed_s} s {status['health']} isFailoverReady={status.get('isFailoverReady')} {codes}", flush=True)
    if not status.get("isFailoverReady"):
        return 0
    run_lab_command("fault", "kill", "site:south")
    deadline, has_committed = time.monotonic() + 31, False
    while not has_committed and time.monotonic() < deadline:
        has_committed = run_cli_command("put", "south/probe", "value").returncode == 0
    print("expected: isFailoverReady is false, or a put commits within 30 s of the loss of South")
    print(f"actual:   {status['health']}, isFailoverReady true; has_committed={has_committed}")
    return int(not has_committed)


def main():
    with tempfile.TemporaryDirectory() as parent_directory:
        directory = Path(parent_directory) / "lab"
        try:
            return run_scenario(directory)
        except Exception:
            traceback.print_exc()
            return 2
        finally:
            subprocess.run(
                [BIN_DIRECTORY / "twinstore-lab", "down", "--destroy", "--dir", directory], capture_output=True
            )


sys.exit(main())
