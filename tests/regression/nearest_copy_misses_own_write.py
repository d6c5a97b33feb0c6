"""Each node commits a put and then serves its first nearestCopy read, of that key. The read must return the put.

With --control each node has served one nearestCopy read before the put.
"""

import time

from lab_fixture import IS_CONTROL, Lab, make_put, run_script

OPTIONS = "--nodes-per-site 3 --disk-groups 3 --disks-per-node 1 --volumes 2 --link-rtt-ms 10"
RECENT_WRITE_PERIOD_S = 0.2


def check() -> bool:
    with Lab(OPTIONS) as lab:
        stale_count = 0
        for node in lab.nodes:
            key = f"{'south' if node.startswith('north') else 'north'}/licence/{node}"
            lab.commit_mutations(make_put(key, "old"), node=node)
            time.sleep(1)
            if IS_CONTROL:
                lab.require_reply(node, "Get", {"keys": [key], "nearestCopy": True})
            start_time = time.monotonic()
            lab.commit_mutations(make_put(key, "new"), node=node)
            reply = lab.require_reply(node, "Get", {"keys": [key], "nearestCopy": True})
            duration_s = time.monotonic() - start_time
            text = reply["records"][0]["value"]["text"]
            print(
                f"{node}: {text!r}, mayBeStale {reply['mayBeStale']}, {duration_s * 1000:.0f} ms after the commit began"
            )
            stale_count += text == "old" and duration_s < RECENT_WRITE_PERIOD_S
        return stale_count > 0


run_script(check)
