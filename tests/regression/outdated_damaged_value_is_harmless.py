"""A damaged value that has been overwritten raises no critical finding, and does not stop a scan for good.

With --stale-copy it is in the copy of a suspended site, and with --scan in the snapshot of a counter's scan.
"""

import random
import sys
import time

from lab_fixture import Lab, make_put, poll_until, run_script, wait_until
from value_faults import corrupt_value

OPTIONS = "--nodes-per-site 2 --disk-groups 2 --disks-per-node 1 --volumes 1"
KEYS = [f"north/{{c}}/{index}" for index in range(6)]


def write_values(lab: Lab) -> list[str]:
    texts = [random.randbytes(600_000).hex() for _ in KEYS]
    for key, text in zip(KEYS, texts, strict=True):
        lab.commit_mutations(make_put(key, text))
    return texts


def check_stale_copy() -> bool:
    with Lab(f"{OPTIONS} --copies-per-site 1 --scrub-interval-s 5") as lab:
        texts = write_values(lab)
        disk = next(copy["disk"] for copy in lab.list_volumes("north")[0]["replicas"] if copy["site"] == "south")
        directory = lab.get_disk_directory(disk) / "cells/values"
        last_text = texts[-1][:200].encode()
        wait_until(lambda: any(last_text in path.read_bytes() for path in directory.glob("*.values")), "all is applied")
        lab.require_command("site", "suspend", "south")
        write_values(lab)
        corrupt_value(lab, disk, texts[0])
        wait_until(lambda: lab.find_log_lines("is damaged"), "the verification finds the damage")
        return bool(poll_until(lambda: "VALUES_DAMAGED" in lab.describe_health(), 10))


def check_scan() -> bool:
    with Lab(OPTIONS) as lab:
        texts = write_values(lab)
        # The values leave the memory of recent writes.
        time.sleep(3)
        request = {"prefix": "north/{c}/", "limit": 1}
        request["pageToken"] = lab.require_reply(None, "Scan", request)["nextPageToken"]
        # The first replica is the owner.
        corrupt_value(lab, lab.list_volumes("north")[0]["replicas"][0]["disk"], texts[-1])
        lab.commit_mutations(make_put(KEYS[-1], "new"))
        time.sleep(3)

        def read_page() -> bool:
            """Returns whether the scan has ended."""
            reply = lab.send_request(None, "Scan", request)
            print(reply.code)
            if reply.code == "ok":
                request["pageToken"] = reply.body.get("nextPageToken", "")
            return reply.code == "aborted" or not request["pageToken"]

        return not poll_until(read_page, 30)


run_script(check_scan if "--scan" in sys.argv else check_stale_copy)
