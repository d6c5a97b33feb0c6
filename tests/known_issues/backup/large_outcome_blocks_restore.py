# ruff: noqa: ANN001, ANN201
"""R4, R7: one valid transaction with over 8 MiB of add results makes a backup unrestorable in another cluster.

The transaction has 9,000 adds with returnValue on keys of 1,000 bytes. --control uses keys of 800 bytes.
"""

from backup_lab import Add, Lab, Put, describe_result, run_main

KEY = "south/license/4711"


def run_scenario(is_control):
    key_bytes = 800 if is_control else 1000
    with Lab() as source:
        source.client.commit([Put(KEY, "valid")])
        source.client.commit([Add(f"north/sequence/{index}/".ljust(key_bytes, "x"), 1, True) for index in range(9000)])
        backup_directory = source.directory / "monday"
        print("create:", describe_result(source.run_cli("backup", "create", backup_directory, check=True)))
        print("verify:", describe_result(source.run_cli("backup", "verify", backup_directory, needs_cluster=False)))
        source.run_lab_command("down")
        with Lab() as target:
            for _ in range(2):
                print("restore:", describe_result(target.run_cli("backup", "restore", backup_directory)))
            actual = target.get_value(KEY)
            print(f"{KEY}: expected 'valid', actual {actual!r}")
            return actual == "valid"


run_main(run_scenario)
