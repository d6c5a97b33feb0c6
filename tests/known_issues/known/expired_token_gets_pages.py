# ruff: noqa: ANN001, ANN201, ANN202
"""N7: a feed token that has been reported as expired later gets `unavailable`, and even successful pages.

It gets `unavailable` while South is down, and empty pages once the remaining disks of its volume fail too.
--control injects no fault.
"""

import collections
import time

from known_lab import IS_CONTROL, Lab, make_put, make_random_text, run_script, wait_until


def count_replies(lab, request, duration_s):
    counts, deadline = collections.Counter(), time.monotonic() + duration_s
    while time.monotonic() < deadline:
        reply = lab.send_request("north-01", "ReadChanges", request, timeout_ms=10_000)
        counts[reply.code] += 1
        time.sleep(0.2)
    reply.body.pop("nextToken", None)
    print(f"  expected only aborted, actual {dict(counts)}; last: {reply}")
    return counts


def check_expired_token():
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 1 --log-retention-mib 4") as lab:
        request = {"prefix": "north/"}
        request["token"] = lab.require_reply("north-01", "ReadChanges", request)["nextToken"]

        def write_and_check_expiry():
            lab.commit_mutations(make_put("north/photo", make_random_text(1_000_000)))
            return lab.send_request("north-01", "ReadChanges", request).code == "aborted"

        wait_until(write_and_check_expiry, "the token expires", interval_s=0.1)
        print("South is down:")
        if not IS_CONTROL:
            lab.inject_fault("power-loss", "site:south")
        counts = count_replies(lab, request, 20)
        print("North's disks have failed too:")
        if not IS_CONTROL:
            lab.set_disk_faults(["north-01-d01", "north-02-d01"], is_failed=True)
        time.sleep(2)
        counts += count_replies(lab, request, 5)
        return set(counts) != {"aborted"}


run_script(check_expired_token)
