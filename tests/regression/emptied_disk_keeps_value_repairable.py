"""The owner's large value is corrupted, and the only other copy's node starts on an empty mount point.

The value is lost only once the operator declares that disk's earlier data lost (--declare-lost).
If the data is mounted again instead (--remount), the value must be repaired.
"""

import random
import shutil
import sys

from lab_fixture import Lab, Reply, get_disk_names, make_put, poll_until, run_script, wait_until
from value_faults import SMALL_LOG_OPTIONS, corrupt_value, declare_disk_lost, find_value, trim_log

KEY = "south/photo/1"


def check_value() -> bool:
    with Lab(SMALL_LOG_OPTIONS, spreads_requests=True) as lab:
        text = random.randbytes(6000).hex()
        wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "the cluster is healthy")
        lab.commit_mutations(make_put(KEY, text))
        trim_log(lab, "south/other/")
        volume = lab.list_volumes("south")[0]
        owner = volume["ownerDisk"]
        (other_disk,) = get_disk_names(volume) - {owner}
        wait_until(lambda: find_value(lab, other_disk, text), f"{other_disk} has the value")
        node = f"node:{other_disk.rpartition('-')[0]}"
        directory = lab.get_disk_directory(other_disk)

        def read_record() -> Reply:
            return lab.send_request(owner.rpartition("-")[0], "Get", {"keys": [KEY]}, timeout_ms=5_000)

        lab.inject_fault("kill", node)
        corrupt_value(lab, owner, text)
        unmounted_directory = directory.rename(lab.root_directory / "unmounted")
        directory.mkdir()
        lab.inject_fault("start", node)
        wait_until(lambda: "DISKS_RESET" in lab.require_command("events"), "the empty disk is registered")
        wait_until(lambda: lab.find_log_lines(f'the value of key "{KEY}"'), "a rebuild finds the damage", 120)
        # Longer than the longest delay between two requests for the value.
        if poll_until(lambda: read_record().code == "data_loss", 15):
            print("a Get fails with data_loss although the disk's data may return")
            return True

        if "--declare-lost" in sys.argv:
            declare_disk_lost(lab, other_disk)
            wait_until(lambda: read_record().code == "data_loss", "a Get reports the loss")
        else:
            lab.inject_fault("kill", node)
            shutil.rmtree(directory)
            unmounted_directory.rename(directory)
            lab.inject_fault("start", node)
            wait_until(lambda: read_record().code == "ok", "the value is repaired")
            assert read_record().body["records"][0]["value"]["text"] == text
        wait_until(lambda: lab.list_volumes("south")[0]["health"] == "HEALTH_OK", "full redundancy", 120)
        return False


run_script(check_value)
