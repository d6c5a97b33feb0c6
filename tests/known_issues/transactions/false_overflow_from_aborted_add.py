# ruff: noqa: ANN001, ANN201
"""G10, G15, A5: an add that overflows in no serial order must commit.

One client sends adds of 2^63 - 1,000,000 under a false condition, so none of them ever applies. Another sends adds
of 2,000,000 to the same records, which are absent. With --control the first client's delta is 1.
"""

import threading

from lab_support import IS_CONTROL, Lab, run_script

REJECTED_DELTA = 1 if IS_CONTROL else 2**63 - 1_000_000
ROUND_COUNT = 40


def send_rejected_adds(lab, current_key, stop_event, outcomes):
    while not stop_event.is_set():
        request = {
            "transactionId": f"rejected-{len(outcomes)}",
            "conditions": [{"key": "south/approval", "version": "7"}],
            "mutations": [{"key": current_key[0], "add": {"delta": str(REJECTED_DELTA)}}],
        }
        outcomes.append(lab.send_request("north-01", "Commit", request).body.get("outcome"))


def check_adds():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--link-rtt-ms", 5) as lab:
        current_key, stop_event, outcomes, failures = ["north/ledger"], threading.Event(), [], []
        thread = threading.Thread(target=send_rejected_adds, args=(lab, current_key, stop_event, outcomes))
        thread.start()
        for index in range(ROUND_COUNT):
            key = current_key[0] = f"north/ledger/{index}"
            stop_event.wait(0.02 + index / 2000)
            request = {"transactionId": f"fee-{index}", "mutations": [{"key": key, "add": {"delta": "2000000"}}]}
            if lab.send_request("north-02", "Commit", request).code == "invalid_argument":
                failures.append(request)
        stop_event.set()
        thread.join()
        print(f"large adds that committed: {outcomes.count('OUTCOME_COMMITTED')} of {len(outcomes)}")
        print(f"overflow errors for 0 + 2,000,000: expected 0; actual {len(failures)} of {ROUND_COUNT}")
        for request in failures[:1]:
            print("resend on the idle cluster:", lab.send_request("north-02", "Commit", request))
            print("record:", lab.require_reply("north-02", "Get", {"keys": [request["mutations"][0]["key"]]}))
        return bool(failures)


run_script(check_adds)
