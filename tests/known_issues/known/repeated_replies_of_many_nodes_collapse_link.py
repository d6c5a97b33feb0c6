"""N13 remains with several node pairs: after one burst of reads, repeated replies keep the link full and commits fail.

South's four nodes read 60 KB records of North's eight volumes at a rate that fills 65% of the link. After 8 s, 60 more
reads arrive at once. --control leaves the burst out. --scan reads with Scan instead of Get.
"""

import random
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, LINK_LAB_OPTIONS, Lab, make_commit, make_put, run_script

LINK_MBIT = 20
VALUE_BYTES = 60_000
RECORD_COUNT = 32
NODES_PER_SITE = 4
READS_PER_SECOND = 0.65 * LINK_MBIT * 1e6 / 8 / VALUE_BYTES
BURST_READ_COUNT = 0 if IS_CONTROL else 60
PERIOD_S = 8
PERIOD_COUNT = 6
READ_METHOD = "Scan" if "--scan" in sys.argv else "Get"


def compute_success_ratio(codes: Counter[str]) -> float:
    return codes["ok"] / codes.total()


def make_read() -> dict:
    prefix = f"north/{{c{random.randrange(RECORD_COUNT)}}}/"
    return {"prefix": prefix, "limit": 100} if READ_METHOD == "Scan" else {"keys": [f"{prefix}photo"]}


def check_requests() -> bool:
    options = LINK_LAB_OPTIONS.replace("--nodes-per-site 2", f"--nodes-per-site {NODES_PER_SITE}")
    with (
        Lab(f"{options} --disks-per-node 1 --volumes 8 --link-mbit {LINK_MBIT}") as lab,
        ThreadPoolExecutor(400) as pool,
    ):
        for index in range(RECORD_COUNT):
            lab.commit_mutations(make_put(f"north/{{c{index}}}/photo", "x" * VALUE_BYTES))
        time.sleep(2)
        requests = []

        def submit_request(period: int, method: str, body: dict) -> None:
            node = f"south-{random.randint(1, NODES_PER_SITE):02}"
            requests.append((period, method, pool.submit(lab.send_request, node, method, body)))

        for period in range(PERIOD_COUNT):
            start_time = time.monotonic()
            for _ in range(BURST_READ_COUNT if period == 1 else 0):
                submit_request(period, READ_METHOD, make_read())
            for index in range(int(READS_PER_SECOND * PERIOD_S)):
                time.sleep(max(0, start_time + (index + 1) / READS_PER_SECOND - time.monotonic()))
                submit_request(period, READ_METHOD, make_read())
                if index % 5 == 0:
                    mutations = [make_put(f"north/{period}/{index}/{part}", "x") for part in range(6)]
                    submit_request(period, "Commit", make_commit(*mutations))
    codes = [{READ_METHOD: Counter(), "Commit": Counter()} for _ in range(PERIOD_COUNT)]
    for period, method, future in requests:
        codes[period][method][future.result().code] += 1
    for period, row in enumerate(codes):
        print(f"from {period * PERIOD_S} s: reads {dict(row[READ_METHOD])}, commits {dict(row['Commit'])}")
    if min(map(compute_success_ratio, codes[0].values())) < 0.9:
        raise RuntimeError("over 10% of the reads or commits failed before the burst")
    return min(map(compute_success_ratio, codes[-1].values())) < 0.9


run_script(check_requests)
