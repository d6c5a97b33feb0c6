# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""R4, R6: a valid backup can be restored into a new cluster, one prefix at a time.

On the day of the backup, an operator restored 30 customers' records, one at a time. The backup is then restored
into a new cluster, office by office, for 50 offices. With --control no customer was restored before the backup.
"""

import tempfile

from aging_lab import Lab, SetupError, run_main

OPTIONS = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1, "--disk-mode", "modelled")
CUSTOMER_RESTORE_COUNT = 30
PREFIXES = [f"north/office{index:03}/" for index in range(50)]


def run_scenario(is_control):
    keys = [prefix + "customer1" for prefix in PREFIXES]
    with tempfile.TemporaryDirectory() as directory:
        with Lab(*OPTIONS) as source:

            def run_backup_command(*arguments):
                if (process := source.run_cli_command("backup", *arguments)).returncode != 0:
                    raise SetupError(f"backup {arguments} exited with {process.returncode}: {process.stderr}")

            source.commit_mutations([{"key": key, "put": {"text": "saved"}} for key in keys])
            run_backup_command("create", f"{directory}/sunday")
            for key in keys[: 0 if is_control else CUSTOMER_RESTORE_COUNT]:
                source.commit_mutations([{"key": key, "delete": {}}])
                run_backup_command("restore", f"{directory}/sunday", key)
            run_backup_command("create", f"{directory}/monday")
        with Lab(*OPTIONS) as target:
            print(f"expected: {len(PREFIXES)} restores exit with 0")
            for index, prefix in enumerate(PREFIXES):
                process = target.run_cli_command("backup", "restore", f"{directory}/monday", prefix)
                if process.returncode != 0:
                    print(f"actual:   restore {index + 1} exits with {process.returncode}: {process.stderr.strip()}")
                    process = target.run_cli_command("backup", "restore", f"{directory}/monday")
                    print(f"A restore of all keys then exits with {process.returncode}.")
                    return 1
            print("actual:   they do")
            return 0


run_main(run_scenario)
