# ruff: noqa: ANN001, ANN201
"""After `volume accept-loss`, a record written before the stated lost period must have some value (O13).

North holds all records, is interrupted in a snapshot, misses overwrites, and resumes. Then South is lost. With
--control, North is not interrupted: it misses both rounds of overwrites in one outage.
"""

import os
import time

from storage_lab import Lab, SetupError, make_put, run_main, wait_until

KEYS = [f"north/photo/{index:04}" for index in range(1000)]
VALUE_BYTES = 50_000
NORTH_NODES = ("node:north-01", "node:north-02")
VOLUME_ID = 1


def write_records(lab, keys):
    """Returns the version of the last commit."""
    for index in range(0, len(keys), 20):
        reply = lab.commit_mutations([make_put(key, os.urandom(VALUE_BYTES)) for key in keys[index : index + 20]])
    time.sleep(3)
    return int(reply["version"])


def get_link_sent_mb(lab):
    nodes = lab.call_api("MonitorService/GetStatistics", {})["nodes"]
    return sum(int(node["resyncLinkSentBytes"]) for node in nodes) / 1e6


def get_volume(lab):
    return next(volume for volume in lab.get_status()["volumes"] if volume["id"] == VOLUME_ID)


def kill_north(lab):
    for node in NORTH_NODES:
        lab.inject_fault("kill", node)


def run_north_until_fetched(lab, fetched_mb):
    initial_mb = get_link_sent_mb(lab)
    for node in NORTH_NODES:
        lab.inject_fault("start", node)
    if not wait_until(lambda: get_link_sent_mb(lab) > initial_mb + fetched_mb, 60, interval_s=0.1):
        raise SetupError(f"the resynchronization did not send {fetched_mb} MB")


def run_scenario(is_control):
    options = ("--nodes-per-site", 2, "--disks-per-node", 1, "--disk-groups", 2, "--volumes", 1)
    with Lab(*options, "--copies-per-site", 1, "--log-retention-mib", 4, "--link-mbit", 100) as lab:
        lab.urls = lab.config["sites"]["south"]
        creation_version = write_records(lab, KEYS)
        lab.wait_until_healthy()
        kill_north(lab)
        write_records(lab, KEYS[:200])
        lab.inject_fault("slow", "link", "--link-mbit", 40)
        if not is_control:
            run_north_until_fetched(lab, 25)
            kill_north(lab)
        write_records(lab, KEYS[-200:])
        run_north_until_fetched(lab, 35)
        lab.inject_fault("power-loss", "site:south")
        lab.urls = lab.config["sites"]["north"]
        time.sleep(4)
        lab.run_confirmed_command("disk", "declare-lost", "south")
        time.sleep(2)
        lab.run_confirmed_command("volume", "accept-loss", VOLUME_ID)
        absent_count = sum("value" not in record for record in lab.get_records(KEYS).values())
        lost_start_s = (int(get_volume(lab)["lostStartMicros"]) - creation_version) / 1e6
        print(f"the stated lost period starts {lost_start_s:.1f} s after the last of {len(KEYS)} records was created")
        print("expected: 0 absent records, since none was ever deleted")
        print(f"actual:   {absent_count} absent records")
        return 0 if absent_count == 0 or lost_start_s < 0 else 1


run_main(run_scenario)
