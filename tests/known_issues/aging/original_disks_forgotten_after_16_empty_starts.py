# ruff: noqa: ANN001, ANN201, ANN202
"""O10: disks that return recover their volumes without a command, also after starts on empty mount points.

After a power loss all nodes start 16 times on empty directories that a restart clears, as a container without its
volume mount has. Then the intact disks are mounted. With --control there are 15 such starts.
"""

import shutil

from aging_lab import ApiError, Lab, SetupError, run_main, wait_until

NODES = ["north-01", "north-02", "south-01", "south-02"]
KEYS = ["north/a", "south/a", "state/a"]


def run_scenario(is_control):
    with Lab("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1) as lab:

        def apply_to_nodes(action):
            for node in NODES:
                lab.inject_fault(action, f"node:{node}")

        def count_disk_resets():
            events = lab.call_api("AdminService/ListEvents", {"limit": 1000})["events"]
            return sum(event["message"].count("-d01") for event in events if event["code"] == "DISKS_RESET")

        def can_read_records():
            try:
                records = lab.get_records(KEYS, timeout_s=1)
            except ApiError:
                return False
            return all(record.get("value") == {"text": "saved"} for record in records.values())

        lab.commit_mutations([{"key": key, "put": {"text": "saved"}} for key in KEYS])
        directories = [lab.get_disk_directory(f"{node}-d01") for node in NODES]
        lab.inject_fault("power-loss", "all")
        for directory in directories:
            directory.rename(directory.with_suffix(".unmounted"))
        for start_count in range(1, 16 if is_control else 17):
            for directory in directories:
                directory.mkdir()
            lab.inject_fault("start", "all")
            if not wait_until(lambda: count_disk_resets() >= start_count * len(NODES), 60):  # noqa: B023
                raise SetupError(f"start {start_count} registered no reset of every disk")
            apply_to_nodes("kill")
            for directory in directories:
                shutil.rmtree(directory)
        for directory in directories:
            directory.with_suffix(".unmounted").rename(directory)
        lab.inject_fault("start", "all")
        # A disk that has failed repeatedly stays out of service for up to 8 s.
        is_recovered = wait_until(can_read_records, 45)
        print("expected: all records are readable within 45 s")
        print("actual:  ", "they are" if is_recovered else f"they are not: {lab.list_findings()}")
        if not is_recovered:
            print(lab.run_cli_command("disk", "declare-lost", "north", "south").stdout)
        return int(not is_recovered)


run_main(run_scenario)
