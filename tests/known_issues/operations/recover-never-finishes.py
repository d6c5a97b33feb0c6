# ruff: noqa: ANN001, ANN201
"""`controller recover` after a power loss is accepted, never finishes, and fences the controllers that return.

South's controllers lose power a few seconds before everything else, so its nodes persist a later map revision.
Only South returns, and the operator follows "Recover from the loss of a majority". Later the witness and North
return one at a time, with all their data. The cluster must then serve again, whether or not it accepted `recover`.

--control: the operator does not run `controller recover`.
"""

import time

from operations_lab import Lab, run_main, wait_until


def check_recovery(is_control):
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 4") as lab:
        lab.inject_fault("power-loss", "controller:south-c1", "controller:south-c2")
        first_revision = int(wait_until(lambda: lab.get_status().get("mapRevision"), 20))
        # Writes advance the map revision every 5 s.
        while int(lab.get_status().get("mapRevision", 0)) <= first_revision:
            lab.run_command("put north/key value", 0)
        lab.run_command("put north/key value", 0)
        time.sleep(0.5)
        lab.inject_fault("power-loss", "all")
        lab.inject_fault("start", "site:south")
        time.sleep(4)

        if not is_control:
            is_accepted = any(
                lab.confirm_command(f"controller recover --config {lab.get_config_path(name)}")[1]
                for name in ("south-c1", "south-c2")
            )
            print(f"controller recover accepted: {is_accepted}")
            is_served = wait_until(lambda: lab.run_command("get north/key --timeout 2").returncode == 0, 15)
            print(f"South serves alone within 15 s: {bool(is_served)}")

        for target in ("controller:witness", "controller:north-c1", "controller:north-c2", "site:north"):
            lab.inject_fault("start", target)
            time.sleep(2)
        is_healthy = wait_until(lab.is_healthy, 40)
        result = lab.run_command("get north/key --timeout 3")
        print(lab.run_command(f"controller list --config {lab.get_config_path('south-c1')}").stdout)
        print("expected: with every process running on intact disks, HEALTH_OK and `get` exits with 0")
        print(f"actual: HEALTH_OK is {bool(is_healthy)}; `get` exits with {result.returncode}: {result.stdout.strip()}")
        return is_healthy and result.returncode == 0


run_main(check_recovery)
