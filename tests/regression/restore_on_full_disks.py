"""A faulty job overwrites small records, and fills the disks with new ones. A restore must delete those to finish.

The control stops the job before the disks are full.
"""

import os
import time

from lab_fixture import IS_CONTROL, Lab, describe_process, make_commit, make_put, run_script

CAPACITY_BYTES = 300 << 20
LAB_OPTIONS = (
    "--disk-mode modelled --nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4 "
    f"--log-retention-mib {CAPACITY_BYTES // 10 >> 20}"
)


def run_faulty_job(lab: Lab) -> list[str]:
    """Returns the acknowledged keys."""
    keys: list[str] = []
    value = os.urandom(1 << 20)
    deadline = time.monotonic() + 150
    while len(keys) < 100 if IS_CONTROL else "DISKS_FULL" not in lab.describe_health():
        if time.monotonic() > deadline:
            raise TimeoutError(f"the disks are not full: {lab.get_used_percentages()}")
        key = f"{('north', 'south', 'state')[len(keys) % 3]}/junk{len(keys)}"
        if lab.send_request(None, "Commit", make_commit(make_put(key, value))).code == "ok":
            keys.append(key)
        else:
            value = value[: max(len(value) // 2, 100_000)]
            time.sleep(0.3)
    return keys


def check_restore() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=CAPACITY_BYTES)
        license_keys = [f"{keyspace}/license{index}" for keyspace in ("north", "south", "state") for index in range(50)]
        lab.put_records("issue", license_keys, "valid")
        lab.require_command("backup", "create", "snapshot")
        lab.put_records("job", license_keys, "faulty")
        keys = run_faulty_job(lab)
        print(len(keys), "records;", lab.get_used_percentages(), lab.describe_health())
        restore = lab.run_cli_command("backup", "restore", "snapshot", "--existing", "replace")
        print("restore:", describe_process(restore))
        values = {lab.get_value(key) for key in license_keys}, {lab.get_value(key) for key in keys}
        return restore.returncode != 0 or values != ({"valid"}, {None})


run_script(check_restore)
