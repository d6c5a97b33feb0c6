"""K4: a power loss destroys the log blocks that a commit is writing, and with them an earlier commit on every copy.

The disks are set back to the moment of the second commit's first write. With --control, that write leaves its block's
earlier bytes intact.
"""

from pathlib import Path

from lab_fixture import IS_CONTROL, Lab, make_put, run_script

BLOCK_BYTES = 4096
SYNC_MARK_OFFSET = BLOCK_BYTES
ACKNOWLEDGED_TEXT = "the acknowledged value"
INTERRUPTED_TEXT = "the interrupted value"


def destroy_interrupted_writes(log_directory: Path) -> bool:
    """Zeroes the log from the first frame with INTERRUPTED_TEXT on. Returns whether it has one."""
    has_frame = False
    for path in sorted(log_directory.glob("*.segment")):
        data = bytearray(path.read_bytes())
        offset = 2 * BLOCK_BYTES if has_frame else data.rfind(b"TWFR", 0, max(0, data.find(INTERRUPTED_TEXT.encode())))
        if offset < 0:
            continue
        has_frame = True
        offset -= 0 if IS_CONTROL else offset % BLOCK_BYTES
        data[offset:] = bytes(len(data) - offset)
        data[SYNC_MARK_OFFSET : SYNC_MARK_OFFSET + BLOCK_BYTES] = bytes(BLOCK_BYTES)
        path.write_bytes(data)
    return has_frame


def run_scenario() -> bool:
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1", retry_s=60) as lab:
        lab.commit_mutations(make_put("north/first", "value"))
        # The controllers must not learn the write counters of the frames that are taken back.
        for controller in ("witness", "north-c1", "north-c2", "south-c1", "south-c2"):
            lab.inject_fault("kill", f"controller:{controller}")
        lab.commit_mutations(make_put("north/acknowledged", ACKNOWLEDGED_TEXT))
        lab.commit_mutations(make_put("north/interrupted", INTERRUPTED_TEXT))
        lab.inject_fault("kill", "all")
        damaged = [
            disk for disk in lab.list_disks() if destroy_interrupted_writes(lab.get_disk_directory(disk) / "log")
        ]
        lab.inject_fault("start", "all")
        value = lab.get_value("north/acknowledged")
        print(f"after damage to {damaged}: expected {ACKNOWLEDGED_TEXT!r}, actual {value!r}")
        return value != ACKNOWLEDGED_TEXT


run_script(run_scenario)
