"""A former member with a full copy is down when both members of a volume are destroyed (LD7).

`volume accept-loss` must name that disk and wait for it, and must then restore its records.
"""

import re

from lab_fixture import Lab, describe_process, get_disk_names, make_put, run_script, wait_until

OPTIONS = "--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --volumes 1 --copies-per-site 1 --disk-mode modelled"
KEY = "north/record"


def try_confirmed_command(lab: Lab, *arguments: object) -> bool:
    code = re.search(r"--confirm (\w+)", lab.run_cli_command(*arguments).stdout)
    return code is not None and lab.run_cli_command(*arguments, "--confirm", code[1]).returncode == 0


def check_salvage() -> bool:
    with Lab(OPTIONS) as lab:
        lab.commit_mutations(make_put(KEY, "saved"))
        first_disks = get_disk_names(lab.list_volumes("north")[0])
        former_disk = next(disk for disk in first_disks if disk.startswith("north"))
        former_node = former_disk.rpartition("-")[0]
        node = next(name for name in lab.nodes if name.startswith("south") and f"{name}-d01" not in first_disks)
        # A scan waits until the volume has logged the write.
        lab.require_command("scan", "north/")
        lab.inject_fault("kill", f"node:{former_node}")

        def list_members() -> set[str]:
            return get_disk_names(lab.list_volumes("north", node)[0])

        wait_until(lambda: former_disk not in list_members(), "the map drops the former member", 90)
        members = list_members()
        for action in ("pause", "kill"):
            for disk in members:
                lab.inject_fault(action, f"disk:{disk}")
        wait_until(lambda: try_confirmed_command(lab, "disk", "declare-lost", *members), "declare-lost is accepted")
        if not (refusal := lab.run_cli_command("volume", "accept-loss", 1)).stderr.count(former_disk):
            print(describe_process(refusal))
            return True
        lab.inject_fault("start", f"node:{former_node}")
        wait_until(lambda: try_confirmed_command(lab, "volume", "accept-loss", 1), "accept-loss is accepted")
        wait_until(lambda: lab.send_request(node, "Get", {"keys": [KEY]}).code == "ok", "the volume serves")
        return lab.get_value(KEY, node) != "saved"


run_script(check_salvage)
