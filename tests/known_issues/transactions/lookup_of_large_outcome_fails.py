# ruff: noqa: ANN201
"""A7, A5: GetTransaction finds a committed outcome by its id and any mutated key.

The Commit has 9,000 returnValue adds with 1,000-byte keys in `north`, so its outcome exceeds 8 MiB.
With --control it has 8,000.
"""

from lab_support import IS_CONTROL, Lab, compute_xxh64, run_script

NODE = "north-01"
ADD_COUNT = 8000 if IS_CONTROL else 9000
VOLUME_COUNT = 4
TRANSACTION_ID = "bulk-1"


def check_lookup():
    with Lab("--nodes-per-site", 2, "--disk-groups", 2, "--volumes", VOLUME_COUNT) as lab:
        keys = [f"north/{{{index}}}/".ljust(1000, "x") for index in range(ADD_COUNT)]
        mutations = [{"key": key, "add": {"delta": "1", "returnValue": True}} for key in keys]
        request = {"transactionId": TRANSACTION_ID, "mutations": mutations}
        print("Commit:", lab.require_reply(NODE, "Commit", request, timeout_ms=20000)["outcome"])
        has_bug = False
        for volume_index, key in sorted({compute_xxh64(str(i)) % VOLUME_COUNT: keys[i] for i in range(50)}.items()):
            query = {"transactionId": TRANSACTION_ID, "key": key}
            reply = lab.send_request(NODE, "GetTransaction", query, timeout_ms=20000)
            actual = reply.body["outcome"] if reply.code == "ok" else reply
            print(f"key in volume index {volume_index}: expected OUTCOME_COMMITTED; actual {actual}")
            has_bug |= reply.code == "invalid_argument"
        return has_bug


run_script(check_lookup)
