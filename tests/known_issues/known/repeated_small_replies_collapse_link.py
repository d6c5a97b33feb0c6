"""N13: after one burst, repeated replies keep the link full, and a load that fitted it is refused.

South's counters scan a 60 KB record in North at a rate that fills 65% of the link. After 8 s, 60 more scans arrive at
once. --control leaves the burst out.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, LINK_LAB_OPTIONS, Lab, make_commit, make_put, run_script

LINK_MBIT = 20
VALUE_BYTES = 60_000
SCANS_PER_SECOND = 0.65 * LINK_MBIT * 1e6 / 8 / VALUE_BYTES
BURST_SCAN_COUNT = 0 if IS_CONTROL else 60
PERIOD_S = 8
PERIOD_COUNT = 5
SCAN = {"prefix": "north/{c1042}/", "limit": 100}


def compute_success_ratio(codes: Counter[str]) -> float:
    return codes["ok"] / codes.total()


def check_scans() -> bool:
    with Lab(f"{LINK_LAB_OPTIONS} --volumes 4 --link-mbit {LINK_MBIT}") as lab, ThreadPoolExecutor(400) as pool:
        lab.commit_mutations(make_put("north/{c1042}/photo", "x" * VALUE_BYTES))
        requests = []

        def submit_request(period: int, method: str, body: dict) -> None:
            requests.append((period, method, pool.submit(lab.send_request, "south-01", method, body)))

        for period in range(PERIOD_COUNT):
            start_time = time.monotonic()
            for _ in range(BURST_SCAN_COUNT if period == 1 else 0):
                submit_request(period, "Scan", SCAN)
            for index in range(int(SCANS_PER_SECOND * PERIOD_S)):
                time.sleep(max(0, start_time + (index + 1) / SCANS_PER_SECOND - time.monotonic()))
                submit_request(period, "Scan", SCAN)
                if index % 5 == 0:
                    mutations = [make_put(f"north/{period}/{index}/{part}", "x") for part in range(6)]
                    submit_request(period, "Commit", make_commit(*mutations))
    codes = [{"Scan": Counter(), "Commit": Counter()} for _ in range(PERIOD_COUNT)]
    for period, method, future in requests:
        codes[period][method][future.result().code] += 1
    for period, row in enumerate(codes):
        print(f"from {period * PERIOD_S} s: scans {dict(row['Scan'])}, commits {dict(row['Commit'])}")
    if min(map(compute_success_ratio, codes[0].values())) < 0.9:
        raise RuntimeError("over 10% of the scans or commits failed before the burst")
    return compute_success_ratio(codes[-1]["Scan"]) < 0.9


run_script(check_scans)
