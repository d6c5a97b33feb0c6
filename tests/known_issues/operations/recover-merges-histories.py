# ruff: noqa: ANN001, ANN201, ANN202
"""After `controller recover`, the returning site's history is spliced into the survivor's.

South loses power, and North serves alone. Then North and the witness lose power, and South returns. The operator
runs `controller recover` with the lost side powered off, and South takes writes. After 1,100 map revisions (about
90 minutes of normal writes; `token create` advances them faster here), the lost side returns one process at a time.
Every write that South acknowledged after the recovery must still be readable, whichever site owns the volumes.

--control: North and the witness lose power together with South, so North never serves alone.
"""

import base64
import os
import time
from concurrent.futures import ThreadPoolExecutor

from operations_lab import Lab, Put, SetupError, TwinstoreError, run_main, wait_until

REVISION_COUNT = 1100
WRITER_COUNT = 20


def list_keys(name, count):
    return [f"{keyspace}/{name}/{index}" for index in range(count) for keyspace in ("north", "south", "state")]


def write_keys(lab, value, keys):
    def try_write(key):
        try:
            return client.commit([Put(key, value)], transaction_id=key).is_committed
        except TwinstoreError:
            return False

    with lab.create_client(home_site="south", timeout=0.3) as client:
        for key in keys:
            if not wait_until(lambda key=key: try_write(key), 60, 0.01):
                raise SetupError(f"{key} was not committed within 60 s")
            time.sleep(0.02)


def count_present_keys(lab, keys):
    with lab.create_client(timeout=20) as client:
        return sum(record.value is not None for record in client.get(keys))


def advance_map_revisions(lab):
    def create_token(index):
        token = {"name": f"token{index}", "role": "reader", "highestPriority": "report"}
        client.call_admin("CreateToken", {"token": token, "hash": base64.b64encode(os.urandom(32)).decode()})

    with lab.create_client(timeout=20) as client, ThreadPoolExecutor(8) as pool:
        list(pool.map(create_token, range(REVISION_COUNT)))


def check_histories(is_control):
    north_keys, south_keys = list_keys("by-north", 20), list_keys("by-south", 40)
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 4") as lab:
        write_keys(lab, "both", list_keys("base", 10))
        time.sleep(1)
        lab.inject_fault("power-loss", "all" if is_control else "site:south")
        time.sleep(2)
        if not is_control:
            with lab.create_client(timeout=20) as client:
                client.commit([Put(key, "north") for key in north_keys])
        time.sleep(3)
        lab.inject_fault("power-loss", "site:north", "controller:witness")
        lab.inject_fault("start", "site:south")
        time.sleep(4)
        if not any(
            lab.confirm_command(f"controller recover --config {lab.get_config_path(name)}")[1]
            for name in ("south-c1", "south-c2")
        ):
            raise SetupError("controller recover was refused on both of South's controllers")
        with ThreadPoolExecutor(WRITER_COUNT) as pool:
            writes = [
                pool.submit(write_keys, lab, "south", south_keys[index::WRITER_COUNT]) for index in range(WRITER_COUNT)
            ]
            if lab.run_command("put south/probe 1 --timeout 20").returncode != 0:
                lab.confirm_command("disk declare-lost north")
            for write in writes:
                write.result()
        advance_map_revisions(lab)
        if count_present_keys(lab, south_keys) != len(south_keys):
            raise SetupError("South's writes are missing before North returns")

        for target in ("controller:witness", "controller:north-c1", "controller:north-c2", "site:north"):
            lab.inject_fault("start", target)
            time.sleep(3)
        wait_until(lab.is_healthy, 20)
        counts = []
        for drained_site in ("south", "north"):
            lab.run_command(f"site drain {drained_site} --home-site south")
            time.sleep(4)
            counts.append((count_present_keys(lab, south_keys), count_present_keys(lab, north_keys)))
            print(
                f"actual, {drained_site} drained: {lab.get_status().get('health')}; "
                f"{counts[-1][0]} of {len(south_keys)} writes acknowledged after the recovery; "
                f"{counts[-1][1]} of {len(north_keys)} keys of North's history"
            )
            lab.run_command(f"site undrain {drained_site} --home-site south")
        print(f"expected: all {len(south_keys)} writes, and the same records from both sites")
        return counts[0] == counts[1] and counts[0][0] == len(south_keys)


run_main(check_histories)
