"""C44: `changes --until-now` never fails while one volume is unavailable and another one takes writes.

--control sends no writes. --pause pauses all nodes instead.
"""

import os
import subprocess
import sys
import time

from known_lab import IS_CONTROL, Lab, generate_names, get_disk_names, make_commit, make_put, run_script


def check_changes() -> bool:
    with Lab("--nodes-per-site 3 --disks-per-node 1 --disk-groups 3 --volumes 2 --copies-per-site 1") as lab:
        arguments = ("changes", "north/", "--token-file", lab.root_directory / "token", "--until-now", "--timeout", 3)
        lab.run_cli_command(*arguments).check_returncode()
        disk_names = get_disk_names(lab.list_volumes("north")[0])
        for _, key in zip(range(30), generate_names("north/backlog", 0, 2), strict=False):
            lab.commit_mutations(make_put(key, os.urandom(100_000).hex()))
        keys, transaction_ids = generate_names("north/", 1, 2), generate_names("id-", 1, 2)
        output_path = lab.root_directory / "changes.jsonl"
        with (
            output_path.open("w") as output,
            subprocess.Popen(lab.make_cli_command(*arguments), stdout=subprocess.PIPE) as process,
        ):
            try:
                assert process.stdout is not None
                # The fault happens while the command prints the first page of its backlog.
                process.stdout.read(1)
                if "--pause" in sys.argv:
                    lab.inject_fault("pause", "all")
                else:
                    lab.set_disk_faults(disk_names, is_failed=True)
                subprocess.Popen(["cat"], stdin=process.stdout, stdout=output)
                start_time = time.monotonic()
                while time.monotonic() < start_time + 25 and process.poll() is None:
                    if not IS_CONTROL and "--pause" not in sys.argv:
                        commit = make_commit(make_put(next(keys), "x"), transaction_id=next(transaction_ids))
                        lab.send_request("north-01", "Commit", commit)
                    time.sleep(0.02)
                text = output_path.read_text()
                print(f"exit code {process.poll()} after {time.monotonic() - start_time:.0f} s; expected 1 after 10 s")
                print(f"{text.count('completeVersion')} completeVersion lines, {text.count('commitVersion')} changes")
                assert process.poll() != 0, "the command finished before the fault"
                return process.poll() is None
            finally:
                process.kill()


run_script(check_changes)
