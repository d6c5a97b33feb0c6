# ruff: noqa: ANN201
"""N10, N1: `twinstore changes >> FILE` makes its token durable, but not the changes that the token skips.

strace records the system calls. With --control the output file is opened with O_SYNC.
"""

import os
import re
import subprocess

from client_harness import IS_CONTROL, run_check, start_lab


def check_sync_order():
    with start_lab() as lab:
        token_path, output_path, trace_path = (
            lab.directory.parent / name for name in ("token", "changes.jsonl", "trace")
        )
        command = lab.make_cli_command("changes", "north/", "--token-file", token_path, "--until-now")
        subprocess.run(command, check=True)
        lab.import_records("north/row/", 100)
        descriptor = os.open(output_path, os.O_WRONLY | os.O_CREAT | os.O_APPEND | (os.O_SYNC if IS_CONTROL else 0))
        tracer = ["strace", "-f", "-y", "-o", trace_path, "-e", "trace=write,writev,fsync,fdatasync"]
        subprocess.run([*tracer, *command], stdout=descriptor, check=True, timeout=60)
        if output_path.read_text().count('"record"') != 100:
            raise RuntimeError("the output does not hold 100 changes")
        is_output_dirty = False
        early_sync_count = 0
        for call, path in re.findall(r"(\w+)\(\d+<([^>]*)>", trace_path.read_text()):
            if path == str(output_path):
                is_output_dirty = call.startswith("write") and not IS_CONTROL
            elif path.startswith(str(token_path)) and call.endswith("sync"):
                early_sync_count += is_output_dirty
    print(f"expected: no token is synced before its changes\nactual: {early_sync_count} tokens")
    return early_sync_count > 0


run_check(check_sync_order)
