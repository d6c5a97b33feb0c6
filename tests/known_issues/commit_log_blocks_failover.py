# ruff: noqa: ANN201
"""B8, B11: while one commit log has no working disk, a volume on other disks cannot fail over.

The four disks of one commit log fail. Then the owner disk of a volume with three other healthy copies fails.
--control leaves the commit log two of its disks.
"""

import time

from lab_fixture import IS_CONTROL, Lab, generate_names, get_disk_names, make_commit, make_put, poll_until, run_script

VOLUME_COUNT = 4


def check_failover():
    with Lab(f"--nodes-per-site 4 --disks-per-node 2 --volumes {VOLUME_COUNT}") as lab:
        log, volume = next(
            (log, volume)
            for log in lab.get_status()["commitLogs"][::-1]
            for volume in lab.list_volumes("north")
            if get_disk_names(log).isdisjoint(get_disk_names(volume))
        )
        key = next(generate_names("north/record/", volume["id"] - 1, VOLUME_COUNT))
        lab.commit_mutations(make_put(key, 1))
        failed_disks = sorted(get_disk_names(log))[:: 2 if IS_CONTROL else 1]
        lab.set_disk_faults(failed_disks, is_failed=True)
        time.sleep(0.01)
        # A write makes the disks report their errors together. An idle commit log is copied from memory in between.
        lab.send_request(log["homeNode"], "Commit", make_commit(make_put("south/probe", 1)))
        time.sleep(5)
        lab.get_value(key)
        if not IS_CONTROL and "COMMIT_LOGS_NOT_SERVED" not in lab.describe_health():
            raise RuntimeError(f"commit log {log['id']} still serves")
        lab.set_disk_faults([*failed_disks, volume["ownerDisk"]], is_failed=True)
        time.sleep(2)
        request = {"keys": [key]}
        is_served = poll_until(lambda: lab.send_request("north-01", "Get", request).code == "ok", 33)
        copy_count = lab.list_volumes("north")[volume["id"] - 1].get("healthyCopies")
        print(f"expected: volume {volume['id']}, with {copy_count} healthy copies, serves a Get within 35 s")
        print(f"actual:   {lab.send_request('north-01', 'Get', request)}; {lab.describe_health()}")
        return not is_served


run_script(check_failover)
