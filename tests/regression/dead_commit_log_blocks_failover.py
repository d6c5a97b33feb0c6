"""While one commit log has no copy, on a disk or in memory, a volume on other nodes fails over."""

import os
import signal

from lab_fixture import Lab, generate_names, get_disk_names, make_put, poll_until, run_script, wait_until

VOLUME_COUNT = 12


def check_failover() -> bool:
    with Lab(f"--nodes-per-site 6 --disks-per-node 1 --volumes {VOLUME_COUNT}") as lab:
        log, volume = next(
            (log, volume)
            for log in lab.get_status()["commitLogs"]
            for volume in lab.list_volumes("north")
            if get_disk_names(log).isdisjoint(get_disk_names(volume))
        )
        owner_disk = volume["ownerDisk"]
        node = owner_disk.rsplit("-", 1)[0]
        key = next(generate_names("north/record/", volume["id"] - 1, VOLUME_COUNT))
        log_nodes = [disk.rsplit("-", 1)[0] for disk in get_disk_names(log)]
        request = {"keys": [key]}
        lab.commit_mutations(make_put(key, 1))
        lab.get_value(key)
        for process_id in [lab.get_process_id(name) for name in log_nodes]:
            os.kill(process_id, signal.SIGKILL)

        def has_excluded_log() -> bool:
            status = lab.get_status(node)
            counts = {row["id"]: row.get("survivableFailureCount") for row in status["volumes"] + status["commitLogs"]}
            return counts[log["id"]] == 0 and bool(counts[volume["id"]])

        # A volume's count is at most that of each log that it has not excluded.
        wait_until(has_excluded_log, f"volume {volume['id']} excludes commit log {log['id']}")
        lab.set_disk_faults([owner_disk], is_failed=True)
        wait_until(
            lambda: lab.list_volumes("north", node)[volume["id"] - 1]["ownerDisk"] != owner_disk,
            f"volume {volume['id']} has another owner",
        )
        is_served = poll_until(lambda: lab.send_request(node, "Get", request).code == "ok", 33)
        health = lab.describe_health(node)
        print(f"{lab.send_request(node, 'Get', request)}; {health}")
        if "COMMIT_LOGS_NOT_SERVED" not in health:
            raise RuntimeError(f"commit log {log['id']} serves")
        return not is_served


run_script(check_failover)
