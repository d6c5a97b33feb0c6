"""South and one North node lose power just before `disk replace` of the disk with a volume's fourth copy (LD7)."""

from lab_fixture import Lab, describe_process, make_put, run_script

OPTIONS = "--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --volumes 1 --disk-mode modelled"


def check_replacement() -> bool:
    with Lab(OPTIONS) as lab:
        # The default detects the failures before a separate command can start.
        lab.require_command("settings", "set", "timing.suspicion_timeout_ms=10000")
        lab.commit_mutations(make_put("north/record", "saved"))
        replicas = lab.list_volumes("north")[0]["replicas"]
        last_disk, other_disk = [row["disk"] for row in replicas if row["site"] == "north"][:2]
        for target in ("site:south", f"node:{other_disk.rpartition('-')[0]}"):
            lab.inject_fault("power-loss", target)
        process = lab.run_cli_command("disk", "replace", last_disk, "--home-site", "north", "--timeout", 60)
        print(describe_process(process))
        return process.returncode != 1 or "fewer than two disk groups" not in process.stderr


run_script(check_replacement)
