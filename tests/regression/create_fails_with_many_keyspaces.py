"""`backup create` must work with one keyspace for each of 190 offices, under a hard limit of 768 open files."""

import subprocess

from lab_fixture import Lab, describe_process, make_put, run_script

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --disk-mode modelled --volumes 2"
KEYSPACE_COUNT = 190


def check() -> bool:
    with Lab(OPTIONS) as lab:
        for index in range(KEYSPACE_COUNT):
            lab.require_command("keyspace", "add", f"office{index}", "--volumes", 1)
        for index in range(KEYSPACE_COUNT):
            lab.commit_mutations(make_put(f"office{index}/ledger", index))
        command = lab.make_cli_command("backup", "create", lab.root_directory / "snapshot", "--partitions", 1)
        create = subprocess.run(["prlimit", "--nofile=768", *command], capture_output=True, text=True, timeout=300)
        print(describe_process(create))
        return create.returncode != 0


run_script(check)
