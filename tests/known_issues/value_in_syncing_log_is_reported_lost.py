"""The owner's value is corrupted, and only the log of a syncing copy has it. No Get may fail with data_loss.

An older corrupted value stalls the rebuild. With --control, only that one is corrupted.
"""

import os
import random
import re
import signal
import time
from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, get_disk_names, make_put, run_script, wait_until

OPTIONS = (
    "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1 --write-buffer-mib 1 --log-retention-mib 2 "
    "--copies-per-site 1"
)
KEY = "south/photo/2"


def find_value(lab: Lab, disk: str, text: str) -> list[tuple[Path, int]]:
    paths = lab.get_disk_directory(disk).glob("**/*.values")
    return [(path, offset) for path in paths if (offset := path.read_bytes().find(text[:200].encode())) >= 0]


def corrupt_value(lab: Lab, disk: str, text: str) -> None:
    for path, offset in wait_until(lambda: find_value(lab, disk, text), f"{disk} has the value"):
        with path.open("r+b") as file:
            file.seek(offset)
            file.write(bytes([ord(text[0]) ^ 1]))


def trim_log(lab: Lab, prefix: str) -> None:
    for batch in range(20):
        lab.commit_mutations(*(make_put(f"{prefix}{batch}-{index}", random.randbytes(4000)) for index in range(100)))
    time.sleep(3)


def check_reads() -> bool:
    with Lab(OPTIONS, spreads_requests=True) as lab:
        old_text, text = (random.randbytes(6000).hex() for _ in range(2))
        wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "the cluster is healthy")
        volume = lab.list_volumes("south")[0]
        owner = volume["ownerDisk"]
        (other_disk,) = get_disk_names(volume) - {owner}
        lab.commit_mutations(make_put("south/0", old_text))
        trim_log(lab, "south/old/")
        corrupt_value(lab, owner, old_text)
        os.kill(lab.get_process_id(other_disk.rpartition("-")[0]), signal.SIGKILL)
        time.sleep(2)
        lab.commit_mutations(make_put(KEY, text))
        time.sleep(1)
        if not IS_CONTROL:
            corrupt_value(lab, owner, text)
        time.sleep(2)
        trim_log(lab, "south/other/")
        evidence = lab.run_cli_command("disk", "declare-lost", other_disk)
        confirmation_code = re.search(r"--confirm (\w+)", evidence.stdout + evidence.stderr)[1]
        lab.require_command("disk", "declare-lost", other_disk, "--confirm", confirmation_code)

        def get_final_code() -> str | None:
            code = lab.send_request(owner.rpartition("-")[0], "Get", {"keys": [KEY]}, timeout_ms=5_000).code
            return code if code in ("ok", "data_loss") else None

        return wait_until(get_final_code, "a Get has a final result") == "data_loss"


run_script(check_reads)
