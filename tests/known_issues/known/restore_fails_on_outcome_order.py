"""R7: a verified backup cannot be restored, and the target then refuses every commit in its range.

A cluster is rolled back to a copy, and a client resends a discarded transaction, which runs again. Another cluster
restores a backup from before the rollback, and then one from after it. With --control the resend has a new id.
"""

import shutil
import subprocess

from known_lab import IS_CONTROL, Lab, describe_process, make_add, make_commit, make_put, run_script

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"


def run_backup_command(lab: Lab, *arguments: object) -> None:
    if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
        raise RuntimeError(describe_process(process))


def check_restore() -> bool:
    with Lab(LAB_OPTIONS) as source, Lab(LAB_OPTIONS) as target:
        copy, discarded, surviving = (source.root_directory / name for name in ("copy", "discarded", "surviving"))
        source.run_lab_command("down")
        subprocess.run(["cp", "-a", source.directory, copy], check=True)
        source.run_lab_command("up")
        source.commit_mutations(make_add("north/balance", 50), transaction_id="payment")
        run_backup_command(source, "create", discarded)
        run_backup_command(target, "restore", discarded)

        source.run_lab_command("down")
        shutil.rmtree(source.directory)
        copy.rename(source.directory)
        source.run_lab_command("up")
        source.commit_mutations(make_add("north/balance", 50), transaction_id="other" if IS_CONTROL else "payment")
        run_backup_command(source, "create", surviving)

        for _ in range(3):
            process = target.run_cli_command("backup", "restore", surviving, "--existing", "replace")
            print(f"restore: {describe_process(process)}")
        reply = target.send_request("north-01", "Commit", make_commit(make_put("south/unrelated", 1)))
        print(f"unrelated commit: {reply}")
        return process.returncode != 0 or reply.code != "ok"


run_script(check_restore)
