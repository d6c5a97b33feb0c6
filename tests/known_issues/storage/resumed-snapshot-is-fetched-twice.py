# ruff: noqa: ANN001, ANN201
"""A resynchronization sends at most 1.2 times the stored bytes over the link (F15, F14).

North crashes early in a rebuild, and misses more writes than South's logs retain. Only the bytes after its restart are
counted. With --control it misses no write.
"""

import os
import time

from storage_lab import Lab, SetupError, make_put, run_main, wait_until

STORED_MB = 100
OVERWRITTEN_MB = 12
NORTH_NODES = ("node:north-01", "node:north-02")


def write_megabyte(lab, batch_index):
    lab.commit_mutations(
        [make_put(f"north/photo/{batch_index:03}/{index}", os.urandom(100_000)) for index in range(10)]
    )


def get_link_sent_mb(lab):
    nodes = lab.call_api("MonitorService/GetStatistics", {})["nodes"]
    return sum(int(node["resyncLinkSentBytes"]) for node in nodes) / 1e6


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--log-retention-mib", 4) as lab:
        lab.urls = lab.config["sites"]["south"]
        for node in NORTH_NODES:
            lab.inject_fault("kill", node)
        for batch_index in range(STORED_MB):
            write_megabyte(lab, batch_index)
        lab.inject_fault("slow", "link", "--link-mbit", 160)
        for node in NORTH_NODES:
            lab.inject_fault("start", node)
        if not wait_until(lambda: get_link_sent_mb(lab) > 25, 60):
            raise SetupError("the rebuild did not send 25 MB")
        for node in NORTH_NODES:
            lab.inject_fault("kill", node)
        for _ in range(0 if is_control else OVERWRITTEN_MB):
            write_megabyte(lab, 0)
        time.sleep(3)
        initial_mb = get_link_sent_mb(lab)
        for node in NORTH_NODES:
            lab.inject_fault("start", node)
        lab.wait_until_healthy(90)
        sent_mb = get_link_sent_mb(lab) - initial_mb
        print(f"expected: at most {1.2 * STORED_MB:.0f} MB after the restart, for {STORED_MB} MB stored")
        print(f"actual:   {sent_mb:.0f} MB, after {initial_mb:.0f} MB before the crash")
        return 0 if sent_mb <= 1.2 * STORED_MB else 1


run_main(run_scenario)
