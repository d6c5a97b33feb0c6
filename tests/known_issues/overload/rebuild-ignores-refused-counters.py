# ruff: noqa: ANN001, ANN201
"""A site rebuild must not fail counters on a link that carries their load (B14, B15, F13, F16).

The link has 50 Mb/s, a 20 ms round trip and a 5 ms buffer. --control uses a 100 ms buffer.
"""

import time

from overload_lab import LAB_PROGRAM, Lab, SetupError, format_class, run_command, run_main


def get_resync_link_bytes(lab):
    _, reply = lab.call_method(lab.open_connection(), "MonitorService/GetStatistics", {})
    return sum(int(node["resyncLinkSentBytes"]) for node in reply["nodes"])


def count_failures(statistics):
    return statistics["scheduled_count"] - statistics["succeeded_count"]


def run_scenario(is_control):
    buffer_ms = 100 if is_control else 5
    options = f"--nodes-per-site 3 --disk-groups 3 --disk-mode modelled --link-rtt-ms 20 --link-buffer-ms {buffer_ms}"
    with Lab(options, cpu_count=3) as lab:
        run_command(LAB_PROGRAM, "fill", "--config", lab.config_path, "--megabytes", 250, "--concurrency", 8)
        time.sleep(1)
        lab.inject_fault("slow link --link-mbit 50 --link-rtt-ms 20")
        # The baseline has the rebuild's ownership, and so the same live traffic on the link.
        lab.run_cli("site", "drain", "north")
        time.sleep(4)
        workload = lab.start_workload({"counter": 320, "lookup": 320}, thread_count=1)
        time.sleep(15)
        workload.begin_phase()
        lab.inject_fault("kill site:north")
        lab.inject_fault("wipe site:north")
        time.sleep(3)
        workload.begin_phase()
        lab.inject_fault("start site:north")
        time.sleep(40)
        baseline, _, rebuild = (phase["counter"] for phase in workload.stop())
        print(f"baseline: {format_class(baseline)}")
        print(f"rebuild:  {format_class(rebuild)}")
        print(f"resync used {get_resync_link_bytes(lab) * 8 / 40e6:.0f} of 50 Mb/s")
        if count_failures(baseline) > 0:
            raise SetupError("counter transactions failed before the rebuild")
        print(f"failed counter transactions during the rebuild: expected 0, actual {count_failures(rebuild)}")
        return count_failures(rebuild) > 0


run_main(run_scenario, __doc__)
