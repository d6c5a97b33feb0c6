"""O11, O13: `accept-loss --disk` states "no disk has a full copy" although it lists and uses one.

--control names the disk with the full copy instead of a disk without a copy.
"""

import time

from known_lab import IS_CONTROL, Lab, get_disk_names, make_put, run_script, wait_until

KEYS = [f"north/k{index}" for index in range(100)]


def check_salvage() -> bool:
    with Lab("--nodes-per-site 3 --disk-groups 3 --copies-per-site 1 --volumes 1") as lab:
        lab.commit_mutations(*(make_put(key, 1) for key in KEYS))
        time.sleep(2)
        volume = lab.list_volumes("north")[0]
        former_member = min(get_disk_names(volume))
        lab.inject_fault("fail", f"disk:{former_member}")
        wait_until(lambda: former_member not in get_disk_names(lab.list_volumes("north")[0]), "the copy is rebuilt")
        time.sleep(3)
        lost_disks = get_disk_names(lab.list_volumes("north")[0]) - {former_member}
        lab.set_disk_faults([*lost_disks, former_member], is_failed=True)
        time.sleep(2)
        for disk in (former_member, *lost_disks):
            lab.inject_fault("fail", f"disk:{disk}")
        lab.inject_fault("heal", f"disk:{former_member}")
        wait_until(
            lambda: any(
                disk["name"] == former_member and disk["state"].endswith("_UP") for disk in lab.get_status()["disks"]
            ),
            "the former member is up",
        )
        time.sleep(5)
        lab.run_confirmed_command("disk", "declare-lost", *lost_disks)
        other_disks = {disk["name"] for disk in lab.get_status()["disks"]} - {former_member, *lost_disks}
        salvage_disk = former_member if IS_CONTROL else min(other_disks)
        evidence = lab.run_confirmed_command("volume", "accept-loss", volume["id"], "--disk", salvage_disk)
        print(evidence)
        records = lab.require_reply("north-01", "Get", {"keys": KEYS})["records"]
        record_count = sum("value" in record for record in records)
        print(f"{former_member} returned intact; records: expected {len(KEYS)}, actual {record_count}")
        return record_count == len(KEYS) and "no disk has a full copy, so ALL" in evidence


run_script(check_salvage)
