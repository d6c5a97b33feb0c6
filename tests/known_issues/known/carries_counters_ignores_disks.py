# ruff: noqa: ANN001, ANN201
"""M12: status says that South could carry the counters alone, although its disks are too slow for their reads.

Counters read 40 photos of 200 KB a second from North. South's two disks are limited to 1 MB/s; --control has no limit.
"""

import random
import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, make_put, make_random_text, run_script

KEYS = [f"north/photo/{index}" for index in range(500)]
READS_PER_SECOND = 40


def measure_success_fraction(lab, node, duration_s):
    with ThreadPoolExecutor(4 * READS_PER_SECOND) as executor:
        reads = []
        for _ in range(duration_s * READS_PER_SECOND):
            reads.append(executor.submit(lambda: lab.send_request(node, "Get", {"keys": [random.choice(KEYS)]}).code))
            time.sleep(1 / READS_PER_SECOND)
    return sum(read.result() == "ok" for read in reads) / len(reads)


def check_site_readiness():
    with Lab("--nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 2 --log-retention-mib 16") as lab:
        for index in range(0, len(KEYS), 5):
            lab.commit_mutations(*(make_put(key, make_random_text(200_000)) for key in KEYS[index : index + 5]))
        time.sleep(5)
        if not IS_CONTROL:
            lab.set_disk_faults(["south-01-d01", "south-02-d01"], bytes_per_second=1_000_000)
        print(f"with both sites, {measure_success_fraction(lab, 'north-01', 10):.0%} of the reads succeed")
        table = lab.run_cli_command("status").stdout.partition("CARRIES COUNTERS")[2]
        answer = next(line.split()[1] for line in table.splitlines() if line.startswith("south"))
        print(f"South carries counters: {answer}; {lab.describe_health()}")
        lab.inject_fault("power-loss", "site:north")
        time.sleep(5)
        success_fraction = measure_success_fraction(lab, "south-01", 20)
        print(f"successful reads in South alone: expected over 90%, actual {success_fraction:.0%}")
        return answer == "yes" and success_fraction <= 0.9


run_script(check_site_readiness)
