# ruff: noqa: ANN001, ANN201
"""G10, G14: under clock skew, a scan holds a transaction and omits one that was acknowledged before that began.

One client writes N to north/first, waits for the acknowledgement, and then writes N to south/second. No scan may
show second > first. Another client writes photos, for which the first round of a scan waits.
The wall clock of the owner of north/first is 100 ms ahead; --control has no skew. Needs `cc`.
"""

import itertools
import time
from concurrent.futures import ThreadPoolExecutor

from known_lab import IS_CONTROL, Lab, get_node_name, make_put, run_script

DURATION_S = 20


def write_pairs(lab, first_node, second_node, deadline):
    for number in itertools.takewhile(lambda _: time.monotonic() < deadline, itertools.count(1)):
        lab.commit_mutations(make_put("north/first", number), node=first_node)
        lab.commit_mutations(make_put("south/second", number), node=second_node)


def write_photos(lab, node, deadline):
    while time.monotonic() < deadline:
        lab.commit_mutations(make_put("state/count", 1), make_put("state/photo", "x" * 1_000_000), node=node)
        time.sleep(0.04)


def check_scans():
    with Lab("--disks-per-node 1 --volumes 1 --log-retention-mib 16", has_clock_shim=True) as lab:
        lab.commit_mutations(make_put("north/first", 0), make_put("south/second", 0))
        owners = [get_node_name(volume["ownerDisk"]) for volume in lab.get_status()["volumes"]]
        other_nodes = [node for node in lab.nodes if node not in owners]
        lab.set_clock_offset(owners[0], 0 if IS_CONTROL else 0.1)
        deadline, pairs = time.monotonic() + DURATION_S, []
        with ThreadPoolExecutor(2) as executor:
            writers = [
                executor.submit(write_pairs, lab, owners[0], owners[1], deadline),
                executor.submit(write_photos, lab, other_nodes[0], deadline),
            ]
            while time.monotonic() < deadline:
                records = lab.require_reply(other_nodes[1], "Scan", {"endKey": "state/photo"})["records"]
                pairs.append(tuple(int(record["value"]["integer"]) for record in records[:2]))
            for writer in writers:
                writer.result()
        violations = [(first, second) for first, second in pairs if second > first]
        print(f"scans with second > first: expected 0, actual {len(violations)} of {len(pairs)} {violations[:3]}")
        return bool(violations)


run_script(check_scans)
