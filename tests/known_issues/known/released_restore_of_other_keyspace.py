"""R8: a discarded commit of two keyspaces is confirmed if 0.2.0 restored one of them from the same backup.

BeginRestore and FinishRestore record a restore of an empty prefix that compares no outcomes, as in release 0.2.0.
With --control this build's command restores that prefix.
"""

import json
import shutil
import subprocess

from known_lab import BINARY_DIRECTORY, IS_CONTROL, Lab, describe_process, make_add, make_commit, make_put, run_script

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"


def run_backup_command(lab: Lab, *arguments: object) -> None:
    if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
        raise RuntimeError(describe_process(process))


def check_resend() -> bool:
    request = make_commit(make_add("north/first/balance", 50), make_add("south/balance", 50))
    with Lab(LAB_OPTIONS) as target:
        before, after = target.root_directory / "before", target.root_directory / "after"
        with Lab(LAB_OPTIONS) as source:
            copy = source.root_directory / "copy"
            source.run_lab_command("down")
            subprocess.run(["cp", "-a", source.directory, copy], check=True)
            source.run_lab_command("up")
            source.require_reply("north-01", "Commit", request)
            run_backup_command(source, "create", before)
            source.run_lab_command("down")
            shutil.rmtree(source.directory)
            copy.rename(source.directory)
            source.run_lab_command("up")
            run_backup_command(source, "create", after)
        run_backup_command(target, "restore", before, "north/first/")
        if IS_CONTROL:
            run_backup_command(target, "restore", after, "north/second/")
        else:
            command = [BINARY_DIRECTORY / "twinstore", "backup", "verify", after, "--json"]
            manifest = json.loads(subprocess.check_output(command))
            restore = {
                "id": "released",
                "prefix": "north/second/",
                "sourceClusterId": manifest["clusterId"],
                "sourceCreationMicros": manifest["creationMicros"],
                "sourceVersion": manifest["snapshotMicros"],
                "beginVersion": target.commit_mutations(make_put("north/other", 1))["version"],
            }
            target.require_reply("north-01", "BeginRestore", {"restore": restore})
            target.require_reply("north-01", "FinishRestore", {"id": restore["id"]})
        run_backup_command(target, "restore", after, "south/")
        reply = target.send_request("north-01", "Commit", request)
        balance = target.get_value("south/balance")
        print(f"resend: {reply}; balance afterwards: {balance}")
        if reply.code not in {"ok", "failed_precondition"}:
            raise RuntimeError(f"the resend failed: {reply}")
        return reply.code == "ok" and balance != 50


run_script(check_resend)
