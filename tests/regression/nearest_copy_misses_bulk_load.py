"""A bulk load replaces a record, and another node then reads it with nearestCopy. The owner must answer (D3).

With --control the write is an ordinary commit.
"""

import time

from lab_fixture import IS_CONTROL, Lab, make_commit, make_put, run_script

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1 --link-rtt-ms 10"


def check() -> bool:
    with Lab(OPTIONS) as lab:
        stale_count = 0
        for index in range(8):
            keys = [f"north/licence/{index}/{number:04}" for number in range(100)]
            lab.commit_mutations(*(make_put(key, "old") for key in keys))
            time.sleep(1.2)
            request = make_commit(*(make_put(key, "new " * 20) for key in keys))
            lab.require_reply("north-01", "Commit", request | {"outcomeKey": keys[0], "isBulkLoad": not IS_CONTROL})
            time.sleep(0.2)
            reply = lab.require_reply("south-01", "Get", {"keys": [keys[57]], "nearestCopy": True})
            text = reply["records"][0]["value"]["text"][:3]
            print(f"{text!r} 0.2 s after the acknowledgement, mayBeStale {reply['mayBeStale']}")
            stale_count += text == "old"
        return stale_count >= 4


run_script(check)
