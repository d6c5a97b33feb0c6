"""K5: the rerun of 0.2.0's helper must stop, even if an office's failure is stored between its Commit and its lookup.

The script sends that helper's requests. With --control no failure is stored.
"""

from lab_fixture import IS_CONTROL, Lab, make_add, run_script
from token_clients import create_token, send_until_answered


def check_reruns() -> bool:
    with Lab() as lab:
        office_a, office_b = (
            create_token(lab, name, f"--role writer --prefix north/stock/ --prefix north/{name}/") for name in "ab"
        )

        def send_round(token: str, round_id: str, read_key: str, keys: list[str], version: int = 0) -> str:
            request = {
                "transactionId": round_id,
                "resendMayChangeConditions": True,
                "conditions": [{"key": read_key, "version": str(version)}],
                "mutations": [make_add(key, 1) for key in keys],
            }
            reply = send_until_answered(lab, "Commit", request, token)
            return reply.body.get("outcome", reply.code)

        def starts_next_round(token: str, round_id: str, read_key: str, committed_key: str) -> bool:
            rerun_key = "north/stock/plates"
            assert send_round(token, round_id, read_key, [committed_key]) == "OUTCOME_COMMITTED"
            result = send_round(token, round_id, read_key, [rerun_key])
            if not IS_CONTROL:
                failure = send_round(office_b, round_id, "north/b/rate", [rerun_key, "north/b/fee"], version=5)
                assert failure == "OUTCOME_CONDITION_FAILED", failure
            if result == "already_exists":
                reply = send_until_answered(lab, "GetTransaction", {"transactionId": round_id, "key": rerun_key}, token)
                if reply.body.get("outcome") == "OUTCOME_CONDITION_FAILED":
                    result = "OUTCOME_CONDITION_FAILED"
            print(f"rerun of {round_id}: {result}")
            return result not in ("already_exists", "failed_precondition")

        results = [
            starts_next_round(lab.token, "other-keyspace.1", "south/rate", "south/fee"),
            starts_next_round(office_a, "other-key.1", "north/a/rate", "north/a/fee"),
        ]
        return any(results)


run_script(check_reruns)
