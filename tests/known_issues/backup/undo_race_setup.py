# ruff: noqa: ANN001, ANN201
"""Stops an undo between its plan and its last batch."""

import signal

from backup_lab import Put, wait_until

FILLER_KEYS = [f"north/record/{index:05}" for index in range(40_000)]


def start_paused_undo(lab, id_prefix):
    """Adds FILLER_KEYS to the job, starts its undo, and returns the process, stopped after its first batch."""
    for start in range(0, len(FILLER_KEYS), 5000):
        mutations = [Put(key, "job") for key in FILLER_KEYS[start : start + 5000]]
        lab.client.commit(mutations, transaction_id=f"{id_prefix}filler-{start}")
    arguments = ("backup", "undo", lab.location, id_prefix, "--key-file", lab.key_path)
    undo = lab.start_cli(*arguments, log_path=lab.directory / "undo.log")
    wait_until(lambda: lab.get_value(FILLER_KEYS[0]) is None, "the first batch is reverted", interval_seconds=0.005)
    undo.send_signal(signal.SIGSTOP)
    if lab.get_value(FILLER_KEYS[-1000]) is None:
        raise RuntimeError("the undo was stopped too late")
    return undo
