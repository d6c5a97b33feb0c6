# ruff: noqa: ANN001, ANN201
"""A disk that was declared lost is registered again if its manifest is damaged.

A node loses power and is declared lost. It returns with one inverted bit in the manifest of its first disk.

--control: the manifests are intact.
"""

import time

from operations_lab import Lab, Put, SetupError, run_main, wait_until


def get_disk_states(lab):
    return {disk["name"]: disk["state"] for disk in lab.get_status()["disks"] if disk["name"].startswith("north-01")}


def check_fencing(is_control):
    with Lab("--nodes-per-site 3 --disk-groups 3 --volumes 2") as lab:
        with lab.create_client(timeout=20) as client:
            client.commit([Put(f"north/{index}", index) for index in range(100)])
        lab.inject_fault("power-loss", "node:north-01")
        time.sleep(3)
        evidence, is_confirmed = lab.confirm_command("disk declare-lost north-01")
        if not is_confirmed:
            raise SetupError(evidence)
        manifest_path = sorted((lab.directory / "disks/north-01").rglob("manifest"))[0]
        if not is_control:
            contents = bytearray(manifest_path.read_bytes())
            contents[-1] ^= 1
            manifest_path.write_bytes(contents)
        lab.inject_fault("start", "node:north-01")
        is_registered = wait_until(lambda: "COMPONENT_STATE_UP" in get_disk_states(lab).values(), 15)
        print("expected: both disks of north-01 stay failed")
        print(f"actual: {get_disk_states(lab)}")
        time.sleep(3)
        print(lab.run_command("disk list").stdout)
        return not is_registered


run_main(check_fencing)
