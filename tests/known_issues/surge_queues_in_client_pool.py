# ruff: noqa: ANN001, ANN201
"""The surviving site must not collapse when a surge starts on few connections (B14, A21).

The reference goodput is measured with 3,800 open connections. The surge then offers three times that rate,
and starts with 120 connections. --control starts it with 3,800.
"""

import time

from lab_fixture import IS_CONTROL, Lab, run_script
from surge_workload import LAB_OPTIONS, Workload, fail_over_to_south, format_class

PHASE_SECONDS = 5


def measure_phases(lab, rate, connection_count, phase_count):
    workload = Workload(lab, {"counter": rate}, connection_count=connection_count, photo_fraction=0.0)
    for _ in range(phase_count):
        time.sleep(PHASE_SECONDS)
        workload.begin_phase()
    return [phase["counter"] for phase in workload.stop()[:phase_count]]


def run_scenario() -> bool:
    with Lab(LAB_OPTIONS) as lab:
        fail_over_to_south(lab)
        reference = measure_phases(lab, 4000, 3800, 2)[-1]
        print(f"reference: {format_class(reference)}")
        if reference["refused_count"] == 0:
            raise RuntimeError("4000 tx/s do not overload one CPU")
        time.sleep(5)
        capacity = reference["succeeded_per_second"]
        phases = measure_phases(lab, round(3 * capacity), 3800 if IS_CONTROL else 120, 4)
        for phase in phases:
            print(f"surge: {format_class(phase)}")
        goodput_ratio = min(phase["succeeded_per_second"] for phase in phases) / capacity
        timeout_ratio = sum(phase["timed_out_count"] for phase in phases) / sum(
            phase["scheduled_count"] for phase in phases
        )
        print(f"lowest goodput: expected at least 50% of the reference, actual {goodput_ratio:.0%}")
        print(f"arrivals without a definite reply: expected at most 2%, actual {timeout_ratio:.1%}")
        return goodput_ratio < 0.5 or timeout_ratio > 0.02


run_script(run_scenario)
