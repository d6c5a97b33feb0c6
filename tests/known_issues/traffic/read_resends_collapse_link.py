# ruff: noqa: ANN001, ANN201, ANN202
"""B11, B14: North's offices keep working on South's storage, and load does not collapse the service.

North's disks fail. Its counters read 300 KB photos through North's nodes at half of the link's rate, and never retry.
Once, 60 further reads (1.5 s of link time) arrive together. With --control that burst is left out.
"""

import base64
import collections
import os
import random
import time
from concurrent.futures import ThreadPoolExecutor

from lab_support import IS_CONTROL, Lab, run_script

LINK_MBIT = 100
PHOTO_BYTES = 300_000
PHOTO_COUNT = 40
READS_PER_SECOND = 20
BURST_READ_COUNT = 60
BURST_TIME_S = 5
DURATION_S = 40
INTERVAL_S = 5


def read_northbound_bytes(lab):
    """Returns `directions_[1].byte_count` of lab/link/link_state.h. It is printed, and does not decide the result."""
    return int.from_bytes((lab.directory / "link/state").read_bytes()[136:144], "little")


def check_reads():
    with Lab("--nodes-per-site", 3, "--disk-groups", 3, "--link-mbit", LINK_MBIT, "--link-rtt-ms", 2) as lab:
        north_nodes = [node for node in lab.nodes if node.startswith("north")]
        for index in range(PHOTO_COUNT):
            mutation = {
                "key": f"north/photo/{index}",
                "put": {"data": base64.b64encode(os.urandom(PHOTO_BYTES)).decode()},
            }
            lab.require_reply(north_nodes[0], "Commit", {"transactionId": f"photo-{index}", "mutations": [mutation]})
            time.sleep(0.05)
        lab.inject_fault("fail", "site:north")
        time.sleep(4)
        if not all(owner and owner.startswith("south") for owner in lab.get_owners(north_nodes[0])["north"]):
            raise RuntimeError("South does not own every volume of keyspace north")

        def read_photo():
            request = {"keys": [f"north/photo/{random.randrange(PHOTO_COUNT)}"]}
            reply = lab.send_request(random.choice(north_nodes), "Get", request)
            return reply.code, reply.duration_s, reply.body.get("message")

        futures = collections.defaultdict(list)
        with ThreadPoolExecutor(200) as executor:
            start_time, start_bytes = time.monotonic(), read_northbound_bytes(lab)
            for index in range(DURATION_S * READS_PER_SECOND):
                time.sleep(max(0, start_time + index / READS_PER_SECOND - time.monotonic()))
                has_burst = index == BURST_TIME_S * READS_PER_SECOND and not IS_CONTROL
                for _ in range(1 + has_burst * BURST_READ_COUNT):
                    futures[index // READS_PER_SECOND // INTERVAL_S * INTERVAL_S].append(executor.submit(read_photo))
            print("status:", lab.describe_health(lab.nodes[-1]))
        requested_mb = sum(map(len, futures.values())) * PHOTO_BYTES / 1e6
        print(
            f"requested {requested_mb:.0f} MB; the link carried "
            f"{(read_northbound_bytes(lab) - start_bytes) / 1e6:.0f} MB"
        )
        final_codes = []
        for offset_s, interval_futures in futures.items():
            codes, durations, messages = zip(*(future.result() for future in interval_futures), strict=False)
            median_s = sorted(durations)[len(durations) // 2]
            print(f"{offset_s:2} s: {dict(collections.Counter(codes))}, median {median_s:.2f} s", messages[-1] or "")
            if offset_s >= DURATION_S - 15:
                final_codes += codes
        success_count = final_codes.count("ok")
        print(f"last 15 s: expected at least 90% of {len(final_codes)} reads to succeed; actual {success_count}")
        return success_count < 0.9 * len(final_codes)


run_script(check_reads)
