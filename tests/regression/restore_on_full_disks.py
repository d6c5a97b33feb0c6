"""A faulty job overwrites small records, and fills the disks with new ones. A restore must delete those to finish.

The control stops the job before the disks are full.
"""

from full_disk_job import CAPACITY_BYTES, LAB_OPTIONS, run_faulty_job
from lab_fixture import Lab, describe_process, run_script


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
