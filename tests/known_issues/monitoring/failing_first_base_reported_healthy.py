# ruff: noqa: ANN001, ANN201, ANN202
"""R20, M4: a continuous backup whose first base fails at every attempt restores nothing, and must be reported.

The store takes the small change segments but not the base's objects. RLIMIT_FSIZE stands for a store without room for
the base, or with an object size limit. --control sets no limit. The run takes 5.5 minutes, the age of BACKUP_BEHIND.
"""

import os
import resource
import signal

from monitoring_lab import Lab, Put, get_codes, run_main, wait_until

MAX_FILE_BYTES = 500_000


def limit_file_size():
    signal.signal(signal.SIGXFSZ, signal.SIG_IGN)
    resource.setrlimit(resource.RLIMIT_FSIZE, (MAX_FILE_BYTES, MAX_FILE_BYTES))


def check_failing_base_is_reported(is_control):
    with Lab("--volumes 2 --disks-per-node 1 --disk-mode modelled") as lab:
        client = lab.create_client()
        for index in range(100):
            client.commit([Put(f"north/photo-{index}", os.urandom(100_000))])
        lab.run_command("backup create-key key", 0)
        webhook = lab.start_alert()
        list_alerts = lab.start_prometheus()
        follower = lab.start_command(
            "backup follow store --key-file key", "follow.log", preexec_fn=None if is_control else limit_file_size
        )

        def is_restorable_or_reported():
            status = lab.get_status()
            is_restorable = any("ageSeconds" in backup for backup in status.get("backups", []))
            return is_restorable or any(code.startswith("BACKUP") for code in get_codes(status))

        is_correct = wait_until(is_restorable_or_reported, 325, 2)
        status = lab.get_status()
        error_count = (lab.root / "follow.log").read_text().count("retrying after an error")
        print("expected: a restorable moment, or BACKUP_BEHIND")
        print(
            f"actual:   {status['health']} {get_codes(status)}; posts {[post['health'] for post in webhook.posts]}; "
            f"Prometheus alerts {list_alerts()}; {error_count} failed attempts; exit code {follower.poll()}; "
            f"list: {lab.run_command('backup list store --key-file key').stdout.strip()!r}"
        )
        return bool(is_correct)


run_main(check_failing_base_is_reported)
