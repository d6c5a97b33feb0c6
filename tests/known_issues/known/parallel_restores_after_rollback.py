"""R8: after a rollback, concurrent restores of disjoint prefixes of the cluster's own backup get a resend refused.

A FIFO in place of the chunk of outcomes delays the restore that began first. With --control they run in sequence.
"""

import os
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, describe_process, make_add, make_commit, run_script

LAB_OPTIONS = "--nodes-per-site 2 --disk-groups 2 --copies-per-site 1 --volumes 2"


def run_backup_command(lab: Lab, *arguments: object) -> None:
    if (process := lab.run_cli_command("backup", *arguments)).returncode != 0:
        raise RuntimeError(describe_process(process))


def check_resend() -> bool:
    with Lab(LAB_OPTIONS) as lab, ThreadPoolExecutor() as executor:
        copy, backup = lab.root_directory / "copy", lab.root_directory / "backup"
        lab.run_lab_command("down")
        subprocess.run(["cp", "-a", lab.directory, copy], check=True)
        lab.run_lab_command("up")
        request = make_commit(make_add("north/first/balance", 50))
        lab.require_reply("north-01", "Commit", request)
        run_backup_command(lab, "create", backup, "north/")
        lab.run_lab_command("down")
        shutil.rmtree(lab.directory)
        copy.rename(lab.directory)
        lab.run_lab_command("up")

        chunk_path = max(backup.glob("chunk-*"))
        chunk = chunk_path.read_bytes()
        chunk_path.unlink()
        os.mkfifo(chunk_path)
        first_restore = executor.submit(run_backup_command, lab, "restore", backup, "north/first/")
        with chunk_path.open("wb") as fifo:
            chunk_path.unlink()
            os.mkfifo(chunk_path)
            fifo.write(chunk)
        with chunk_path.open("wb") as fifo:
            chunk_path.unlink()
            chunk_path.write_bytes(chunk)
            if not IS_CONTROL:
                run_backup_command(lab, "restore", backup, "north/second/")
            fifo.write(chunk)
        first_restore.result()
        if IS_CONTROL:
            run_backup_command(lab, "restore", backup, "north/second/")
        balance = lab.get_value("north/first/balance")
        reply = lab.send_request("north-01", "Commit", request)
        print(f"balance: {balance}; resend: {reply}")
        if reply.code not in {"ok", "failed_precondition"}:
            raise RuntimeError(f"the resend failed: {reply}")
        return reply.code == "failed_precondition"


run_script(check_resend)
