# ruff: noqa: ANN001, ANN201
"""A3, G11: a failed condition "the key is absent" is reported with a conflict that shows the key as absent.

It happens for a resend after the key was deleted, and for a first attempt if a value over 64 KiB is deleted
concurrently. --control overwrites the key instead of deleting it.
"""

import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, make_commit, make_put, run_script

KEY = "state/plate/7ABC123"
SECOND_MUTATION = make_put(KEY, "other") if IS_CONTROL else {"key": KEY, "delete": {}}


def make_request():
    return make_commit(make_put("north/vehicle", "7ABC123")) | {"conditions": [{"key": KEY, "version": "0"}]}


def has_satisfying_conflict(reply):
    return any(conflict["version"] == "0" for conflict in reply.get("conflicts", []))


def toggle_record(lab, deadline):
    while time.monotonic() < deadline:
        lab.commit_mutations(make_put(KEY, "x" * 70_000), node="south-01")
        lab.commit_mutations(SECOND_MUTATION, node="south-01")


def check_conflicts():
    with Lab() as lab:
        lab.commit_mutations(make_put(KEY, "c1042"))
        request = make_request()
        print("expected, as in the first reply:", lab.require_reply("north-01", "Commit", request)["conflicts"])
        lab.commit_mutations(SECOND_MUTATION)
        resend = lab.require_reply("north-01", "Commit", request)
        print("actual, in the resend's reply:  ", resend["outcome"], resend["conflicts"])
        deadline, replies = time.monotonic() + 5, []
        with ThreadPoolExecutor(1) as executor:
            writer = executor.submit(toggle_record, lab, deadline)
            while time.monotonic() < deadline:
                replies.append(lab.require_reply("north-01", "Commit", make_request()))
            writer.result()
        wrong_count = sum(map(has_satisfying_conflict, replies))
        print(
            f"first attempts whose conflict satisfies the condition: expected 0, actual {wrong_count} of {len(replies)}"
        )
        return has_satisfying_conflict(resend) or wrong_count > 0


run_script(check_conflicts)
