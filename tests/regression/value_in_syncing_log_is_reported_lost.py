"""The owner's value is corrupted, and only the log of a syncing copy has it. No Get may fail with data_loss.

An older corrupted value stalls the rebuild. With --control, only that one is corrupted.
"""

import os
import random
import signal
import time

from lab_fixture import IS_CONTROL, Lab, get_disk_names, make_put, run_script, wait_until
from value_faults import SMALL_LOG_OPTIONS, corrupt_value, declare_disk_lost, trim_log

KEY = "south/photo/2"


def check_reads() -> bool:
    with Lab(SMALL_LOG_OPTIONS, spreads_requests=True) as lab:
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
        declare_disk_lost(lab, other_disk)

        def get_final_code() -> str | None:
            code = lab.send_request(owner.rpartition("-")[0], "Get", {"keys": [KEY]}, timeout_ms=5_000).code
            return code if code in ("ok", "data_loss") else None

        return wait_until(get_final_code, "a Get has a final result") == "data_loss"


run_script(check_reads)
