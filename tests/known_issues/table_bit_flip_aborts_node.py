"""S39: one inverted bit in the properties block of one table aborts the whole node, at each start.

The bit is the highest of the block's last byte. The control inverts the next lower bit.
With --suspect the disk is marked as after a failed read, so its open verifies all files.
"""

import contextlib
import os
import re
import sys
import time

from lab_fixture import IS_CONTROL, Lab, make_put, run_script

TOPOLOGY = "--disk-mode modelled --nodes-per-site 2 --disks-per-node 2 --disk-groups 2 --volumes 2"
FOOTER_BYTES = 53
BLOCK_TRAILER_BYTES = 5
START_COUNT = 3


def find_last_properties_byte(table: bytearray) -> int:
    """The properties block precedes the metaindex block, whose offset is the footer's first varint."""
    metaindex_offset = 0
    for index, byte in enumerate(table[-FOOTER_BYTES + 1 :]):
        metaindex_offset |= (byte & 0x7F) << 7 * index
        if byte < 0x80:
            break
    return metaindex_offset - BLOCK_TRAILER_BYTES - 1


def run_scenario() -> bool:
    with Lab(f"{TOPOLOGY} --log-retention-mib 1 --write-buffer-mib 1", spreads_requests=True) as lab:
        for start in range(0, 3000, 100):
            lab.commit_mutations(*[make_put(f"north/{start + index}", os.urandom(2000)) for index in range(100)])
        time.sleep(2)
        lab.inject_fault("kill", "node:north-01")
        directory = lab.get_disk_directory("north-01-d01")
        path = max(directory.glob("cells/*.sst"), key=lambda path: path.stat().st_size)
        table = bytearray(path.read_bytes())
        table[find_last_properties_byte(table)] ^= 0x40 if IS_CONTROL else 0x80
        path.write_bytes(table)
        if "--suspect" in sys.argv:
            (directory / "cells.suspect").touch()
        for _ in range(START_COUNT):
            with contextlib.suppress(RuntimeError):
                lab.inject_fault("start", "node:north-01")
            time.sleep(3)
        log = (lab.directory / "north-01" / "log").read_text(errors="replace")
        assertions = re.findall(r".*Assertion.*", log)
        is_repaired = any(directory.glob("quarantine/*/cells"))
        print(*assertions[:1], *re.findall(r".*\[error\].*", log)[:2], sep="\n")
        print(f"{len(assertions)} aborts in {START_COUNT} starts; {is_repaired=}")
        print(
            {disk["name"]: disk["state"] for disk in lab.get_status()["disks"] if disk["name"].startswith("north-01")}
        )
        return bool(assertions) or not is_repaired


run_script(run_scenario)
