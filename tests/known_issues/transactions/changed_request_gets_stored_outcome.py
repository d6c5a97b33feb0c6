# ruff: noqa: ANN201
"""G12: a changed request under a used id gets already_exists, unless BOTH set resendMayChangeConditions.

Here one request sets the flag and has a false condition; the other has no flag and no condition.
With --control neither sets the flag.
"""

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"


def check_reused_ids():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2) as lab:
        unconditional = {"mutations": [{"key": "north/license", "put": {"text": "issued"}}]}
        conditional = unconditional | {
            "conditions": [{"key": "north/approval", "version": "7"}],
            "resendMayChangeConditions": not IS_CONTROL,
        }
        has_bug = False
        for transaction_id, first, second in (
            ("conditional-then-unconditional", conditional, unconditional),
            ("unconditional-then-conditional", unconditional, conditional),
        ):
            lab.require_reply(NODE, "Commit", first | {"transactionId": transaction_id})
            reply = lab.send_request(NODE, "Commit", second | {"transactionId": transaction_id})
            print(f"{transaction_id}: expected already_exists; actual {reply}")
            has_bug |= reply.code == "ok"
        return has_bug


run_script(check_reused_ids)
