# ruff: noqa: ANN201
"""A3: a Commit with a failed condition has the outcome CONDITION_FAILED, with conflicts.

A client reads an account's status, and commits an add to its balance on the condition that the status is unchanged.
Meanwhile another transaction has closed the account, and replaced the balance with text.
With --control both records share a tag, and therefore a volume.
"""

from lab_support import IS_CONTROL, Lab, run_script

NODE = "north-01"
ROUND_COUNT = 10


def check_outcomes():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--link-rtt-ms", 2) as lab:
        unexpected_replies = []
        for index in range(ROUND_COUNT):
            balance_key = f"north/{{c{index}}}/balance"
            status_key = f"north/{{c{index}}}/status" if IS_CONTROL else f"south/status/c{index}"
            mutations = [{"key": status_key, "put": {"text": "open"}}, {"key": balance_key, "put": {"integer": "0"}}]
            opened = lab.require_reply(NODE, "Commit", {"transactionId": f"open-{index}", "mutations": mutations})
            lab.put_records(f"close-{index}", [status_key, balance_key], "closed")
            request = {
                "transactionId": f"pay-{index}",
                "conditions": [{"key": status_key, "version": opened["version"]}],
                "mutations": [{"key": balance_key, "add": {"delta": "5"}}],
            }
            reply = lab.send_request(NODE, "Commit", request)
            if reply.body.get("outcome") != "OUTCOME_CONDITION_FAILED":
                unexpected_replies.append(reply)
        print(
            f"expected: OUTCOME_CONDITION_FAILED {ROUND_COUNT} times; actual: {len(unexpected_replies)} other replies"
        )
        print(*unexpected_replies[:1])
        return bool(unexpected_replies)


run_script(check_outcomes)
