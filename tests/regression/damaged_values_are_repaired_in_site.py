"""One read of a damaged value gets all damaged values of its disk repaired, from the copy in the same site."""

import random
import struct

from lab_fixture import Lab, make_put, poll_until, run_script, wait_until
from value_faults import corrupt_value, find_value

VALUE_BYTES = 100_000
VALUE_COUNT = 100
OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1 --link-rtt-ms 2"


def read_link_bytes(lab: Lab) -> int:
    """Returns the sum of both directions' `byte_count` in lab/link/link_state.h."""
    return sum(struct.unpack_from("72xQ56xQ", (lab.directory / "link/state").read_bytes()))


def check_repair() -> bool:
    with Lab(OPTIONS) as lab:
        values = [random.randbytes(VALUE_BYTES // 2).hex() for _ in range(VALUE_COUNT)]
        for index, value in enumerate(values):
            lab.commit_mutations(make_put(f"north/photo{index}", value))
        # The first replica is the owner.
        disk = lab.list_volumes("north")[0]["replicas"][0]["disk"]
        node = disk.rpartition("-")[0]
        directory = lab.get_disk_directory(disk) / "cells/values"

        def count_intact_values() -> int:
            return sum(any(path.parent == directory for path, _ in find_value(lab, disk, value)) for value in values)

        wait_until(lambda: count_intact_values() == VALUE_COUNT, "the values are applied")
        start_bytes = read_link_bytes(lab)
        assert start_bytes > VALUE_BYTES * VALUE_COUNT // 2, "the link's counters lack the mirrored values"
        for value in values[1:]:
            corrupt_value(lab, disk, value)
        # A verification that began meanwhile may have passed a value before its corruption.
        wait_until((directory / "verified.tmp").exists, "no verification runs")
        corrupt_value(lab, disk, values[0])
        wait_until(lambda: lab.send_request(node, "Get", {"keys": ["north/photo0"]}).code == "ok", "a value is read")
        poll_until(lambda: count_intact_values() == VALUE_COUNT, 40)
        link_bytes = read_link_bytes(lab) - start_bytes
        print(f"{count_intact_values()} of {VALUE_COUNT} values are intact, and {link_bytes} bytes crossed the link")
        return count_intact_values() < VALUE_COUNT or link_bytes > VALUE_BYTES * VALUE_COUNT


run_script(check_repair)
