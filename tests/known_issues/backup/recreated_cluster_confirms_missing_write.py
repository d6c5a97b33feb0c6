# ruff: noqa: ANN001, ANN201
"""R8, B1: in a cluster that was created again from its `init` directory, a resend is acknowledged without its write.

The transaction's key lies outside the restored prefix. --control restores into a cluster with another id.
"""

import contextlib

from backup_lab import Lab, Put, describe_result, run_main

KEY = "north/vehicle/ABC123"


def run_scenario(is_control):
    with contextlib.ExitStack() as stack:
        source = stack.enter_context(Lab())
        source.client.commit([Put("north/license/4711", "valid")])
        source.client.commit([Put(KEY, "registered")], transaction_id="office17-1")
        backup_directory = source.directory / "licenses"
        source.run_cli("backup", "create", backup_directory, "north/license/", check=True)
        if is_control:
            source.run_lab_command("down")
            target = stack.enter_context(Lab())
        else:
            source.run_lab_command("fault", "kill", "all")
            source.run_lab_command("fault", "wipe", "all")
            source.run_lab_command("up")
            target = source
        if records := list(target.client.scan("")):
            raise RuntimeError(f"the target cluster has records: {records}")
        print("restore:", describe_result(target.run_cli("backup", "restore", backup_directory, check=True)))
        resend = target.client.commit([Put(KEY, "registered")], transaction_id="office17-1")
        actual = target.get_value(KEY)
        print(f"resend: is_committed {resend.is_committed}, {resend.durability}")
        print(f"{KEY}: expected 'registered', actual {actual!r}")
        return actual == "registered"


run_main(run_scenario)
