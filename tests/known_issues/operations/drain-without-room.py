# ruff: noqa: ANN001, ANN201
"""A drain is accepted although the remaining disks cannot hold the copies. It fills them and never ends.

North has three nodes of one disk, each about 80% full. Draining one would need 120% of each of the others. The
drain must be refused, or else end at 0 copies without a refused write.

--control: the disks are 40% full, so the copies fit.
"""

import os
import time

from operations_lab import Lab, Put, SetupError, TwinstoreError, run_main

KEYSPACES = ("north", "south", "state")


def list_north_disks(lab):
    return [disk for disk in lab.get_status().get("disks", []) if disk["site"] == "north"]


def describe_disks(lab):
    return ", ".join(
        f"{disk['name']}: {disk['replicaCount']} copies, {100 * int(disk['usedBytes']) // int(disk['capacityBytes'])}%"
        for disk in list_north_disks(lab)
    )


def check_drain(is_control):
    options = "--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --volumes 4 --log-retention-mib 8"
    with Lab(f"{options} --write-buffer-mib 16") as lab, lab.create_client(timeout=20) as client:
        for index in range(1800):
            client.commit([Put(f"{KEYSPACES[index % 3]}/photo/{index}", os.urandom(100_000))])
        time.sleep(8)
        used_bytes = max(int(disk["usedBytes"]) for disk in list_north_disks(lab))
        capacity_mib = int(used_bytes / (0.4 if is_control else 0.84)) >> 20
        lab.run_lab("down")
        for node in ("north-01", "north-02", "north-03"):
            path = lab.directory / node / "topology.toml"
            path.write_text(path.read_text().replace("[storage]\n", f"[storage]\ncapacity_mib = {capacity_mib}\n"))
        lab.run_lab("up")
        time.sleep(3)
        print(f"before: {describe_disks(lab)}")
        if any(finding["code"].startswith("DISKS_F") for finding in lab.get_status()["findings"]):
            raise SetupError("a disk is over 85% full before the drain")

        result = lab.run_command("node drain north-01")
        print(result.stdout.strip())
        print("expected: the drain is refused, or it ends at 0 copies and no write is refused")
        if result.returncode != 0:
            return True
        errors, write_count, copy_count = [], 0, None
        deadline = time.monotonic() + 30
        while time.monotonic() < deadline and copy_count != 0:
            write_count += 1
            try:
                client.commit([Put(f"{KEYSPACES[write_count % 3]}/small/{write_count}", "value")], timeout=3)
            except TwinstoreError as error:
                errors.append(str(error))
            copy_count = list_north_disks(lab)[0]["replicaCount"]
            time.sleep(0.2)
        print(f"actual: {describe_disks(lab)}; {lab.get_status().get('health')}")
        print(f"        {len(errors)} of {write_count} writes failed {errors[:1]}")
        return copy_count == 0 and not errors


run_main(check_drain)
