"""A3: a plain Commit whose conditions hold is refused after another token's request has used its id.

An office and a central job use one id that ends in ".N", set resendMayChangeConditions and no roundNumber, and
mutate different keyspaces. With --control the ids end in "-N". With --allow-refusal only a wrong outcome is a bug.
"""

import sys

from lab_fixture import IS_CONTROL, Lab, make_add, run_script
from token_clients import create_token, send_until_answered

SEPARATOR = "-" if IS_CONTROL else "."
EXPECTED_RESULTS = {"OUTCOME_COMMITTED"} | ({"failed_precondition"} if "--allow-refusal" in sys.argv else set())


def check_commits() -> bool:
    with Lab() as lab:
        office = create_token(lab, "office", "--role writer --prefix north/a/ --read-prefix north/rate")
        central = lab.token

        def send_commit(token: str, number: int, key: str, rate_version: int | None) -> str:
            request = {
                "transactionId": f"2027{SEPARATOR}{number}",
                "resendMayChangeConditions": True,
                "conditions": [] if rate_version is None else [{"key": "north/rate", "version": str(rate_version)}],
                "mutations": [make_add(key, 1)],
            }
            reply = send_until_answered(lab, "Commit", request, token)
            print(f"{request['transactionId']}, {key}, condition {rate_version}: {reply}")
            return reply.body.get("outcome", reply.code)

        assert send_commit(central, 1, "south/fee", 5) == "OUTCOME_CONDITION_FAILED"
        assert send_commit(office, 2, "north/a/fee", 5) == "OUTCOME_CONDITION_FAILED"
        assert send_commit(office, 3, "north/a/fee", None) == "OUTCOME_COMMITTED"
        results = {
            send_commit(office, 1, "north/a/fee", 0),
            send_commit(central, 2, "south/fee", 0),
            send_commit(central, 3, "north/fee", None),
        }
        return not results <= EXPECTED_RESULTS


run_script(check_commits)
