# ruff: noqa: ANN001, ANN201
"""R20: a continuous backup that has stopped must age in the status, and show BACKUP_BEHIND after 5 minutes.

Two `backup follow` processes save north/ and south/ to two locations, with default options. The first is killed.
--control gives each its own --name. --full waits 320 s and requires BACKUP_BEHIND.
"""

import sys
import time

from monitoring_lab import Lab, get_codes, require_until, run_main


def check_stopped_backup_ages(is_control):
    stop_seconds = 320 if "--full" in sys.argv else 25
    with Lab("--volumes 2 --disks-per-node 1 --disk-mode modelled") as lab:
        lab.run_command("backup create-key key", 0)
        followers = []
        for site in ("north", "south"):
            name_option = f"--name {site}" if is_control else ""
            follower = lab.start_command(f"backup follow {site} {site}/ --key-file key {name_option}", f"{site}.log")
            log_path = lab.root / f"{site}.log"
            require_until(lambda: follower.poll() or "finished a base" in log_path.read_text(), 30, "the first base")  # noqa: B023
            followers.append(follower)
        time.sleep(6)
        if followers[1].poll():
            print(f"the second follower was refused: {log_path.read_text()}")
            return True
        followers[0].kill()
        lab.run_command("put north/key unsaved", 0)
        time.sleep(stop_seconds)
        status = lab.get_status()
        ages = {backup["name"]: int(backup["ageSeconds"]) for backup in status["backups"]}
        print(f"expected: a backup with an age of at least {stop_seconds} s")
        print(f"actual:   {status['health']} {get_codes(status)}, ages in seconds {ages}")
        return max(ages.values()) >= stop_seconds and (stop_seconds < 300 or "BACKUP_BEHIND" in get_codes(status))


run_main(check_stopped_backup_ages)
