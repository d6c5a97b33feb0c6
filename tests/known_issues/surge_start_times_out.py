"""Some counter transactions time out in the first seconds of a surge, instead of getting a busy reply.

--control offers a rate below the capacity.
"""

import time

from lab_fixture import IS_CONTROL, Lab, run_script
from surge_workload import LAB_OPTIONS, Workload, fail_over_to_south, format_class


def run_scenario() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        fail_over_to_south(lab)
        timeout_count = 0
        for connection_count in (3800, 120):
            rates = {"counter": 50 if IS_CONTROL else 4000}
            workload = Workload(lab, rates, connection_count=connection_count, photo_fraction=0.0)
            time.sleep(5)
            statistics = workload.stop()[0]["counter"]
            print(f"{connection_count} connections: {format_class(statistics)}")
            if not IS_CONTROL and statistics["refused_count"] == 0:
                raise RuntimeError("4000 tx/s do not overload one CPU")
            timeout_count += statistics["timed_out_count"]
            time.sleep(5)
        return timeout_count > 0


run_script(run_scenario)
