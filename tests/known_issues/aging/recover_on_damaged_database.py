# ruff: noqa: ANN001, ANN002, ANN201, ANN202
"""F24: `controller recover` rebuilds the quorum while a surviving controller or a running node holds the map.

All controllers lose power, and North and the witness are lost. The etcd database of south-c1 is damaged; its log is
not. south-c2 is intact, and South's nodes keep running. The operator runs `recover` on the first survivor that
accepts it, and tries again after 30 s. With --control nothing is damaged.
"""

import re
import subprocess
import time

from aging_lab import BINARY_DIRECTORY, Lab, run_main, wait_until

SURVIVORS = ["south-c1", "south-c2"]


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--disk-mode", "modelled") as lab:

        def run_controller_command(name, *arguments):
            config_path = lab.directory / name / "config.toml"
            command = [BINARY_DIRECTORY / "twinstore", "controller", *arguments, "--config", config_path]
            return subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True, check=False)

        def recover_quorum():
            for name in SURVIVORS:
                output = run_controller_command(name, "recover").stdout
                if match := re.search(r"--confirm (\w+)", output):
                    output = run_controller_command(name, "recover", "--confirm", match[1]).stdout
                print(f"recover on {name}: {output.strip().splitlines()[-1]}")
                if match:
                    break
            return wait_until(lambda: run_controller_command("south-c2", "list").returncode == 0, 30, 1)

        # An idle cluster writes no further revision, so all logs are equal.
        time.sleep(8)
        for target in ("controller:witness", "controller:south-c1", "controller:south-c2", "site:north"):
            lab.inject_fault("power-loss", target)
        if not is_control:
            database_path = lab.directory / "south-c1/etcd/etcd/member/snap/db"
            contents = database_path.read_bytes()
            database_path.write_bytes(contents[:8192].ljust(len(contents), b"\0"))
        for name in SURVIVORS:
            lab.inject_fault("start", f"controller:{name}")
        time.sleep(5)
        has_quorum = recover_quorum() or recover_quorum()
        print("expected: a quorum")
        print("actual:  ", "a quorum" if has_quorum else "none\n" + run_controller_command("south-c2", "list").stdout)
        return int(not has_quorum)


run_main(run_scenario)
