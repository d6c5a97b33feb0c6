"""After a missing segment, `backup history` omits later saved changes and exits with 0. --control removes none."""

import subprocess

from lab_fixture import BINARY_DIRECTORY, IS_CONTROL, Lab, make_add, run_script


def check_history() -> bool:
    with Lab() as lab:
        lab.start_continuous_backup()
        for index in range(4):
            reply = lab.commit_mutations(make_add("north/ledger", 1), transaction_id=f"fee-{index}")
            lab.wait_until_restorable(int(reply["version"]))
            if index == 1:
                segment_path = max(lab.root_directory.glob("*/changes-*/*[0-9]"))
        lab._processes[0].kill()
        lab._processes[0].wait()
        if not IS_CONTROL:
            segment_path.unlink()
        command = [BINARY_DIRECTORY / "twinstore", "backup", "history", *lab._backup_arguments, "north/ledger"]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
        assert "fee-0" in result.stdout, result.stderr
        print(result.stdout, result.stderr)
        return result.returncode == 0 and "fee-3" not in result.stdout


run_script(check_history)
