# ruff: noqa: ANN001, ANN201
"""After the upgrade, a volume that takes 2% of a disk is reported as VOLUMES_FULL and refuses counter writes.

0.1.0 stores 180 MB of photos in 12 volumes, and 5 MB of small records in the single volume of keyspace `plates`.
The disks have 310 MiB and are 60% full, which is too full for the migration of large values. After the upgrade,
writes to `plates` must succeed.

TWINSTORE_PREVIOUS_BIN names the directory of the 0.1.0 programs.
--control: this release stores the records.
"""

import os
import time

from operations_lab import BIN_DIRECTORY, Lab, Put, TwinstoreError, get_previous_bin_directory, run_main, wait_until

KEYSPACES = ("north", "south", "state")
LAB_OPTIONS = (
    "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4 --log-retention-mib 8 --write-buffer-mib 16"
)


def check_writes(is_control):
    with Lab(LAB_OPTIONS, BIN_DIRECTORY if is_control else get_previous_bin_directory()) as lab:
        lab.run_command("keyspace add plates --volumes 1", 0)
        wait_until(lambda: lab.run_command("put plates/first 1").returncode == 0, 20)
        with lab.create_client(timeout=20) as client:
            for batch in range(50):
                client.commit([Put(f"plates/{batch}/{index}", os.urandom(200)) for index in range(500)])
            for index in range(1800):
                client.commit([Put(f"{KEYSPACES[index % 3]}/photo/{index}", os.urandom(100_000))])
        time.sleep(5)
        lab.inject_fault("kill", "all")
        for path in lab.directory.glob("*-0*/topology.toml"):
            path.write_text(path.read_text().replace("[storage]\n", "[storage]\ncapacity_mib = 310\n"))
        lab.bin_directory = BIN_DIRECTORY
        lab.inject_fault("start", "all")
        lab.run_command("put north/probe 1 --timeout 60", 0)

        errors, write_count = [], 0
        deadline = time.monotonic() + 20
        with lab.create_client(timeout=3) as client:
            while time.monotonic() < deadline:
                write_count += 1
                try:
                    client.commit([Put(f"plates/new/{write_count}", "value")])
                except TwinstoreError as error:
                    if "too large" in error.message:
                        errors.append(str(error))
                time.sleep(0.5)
        status = lab.get_status()
        findings = [finding["message"] for finding in status["findings"] if finding["code"] == "VOLUMES_FULL"]
        print(lab.run_command("disk list").stdout)
        print("expected: the volume holds 5 MB, so there is no VOLUMES_FULL and no write is refused")
        print(f"actual: {status['health']} {findings}; {len(errors)} of {write_count} writes refused {errors[:1]}")
        return not errors and not findings


run_main(check_writes)
