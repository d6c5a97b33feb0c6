"""U6: under large commits, a disk's log exceeds its retention of 4 MiB by tens of MiB, which fills a small disk.

Eight clients overwrite 400 KB each, in values too small to be staged. With --control the commits have 1 KB.
"""

import os
import time
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import IS_CONTROL, Lab, make_put, run_script

MAX_LOG_MIB = 12
WRITER_COUNT = 8
VALUE_COUNT = 25
VALUE_BYTES = 40 if IS_CONTROL else 16_000
DURATION_S = 15


def measure_log_bytes(lab: Lab) -> int:
    try:
        return sum(path.stat().st_size for path in lab.get_disk_directory("north-01-d01").glob("log*/*"))
    except FileNotFoundError:
        return measure_log_bytes(lab)


def run_scenario() -> bool:
    options = "--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 8"
    with (
        Lab(f"{options} --log-retention-mib 4", spreads_requests=True, retry_s=60) as lab,
        ThreadPoolExecutor(WRITER_COUNT) as executor,
    ):
        deadline = time.monotonic() + DURATION_S

        def overwrite_values(index: int) -> None:
            while time.monotonic() < deadline:
                keys = [f"north/{index}/{number}" for number in range(VALUE_COUNT)]
                lab.commit_mutations(*(make_put(key, os.urandom(VALUE_BYTES)) for key in keys))

        results = executor.map(overwrite_values, range(WRITER_COUNT))
        peak_bytes = 0
        while time.monotonic() < deadline:
            peak_bytes = max(peak_bytes, measure_log_bytes(lab))
            time.sleep(0.05)
        list(results)
        print(f"expected: the log takes at most {MAX_LOG_MIB} MiB; actual: {peak_bytes >> 20} MiB")
        return peak_bytes > MAX_LOG_MIB << 20


run_script(run_scenario)
