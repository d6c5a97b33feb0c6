"""One lost object changes which transactions `backup undo` reverts, and it exits with 0.

--chunk, the default: the base that --after selects lacks a chunk, and the job's earlier run is reverted too.
--selected-segment: the same if that base lacks its first segment.
--first-segment: the oldest base lacks its first segment, and the job's earlier part is omitted.
--control removes nothing. Run in a checkout.
"""

import re
import subprocess
import sys

from lab_fixture import IS_CONTROL, Lab, describe_process, make_add, make_put, run_script, wait_until

REMOVES_SEGMENT = "--first-segment" in sys.argv
KEY = "north/ledger"


def check_undo() -> bool:
    with Lab() as lab:
        location = lab.root_directory / "continuous"

        def restart_follower(*options: object) -> None:
            lab._processes[-1].kill()
            lab._processes[-1].wait()
            command = lab.make_cli_command("backup", "follow", *lab._backup_arguments, *options)
            lab._processes.append(subprocess.Popen(command))

        lab.commit_mutations(make_put(KEY, 1000))
        lab.start_continuous_backup()
        lab.wait_until_restorable(int(lab.commit_mutations(make_add(KEY, 1), transaction_id="fee-1")["version"]))
        restart_follower("--base-interval-days", 0)
        wait_until(lambda: len(list(location.glob("base-*"))) >= 3, "the third base has begun")
        lab._processes[-1].kill()
        lab._processes[-1].wait()
        after_version = lab.commit_mutations(make_put("north/other", 1))["version"]
        lab.commit_mutations(make_add(KEY, 20), transaction_id="fee-2")
        first_base, second_base = sorted(location.glob("base-*"))[:2]
        if not IS_CONTROL and REMOVES_SEGMENT:
            next(location.glob(f"changes-*/{first_base.name.removeprefix('base-')}")).unlink()
        elif not IS_CONTROL and "--selected-segment" in sys.argv:
            next(location.glob(f"changes-*/{second_base.name.removeprefix('base-')}")).unlink()
        elif not IS_CONTROL:
            max(second_base.glob("*[0-9]")).unlink()
        result = lab.run_backup_command("undo", "fee-", *([] if REMOVES_SEGMENT else ["--after", after_version]))
        expected = 1000 if REMOVES_SEGMENT else 1001
        if REMOVES_SEGMENT and not IS_CONTROL and result.returncode == 1:
            assert lab.get_value(KEY) == 1021, "the refused undo has changed the record"
            match = re.search(r"add --after (\S+)", result.stderr)
            assert match, describe_process(result)
            result, expected = lab.run_backup_command("undo", "fee-", "--after", match[1]), 1001
        print(f"{describe_process(result)}\n{KEY}: expected {expected}, actual {lab.get_value(KEY)}")
        return result.returncode != 0 or lab.get_value(KEY) != expected


run_script(check_undo)
