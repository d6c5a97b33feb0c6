# ruff: noqa: ANN001, ANN201
"""R17, R18: an undo subtracts from a counter's concurrent put and is interrupted; the rerun lists nothing and exits 0.

--control does not interrupt the first run, which then lists the record as needs_check.
"""

import signal

from backup_lab import Add, Lab, Put, describe_result, run_main, wait_until
from undo_race_setup import FILLER_KEYS, start_paused_undo

# It sorts in the middle of FILLER_KEYS.
KEY = "north/record/20000/ledger"


def run_scenario(is_control):
    with Lab() as lab:
        lab.client.commit([Put(KEY, 100)])
        lab.start_follower()
        lab.wait_until_restorable()
        lab.client.commit([Add(KEY, 1000)], transaction_id="renewal-1")
        undo = start_paused_undo(lab, "renewal-")
        if lab.get_value(KEY) != 1100:
            raise RuntimeError("the undo was stopped too late")
        lab.client.commit([Put(KEY, 5)], transaction_id="office17-1")
        undo.send_signal(signal.SIGCONT)
        wait_until(
            lambda: lab.get_value(FILLER_KEYS[21_000]) is None, "the undo has passed KEY", interval_seconds=0.005
        )
        if not is_control:
            undo.terminate()
        undo.wait(90)
        rerun = lab.run_repository_command("undo", "renewal-")
        print("rerun:", describe_result(rerun))
        is_listed = KEY in (lab.directory / "undo.log").read_text() + rerun.stdout
        actual = lab.get_value(KEY)
        print(f"{KEY}: expected 5 or listed by either run, actual {actual}, listed: {is_listed}")
        return actual == 5 or is_listed


run_main(run_scenario)
