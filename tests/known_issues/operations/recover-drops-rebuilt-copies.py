# ruff: noqa: ANN001, ANN201, ANN202
"""B4, B7: after `controller recover`, acknowledged writes are deleted if only rebuilt copies held them.

South loses power. The North node that holds the volume stops too, the volume is rebuilt on other North nodes, and a
write is acknowledged. Then North and the witness lose power, and South returns. After `controller recover` the volume
waits, and the operator brings North back, as docs/controllers.md says. No disk is damaged or declared lost. A read
must return the latest acknowledged value, or fail.

--control keeps North's nodes running until the power loss. The default is copies_per_site = 1; with --two-copies the
nodes of both North copies stop, one after the other.
"""

import sys
import time

from operations_lab import Lab, Put, SetupError, TwinstoreError, run_main, wait_until

KEY = "north/license"
NORTH_NODES = [f"north-{number:02}" for number in range(1, 5)]


def get_volume(lab):
    return next((volume for volume in lab.get_status().get("volumes", []) if volume["keyspace"] == "north"), {})


def list_north_holders(lab):
    disks = [replica["disk"] for replica in get_volume(lab)["replicas"]]
    return sorted(disk.rpartition("-")[0] for disk in disks if disk.startswith("north"))


def wait_for_rebuild(lab):
    def is_rebuilt():
        status = lab.get_status()
        volumes = status.get("volumes", []) + status.get("commitLogs", [])
        return volumes and all(volume.get("healthyCopies") == 2 for volume in volumes)

    time.sleep(3)
    if not wait_until(is_rebuilt, 40):
        raise SetupError(f"not rebuilt after 40 s: {lab.run_command('status').stdout}")


def check_read(is_control):
    copy_count = 2 if "--two-copies" in sys.argv else 1
    with Lab(f"--disks-per-node 1 --volumes 1 --disk-mode modelled --copies-per-site {copy_count}") as lab:
        with lab.create_client(timeout=20) as client:
            client.commit([Put(KEY, "valid")])
            holders = list_north_holders(lab)
            lab.inject_fault("power-loss", "site:south")
            wait_for_rebuild(lab)
            for node in [] if is_control else holders:
                lab.inject_fault("kill", f"node:{node}")
                wait_for_rebuild(lab)
            print(f"acknowledged: {client.commit([Put(KEY, 'revoked')])}")
        print(f"North's copies: first on {holders}, then on {list_north_holders(lab)}")
        lab.inject_fault("power-loss", "all")
        lab.inject_fault("start", "site:south")
        time.sleep(4)
        if not any(
            lab.confirm_command(f"controller recover --config {lab.get_config_path(name)}")[1]
            for name in ("south-c1", "south-c2")
        ):
            raise SetupError("`controller recover` was refused on both of South's controllers")
        if not wait_until(lambda: int(lab.get_status().get("mapRevision", 0)) > 1 << 24, 40):
            raise SetupError("no recovered map after 40 s")
        lab.inject_fault("start", *(f"node:{node}" for node in NORTH_NODES))
        for name in ("witness", "north-c1", "north-c2"):
            time.sleep(2)
            lab.inject_fault("start", f"controller:{name}")
        wait_until(lab.is_healthy, 20)
        status = lab.get_status()
        print(f"{status.get('health')}; findings: {[finding['code'] for finding in status.get('findings', [])]}")
        print("expected: 'revoked', or an error")
        try:
            with lab.create_client(timeout=10) as client:
                value = client.get([KEY])[0].value
        except TwinstoreError as error:
            print(f"actual: {error}")
            return True
        print(f"actual: {value!r}")
        return value == "revoked"


run_main(check_read)
