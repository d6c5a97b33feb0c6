"""M3, M7: the timeouts of one client lower the health of an idle cluster that would serve every other client.

Its timeout is 5 ms, and the link's round trip 10 ms. With --control, a commit with a timeout of 3 s follows each one.
"""

import time

from lab_fixture import IS_CONTROL, Lab, make_commit, make_put, run_script


def check_health() -> bool:
    with Lab("--nodes-per-site 2 --disk-groups 2 --volumes 2 --link-rtt-ms 10 --disk-mode modelled") as lab:
        deadline = time.monotonic() + 6
        while time.monotonic() < deadline:
            lab.send_request("north-01", "Commit", make_commit(make_put("north/short", 1)), timeout_ms=5)
            if IS_CONTROL:
                lab.commit_mutations(make_put("north/normal", 1))
            time.sleep(0.02)
        health = lab.describe_health()
        lab.commit_mutations(make_put("north/normal", 1))
        print(f"status: expected no COUNTERS_REFUSED, actual {health}")
        return "COUNTERS_REFUSED" in health


run_script(check_health)
