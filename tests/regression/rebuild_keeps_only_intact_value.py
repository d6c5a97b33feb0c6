"""One bit of a large value is inverted on the owner's disk, and the volume's other disks fail for a while.

They return with all their data, so the record must be readable then. Before that, a read must be retryable.
"""

import random

from lab_fixture import Lab, get_disk_names, make_put, poll_until, run_script, wait_until
from value_faults import corrupt_value, find_value

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 2 --volumes 1 --write-buffer-mib 1 --log-retention-mib 2"
KEY = "south/photo/1"


def is_record_lost(copies_per_site: int) -> bool:
    with Lab(f"{OPTIONS} --copies-per-site {copies_per_site}", spreads_requests=True) as lab:
        text = random.randbytes(6000).hex()
        lab.commit_mutations(make_put(KEY, text))
        # Later writes flush the cells, so that no restart replays the put from the log.
        for batch in range(8):
            lab.commit_mutations(*(make_put(f"south/other/{batch}-{i}", random.randbytes(4000)) for i in range(100)))
        wait_until(lambda: lab.get_status()["health"] == "HEALTH_OK", "the cluster is healthy")
        volume = lab.list_volumes("south")[0]
        intact_disks = get_disk_names(volume) - {volume["ownerDisk"]}
        for disk in get_disk_names(volume):
            wait_until(lambda disk=disk: find_value(lab, disk, text), f"{disk} has the value")
        corrupt_value(lab, volume["ownerDisk"], text)
        for disk in intact_disks:
            lab.inject_fault("fail", f"disk:{disk}")
        wait_until(lambda: lab.find_log_lines(f'the value of key "{KEY}"'), "a rebuild finds the damage", 120)
        poll_until(lambda: not get_disk_names(lab.list_volumes("south")[0]) & intact_disks, 8)
        early_reply = lab.send_request(None, "Get", {"keys": [KEY]}, timeout_ms=10_000)
        print("while the disks are failed:", early_reply.code)

        lab.inject_fault("heal", "all")

        def has_intact_copies() -> bool:
            current = lab.list_volumes("south")[0]
            disks = get_disk_names(current)
            return current["health"] == "HEALTH_OK" and all(find_value(lab, disk, text) for disk in disks)

        if not poll_until(has_intact_copies, 90, 0.5):
            print("a copy lacks the value:", lab.list_volumes("south")[0])
            return True
        records = lab.require_reply(None, "Get", {"keys": [KEY]}, timeout_ms=10_000)["records"]
        return records[0]["value"]["text"] != text or early_reply.code == "data_loss"


run_script(lambda: is_record_lost(1) or is_record_lost(2))
