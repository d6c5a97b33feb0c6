# ruff: noqa: ANN001, ANN201
"""A 1.2 s stall of all disks must not fail counters that have a timeout of 3 s (A24, F5).

--control has the same stall with control.admission = "off", which shows that the capacity exists.
"""

import time

from overload_lab import Lab, SetupError, format_class, run_main


def run_scenario(is_control):
    options = "--nodes-per-site 3 --disk-groups 3 --disk-mode modelled --link-rtt-ms 4 --log-retention-mib 16"
    if is_control:
        options += ' --extra-topology control.admission="off"'
    with Lab(options, cpu_count=3) as lab:
        workload = lab.start_workload({"counter": 500}, thread_count=1, connection_count=2400, photo_fraction=0.0)
        time.sleep(4)
        workload.begin_phase()
        for _ in range(3):
            lab.inject_fault("hang all")
            time.sleep(1.2)
            lab.inject_fault("heal all")
            time.sleep(5)
        baseline, stalled = (phase["counter"] for phase in workload.stop())
        print(f"baseline: {format_class(baseline)}")
        print(f"3 stalls: {format_class(stalled)}")
        if baseline["succeeded_count"] != baseline["scheduled_count"]:
            raise SetupError("counter transactions failed before the stall")
        failure_count = stalled["scheduled_count"] - stalled["succeeded_count"]
        print(f"failed counter transactions: expected 0, actual {failure_count}")
        return failure_count > 0


run_main(run_scenario, __doc__)
