# ruff: noqa: ANN001, ANN201
"""A site rebuild must not fail counters on a scaled link with the lab's default buffer (B14, B15, F16).

The link has 20 Mb/s and a 4 ms round trip. --control limits resync to 1 Mb/s per node, which shows that the link
carries the counters and a rebuild together.
"""

import time

from overload_lab import LAB_PROGRAM, Lab, SetupError, format_class, run_command, run_main


def count_failures(statistics):
    return statistics["scheduled_count"] - statistics["succeeded_count"]


def run_scenario(is_control):
    options = "--nodes-per-site 3 --disk-groups 3 --disk-mode modelled --link-rtt-ms 4"
    if is_control:
        options += ' --extra-topology control={resync_pacing="fixed-rate",resync_mbit_per_node=1}'
    with Lab(options, cpu_count=3) as lab:
        run_command(LAB_PROGRAM, "fill", "--config", lab.config_path, "--megabytes", 100, "--concurrency", 4)
        time.sleep(1)
        lab.inject_fault("slow link --link-mbit 20 --link-rtt-ms 4")
        workload = lab.start_workload({"counter": 200, "lookup": 200}, thread_count=1)
        time.sleep(10)
        workload.begin_phase()
        lab.inject_fault("kill site:north")
        lab.inject_fault("wipe site:north")
        time.sleep(5)
        workload.begin_phase()
        lab.inject_fault("start site:north")
        time.sleep(40)
        baseline, _, rebuild = (phase["counter"] for phase in workload.stop())
        _, reply = lab.call_method(lab.open_connection(), "MonitorService/GetStatistics", {})
        resync_bytes = sum(int(node["resyncLinkSentBytes"]) for node in reply["nodes"])
        print(f"baseline: {format_class(baseline)}")
        print(f"rebuild:  {format_class(rebuild)}")
        print(f"resync used {resync_bytes * 8 / 40e6:.1f} of 20 Mb/s")
        if count_failures(baseline) > 0:
            raise SetupError("counter transactions failed before the rebuild")
        # A burst of photos alone can fill this link briefly.
        failure_ratio = count_failures(rebuild) / rebuild["scheduled_count"]
        print(f"failed counter transactions during the rebuild: expected at most 0.5%, actual {failure_ratio:.1%}")
        return failure_ratio > 0.005


run_main(run_scenario, __doc__)
