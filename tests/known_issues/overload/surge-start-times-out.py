"""Some counter transactions time out in the first seconds of a surge, instead of getting a busy reply.

--control offers a rate below the capacity.
"""

import time

from overload_lab import Lab, SetupError, fail_over_to_south, format_class, run_main


def run_scenario(is_control: bool) -> bool:
    with Lab("--nodes-per-site 3 --disk-groups 3 --disk-mode modelled --log-retention-mib 16", cpu_count=1) as lab:
        fail_over_to_south(lab)
        timeout_count = 0
        for connection_count in (3800, 120):
            rates = {"counter": 50 if is_control else 4000}
            workload = lab.start_workload(rates, connection_count=connection_count, photo_fraction=0.0)
            time.sleep(5)
            statistics = workload.stop()[0]["counter"]
            print(f"{connection_count} connections: {format_class(statistics)}")
            if not is_control and statistics["refused_count"] == 0:
                raise SetupError("4000 tx/s do not overload one CPU")
            timeout_count += statistics["timed_out_count"]
            time.sleep(5)
        return timeout_count > 0


run_main(run_scenario, __doc__)
