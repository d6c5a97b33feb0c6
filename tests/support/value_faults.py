"""Steps of the scripts that corrupt large values on a lab cluster."""

import contextlib
import random
import re
import time
from pathlib import Path

from lab_fixture import Lab, make_put, wait_until

# With these, trim_log() writes more than the logs retain.
SMALL_LOG_OPTIONS = (
    "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1 --write-buffer-mib 1 --log-retention-mib 2 "
    "--copies-per-site 1"
)


def find_value(lab: Lab, disk: str, text: str) -> list[tuple[Path, int]]:
    locations = []
    for directory in ("log-values", "cells/values"):
        for path in (lab.get_disk_directory(disk) / directory).glob("*.values"):
            # The node may delete a file meanwhile.
            with contextlib.suppress(FileNotFoundError):
                if (offset := path.read_bytes().find(text[:200].encode())) >= 0:
                    locations.append((path, offset))
    return locations


def corrupt_value(lab: Lab, disk: str, text: str) -> None:
    for path, offset in wait_until(lambda: find_value(lab, disk, text), f"{disk} has the value"):
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes([ord(text[0]) ^ 1]))


def trim_log(lab: Lab, prefix: str) -> None:
    for batch in range(20):
        lab.commit_mutations(*(make_put(f"{prefix}{batch}-{index}", random.randbytes(4000)) for index in range(100)))
    time.sleep(3)


def declare_disk_lost(lab: Lab, disk: str) -> None:
    def try_command() -> bool:
        evidence = lab.run_cli_command("disk", "declare-lost", disk)
        code = re.search(r"--confirm (\w+)", evidence.stdout + evidence.stderr)
        return bool(code) and lab.run_cli_command("disk", "declare-lost", disk, "--confirm", code[1]).returncode == 0

    wait_until(try_command, f"{disk} is declared lost")
