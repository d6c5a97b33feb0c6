# ruff: noqa: ANN001, ANN201, ANN202
"""R17: `undo` recreates a record that a counter wrote and deleted while the undo ran, and exits 0.

With --control the counter's transactions come before the undo.
"""

import signal

from backup_lab import Delete, Lab, Put, run_main
from undo_race_setup import start_paused_undo

KEY = "state/hold/1042"


def run_scenario(is_control):
    with Lab() as lab:

        def run_counter_transactions():
            lab.client.commit([Put(KEY, "entered again")], transaction_id="office17-1")
            lab.client.commit([Delete(KEY)], transaction_id="office17-2")

        lab.client.commit([Put(KEY, "unpaid fee")])
        lab.start_follower()
        lab.wait_until_restorable()
        lab.client.commit([Delete(KEY)], transaction_id="cleanup-1")
        if is_control:
            run_counter_transactions()
        undo = start_paused_undo(lab, "cleanup-")
        if not is_control:
            run_counter_transactions()
        undo.send_signal(signal.SIGCONT)
        exit_code = undo.wait(90)
        output = (lab.directory / "undo.log").read_text().strip()
        print(f"undo: exit {exit_code}: {output}")
        actual = lab.get_value(KEY)
        print(f"{KEY}: expected absent or listed, actual {actual!r}, listed: {KEY in output}")
        return actual is None or KEY in output


run_main(run_scenario)
