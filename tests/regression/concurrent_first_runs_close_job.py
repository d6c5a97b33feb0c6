"""Two first runs of one restore start together. The one that finishes closes the job, so the rerun that the other
advises is a new restore, and deletes later writes. --control starts the second run after the first has begun."""

import subprocess

import lab_fixture
from lab_fixture import IS_CONTROL, Lab, describe_process, make_put, run_script, wait_until

lab_fixture.ADMIN_METHODS += ("ListRestores",)
LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disk-mode modelled --volumes 2 --link-rtt-ms 4"
MAX_ATTEMPT_COUNT = 6


def count_restores(lab: Lab) -> int:
    return len(lab.require_reply(None, "ListRestores", {}).get("restores", []))


def check_rerun() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        lab.put_records("fill", [f"{keyspace}/{index}" for keyspace in ("north", "south") for index in range(500)])
        replaced_count = 0
        for attempt in range(MAX_ATTEMPT_COUNT):
            lab.commit_mutations(make_put("north/name", "saved"))
            location = lab.root_directory / f"backup-{attempt}"
            lab.require_command("backup", "create", location)
            lab.commit_mutations(make_put("north/name", "damaged"))
            arguments = ("backup", "restore", location, "--existing", "replace")
            options = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT}
            restore_count = count_restores(lab)
            runs = [lab.start_process(*lab.make_cli_command(*arguments), **options)]
            if IS_CONTROL:
                wait_until(lambda count=restore_count: count_restores(lab) > count, "the first run has begun", 60, 0.01)
            runs.append(lab.start_process(*lab.make_cli_command(*arguments), **options))
            outputs = [run.communicate()[0] for run in runs]
            for run, output in zip(runs, outputs, strict=True):
                print(f"attempt {attempt}: exit {run.returncode}: {' '.join(output.split())[-170:]}")
            if sorted(run.returncode for run in runs) != [0, 3]:
                continue
            replaced_count += 1
            key = f"north/licence-{attempt}"
            lab.commit_mutations(make_put(key, "issued"), make_put("north/name", "later"))
            print("the advised rerun:", describe_process(lab.run_cli_command(*arguments)))
            values = (lab.get_value(key), lab.get_value("north/name"))
            print("acknowledged ('issued', 'later'); read", values)
            if values != ("issued", "later"):
                return True
        print(f"one run replaced the other in {replaced_count} attempts")
        return False


run_script(check_rerun)
