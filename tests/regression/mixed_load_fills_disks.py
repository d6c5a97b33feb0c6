"""S8, S35, S38, U6: a random mix of uploads, overwrites, scans and rebuilds fills small disks.

Puts must be refused, no disk may run out of space, and deletions must make room again. --seed-N selects the mix.
"""

import collections
import itertools
import random
import sys
import threading
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor

from lab_fixture import Lab, make_commit, make_put, poll_until, run_script

SEED = next((int(argument[len("--seed-") :]) for argument in sys.argv if argument.startswith("--seed-")), 1)
CAPACITY_BYTES = 120 << 20
KEYSPACES = ("north", "south", "state")
# How long the load continues after the first refusal for a full disk, and how long it may take to get there.
FULL_DURATION_S = 8
FILL_TIMEOUT_S = 180
RECOVERY_TIMEOUT_S = 120
TOPOLOGY = "--disk-mode modelled --nodes-per-site 2 --disks-per-node 1 --disk-groups 2 --volumes 4"


class MixedLoad:
    def __init__(self, lab: Lab) -> None:
        self.lab = lab
        # Every key that a put may have written, with the size of its value.
        self.sizes: dict[str, int] = {}
        self.acknowledged_keys: set[str] = set()
        self.counts: collections.Counter[str] = collections.Counter()
        self.stop_event = threading.Event()
        self.key_numbers = itertools.count()

    def put_values(self, generator: random.Random, sizes: dict[str, int]) -> None:
        request = make_commit(*[make_put(key, generator.randbytes(size)) for key, size in sizes.items()])
        reply = self.lab.send_request(None, "Commit", request)
        self.counts["full" if "is full" in reply.body.get("message", "") else reply.code] += 1
        if not reply.is_not_applied:
            self.sizes.update(sizes)
        if reply.code == "ok":
            self.acknowledged_keys.update(sizes)
        else:
            time.sleep(0.1)

    def create_keys(self, generator: random.Random, count: int, size: int) -> dict[str, int]:
        return {f"{generator.choice(KEYSPACES)}/k/{next(self.key_numbers)}": size for _ in range(count)}

    def upload_value(self, generator: random.Random) -> None:
        self.put_values(generator, self.create_keys(generator, 1, generator.choice((20_000, 200_000, 1_500_000))))

    def insert_records(self, generator: random.Random) -> None:
        self.put_values(generator, self.create_keys(generator, 30, generator.choice((1000, 7000))))

    def overwrite_values(self, generator: random.Random) -> None:
        items = list(self.sizes.items())
        self.put_values(generator, dict(generator.sample(items, min(len(items), 20))) or {"north/k/first": 10})

    def scan_page(self, generator: random.Random) -> None:
        """Leaves the snapshot open."""
        self.lab.send_request(None, "Scan", {"prefix": f"{generator.choice(KEYSPACES)}/k/", "limit": 2}, "batch")
        self.stop_event.wait(1)

    def rebuild_node(self, generator: random.Random) -> None:
        """The node misses more writes than the log retains."""
        if self.stop_event.wait(generator.uniform(2, 8)):
            return
        node = generator.choice(self.lab.nodes)
        self.lab.inject_fault(generator.choice(("kill", "power-loss")), f"node:{node}")
        self.stop_event.wait(generator.uniform(2, 4))
        self.lab.inject_fault("start", f"node:{node}")
        self.counts["restart"] += 1

    def repeat_action(self, action: Callable[[random.Random], None], seed: int) -> None:
        generator = random.Random(seed)
        while not self.stop_event.is_set():
            action(generator)

    def fill_disks(self) -> bool:
        generator = random.Random(SEED)
        writers = [self.upload_value, self.insert_records, self.overwrite_values]
        actions = [*writers, *generator.choices(writers, k=7), self.scan_page, self.rebuild_node]
        print("actions:", dict(collections.Counter(action.__name__ for action in actions)))
        with ThreadPoolExecutor(len(actions)) as executor:
            results = [executor.submit(self.repeat_action, action, generator.getrandbits(32)) for action in actions]
            try:
                is_full = bool(poll_until(lambda: self.counts["full"] > 20, FILL_TIMEOUT_S))
                time.sleep(FULL_DURATION_S)
            finally:
                self.stop_event.set()
        for result in results:
            result.result()
        return is_full


def run_scenario() -> bool:
    with Lab(f"{TOPOLOGY} --log-retention-mib 4", spreads_requests=True, retry_s=RECOVERY_TIMEOUT_S) as lab:
        lab.set_disk_faults(lab.list_disks(), capacity_bytes=CAPACITY_BYTES)
        time.sleep(1)
        load = MixedLoad(lab)
        is_full = load.fill_disks()
        print(f"full: {is_full}; {dict(load.counts)}; percent used: {lab.get_used_percentages()}")
        for key in random.Random(SEED).sample(sorted(load.acknowledged_keys), 30):
            assert "value" in lab.require_reply(None, "Get", {"keys": [key]})["records"][0], f"{key} is lost"

        keys = sorted(load.sizes, key=load.sizes.__getitem__, reverse=True)
        for start in range(0, len(keys), 100):
            lab.commit_mutations(*[{"key": key, "delete": {}} for key in keys[start : start + 100]])
        # The scans' snapshots expire after 60 s.
        is_freed = bool(poll_until(lambda: max(lab.get_used_percentages().values()) < 30, RECOVERY_TIMEOUT_S, 1))
        failures = lab.find_log_lines("No space")
        print(f"freed: {is_freed}; percent used: {lab.get_used_percentages()}; failures: {failures[:3]}")
        if is_freed:
            lab.commit_mutations(make_put("north/last", bytes(1_500_000)))
        return not is_full or not is_freed or bool(failures)


run_script(run_scenario)
