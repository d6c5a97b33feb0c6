"""On full disks, a restore deletes a record that its backup has, and is abandoned before it has written that again.

A resend of the record's first write must not get its original reply. --control does not fill the disks.
"""

import subprocess

from full_disk_job import CAPACITY_BYTES, LAB_OPTIONS, run_faulty_job
from lab_fixture import Lab, make_commit, make_put, run_script, wait_until

KEYS = [f"{keyspace}/license{index}" for keyspace in ("north", "south", "state") for index in range(20)]


def count_absent_records(lab: Lab) -> int:
    return sum("value" not in record for record in lab.require_reply(None, "Get", {"keys": KEYS})["records"])


def check_resend() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=CAPACITY_BYTES)
        request = make_commit(*(make_put(key, "valid") for key in KEYS))
        lab.require_reply(None, "Commit", request)
        lab.require_command("backup", "create", lab.root_directory / "snapshot")
        lab.commit_mutations(*(make_put(key, "faulty") for key in KEYS))
        run_faulty_job(lab)
        command = lab.make_cli_command("backup", "restore", lab.root_directory / "snapshot", "--existing", "replace")
        restore = lab.start_process(*command, stderr=subprocess.DEVNULL)
        wait_until(lambda: count_absent_records(lab) > 0 or restore.poll() is not None, "a deletion", 120, 0.01)
        restore.kill()
        lab.require_command("backup", "create", "current")
        lab.require_command("backup", "restore", "current")
        reply = lab.send_request(None, "Commit", request)
        print("resend:", reply, "absent records:", count_absent_records(lab))
        return reply.code == "ok" and count_absent_records(lab) > 0


run_script(check_resend)
