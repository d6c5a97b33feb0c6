# ruff: noqa: ANN001, ANN201, ANN202
"""M13: an outage of the counters' service that lasts about 3 s is an event.

Every node is killed for 15 s, or paused with --pause, while the controllers keep their quorum.
--control leaves one node running, so that the same outage has a node that reports it.
"""

import sys
import time

from monitoring_lab import Lab, SetupError, run_main, wait_until

OUTAGE_SECONDS = 15


def check_outage_is_recorded(is_control):
    stop_action, start_action = ("pause", "resume") if "--pause" in sys.argv else ("kill", "start")
    with Lab("--volumes 2 --nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --disk-mode modelled") as lab:

        def list_event_codes():
            return [line.split()[3] for line in lab.run_command("events", 0).stdout.splitlines()[1:]]

        targets = [f"node:{node['name']}" for node in lab.wait_until_healthy()["nodes"]][1 if is_control else 0 :]
        event_count = len(list_event_codes())
        lab.inject_fault(stop_action, *targets)
        time.sleep(OUTAGE_SECONDS - 3)
        if lab.run_command("put north/key value --timeout 3").returncode == 0:
            raise SetupError("a put succeeded during the outage")
        lab.inject_fault(start_action, *targets)
        lab.wait_until_healthy()
        is_recorded = wait_until(lambda: "COUNTERS_NOT_SERVED" in list_event_codes()[event_count:], 15)
        print("expected: the event COUNTERS_NOT_SERVED")
        print(f"actual:   events since the fault: {list_event_codes()[event_count:]}")
        return bool(is_recorded)


run_main(check_outage_is_recorded)
