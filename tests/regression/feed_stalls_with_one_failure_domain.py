"""With one failure domain left, `changes --until-now` prints the last commit and ends."""

import time

from lab_fixture import Lab, describe_process, make_put, run_script


def check_changes() -> bool:
    with Lab() as lab:
        arguments = ("changes", "north/", "--token-file", lab.root_directory / "token", "--until-now", "--timeout", 10)
        lab.run_cli_command(*arguments).check_returncode()
        lab.inject_fault("kill", "site:south")
        time.sleep(4)
        lab.commit_mutations(make_put("north/license", "issued"))
        time.sleep(2)
        lab.inject_fault("kill", "node:north-02")
        time.sleep(4)
        process = lab.run_cli_command(*arguments)
        print(describe_process(process))
        return process.returncode != 0 or "north/license" not in process.stdout


run_script(check_changes)
