"""Load of concurrent writes without conditions on a few keys, beside reads, conditions and scans of those keys."""

import random
from dataclasses import dataclass

from audit_client import Client, Cluster
from audit_history import Json, get_time
from audit_load import (
    KEYSPACES,
    READ_BACK_TIMEOUT_S,
    WIDE_KEY_COUNT,
    WIDE_KEYS,
    Operation,
    Worker,
    choose_key,
    get_records,
    make_conditions,
    make_put,
    make_transaction_id,
)

HOT_MARKER = "/audit/h/"
HOT_KEY_COUNT = 5
# A key whose name contains this is always written or deleted together with the others of its prefix.
LINKED_MARKER = "/linked"
LINKED_KEY_COUNT = 3
# A key whose name ends with this receives puts, deletes and both kinds of add.
MIXED_SUFFIX = "/mixed"


def list_hot_keys(prefix: str) -> list[str]:
    return [f"{prefix}/{index}" for index in range(HOT_KEY_COUNT)]


def list_linked_keys(prefix: str) -> list[str]:
    return [f"{prefix}{LINKED_MARKER}{index}" for index in range(LINKED_KEY_COUNT)]


def make_blind_writes(keys: list[str], text: str) -> list[Json]:
    return [{"key": key, "delete": {}} if random.random() < 0.2 else make_put(key, text) for key in keys]


@dataclass
class HotKeys:
    """Operations on the hot keys of one keyspace. Writes overlap most if one site has all owners and the client."""

    keyspace: str
    # If set, all operations use this one set of keys.
    fixed_name: str = ""

    def choose_prefix(self) -> str:
        """Half of the keys change every second, so that the read-back sees the last of many concurrent writes.

        A third of the prefixes hold a tag, which puts their keys in one volume.
        """
        name = random.choice([0, 1 + int(get_time()) % 9999])
        return f"{self.keyspace}{HOT_MARKER}{self.fixed_name or random.choice([name, name, f'{{{name}}}'])}"

    def commit_mutations(self, client: Client, transaction_id: str, mutations: list[Json], records: list[Json]) -> None:
        """Half of the transactions also insert a receipt, which is never overwritten."""
        if random.random() < 0.5:
            mutations.append(make_put(f"{self.keyspace}/audit/r/{transaction_id}", transaction_id))
        random.shuffle(mutations)
        client.commit_transaction(
            {"transactionId": transaction_id, "conditions": make_conditions(records), "mutations": mutations}
        )

    def overwrite_keys(self, client: Client) -> None:
        keys = random.sample(list_hot_keys(self.choose_prefix()), random.randint(1, HOT_KEY_COUNT))
        text = make_transaction_id()
        self.commit_mutations(client, text, make_blind_writes(keys, text), [])

    def overwrite_linked_keys(self, client: Client) -> None:
        keys, text, is_delete = list_linked_keys(self.choose_prefix()), make_transaction_id(), random.random() < 0.4
        mutations = [{"key": key, "delete": {}} if is_delete else make_put(key, text) for key in keys]
        self.commit_mutations(client, text, mutations, [])

    def mutate_mixed_key(self, client: Client) -> None:
        operations: list[Json] = [
            {"put": {"integer": str(random.getrandbits(48))}},
            {"add": {"delta": str(random.randint(1, 2**20))}},
            {"add": {"delta": "1", "returnValue": True}},
            {"delete": {}},
        ]
        mutation = {"key": self.choose_prefix() + MIXED_SUFFIX} | random.choices(operations, [4, 3, 1, 2])[0]
        self.commit_mutations(client, make_transaction_id(), [mutation], [])

    def overwrite_mixed_key_conditionally(self, client: Client) -> None:
        key = self.choose_prefix() + MIXED_SUFFIX
        if records := get_records(client, [key]):
            mutation = {"key": key, "put": {"integer": str(random.getrandbits(48))}}
            self.commit_mutations(client, make_transaction_id(), [mutation], records)

    def change_mixed_key_type(self, client: Client) -> None:
        """Stores text, which must refuse every add, and then an integer again."""
        key, deadline = self.choose_prefix() + MIXED_SUFFIX, get_time() + READ_BACK_TIMEOUT_S
        for value in ({"text": "no integer"}, {"integer": str(random.getrandbits(48))}):
            request = {"transactionId": make_transaction_id(), "mutations": [{"key": key, "put": value}]}
            client.retry_request("Commit", request, deadline)

    def insert_absent_key(self, client: Client) -> None:
        """Needs no read, so its condition meets more concurrent deletes and puts than one on a version."""
        key, text = random.choice(list_hot_keys(self.choose_prefix())), make_transaction_id()
        self.commit_mutations(client, text, [make_put(key, text)], [{"key": key}])

    def overwrite_conditionally(self, client: Client) -> None:
        """Writes under a condition that often fails, so that aborted writes lie between committed ones."""
        keys, text = list_hot_keys(self.choose_prefix()), make_transaction_id()
        if records := get_records(client, [random.choice([random.choice(keys), choose_key("register", 4)])]):
            self.commit_mutations(client, text, make_blind_writes(random.sample(keys, 3), text), records)

    def overwrite_across_keyspaces(self, client: Client) -> None:
        keys = [random.choice(list_hot_keys(HotKeys(keyspace).choose_prefix())) for keyspace in KEYSPACES]
        text = make_transaction_id()
        wide_keys = random.sample(WIDE_KEYS, random.choice([0, 0, WIDE_KEY_COUNT]))
        mutations = make_blind_writes(keys, text) + [make_put(key, text) for key in wide_keys]
        self.commit_mutations(client, text, mutations, [])

    def read_keys(self, client: Client) -> None:
        prefix = self.choose_prefix()
        keys = [*list_hot_keys(prefix), *list_linked_keys(prefix)]
        if random.random() < 0.9:
            get_records(client, random.sample([*keys, prefix + MIXED_SUFFIX], random.randint(1, 3)))
        elif records := get_records(client, random.sample(keys, 2)):
            client.send_request("Commit", {"conditions": make_conditions(records)})

    def scan_keys(self, client: Client) -> None:
        client.scan_prefix(f"{self.choose_prefix()}/", random.choice([4, 100]))

    def search_keys(self, client: Client) -> None:
        client.search_prefix(f"{self.choose_prefix()}/", 3)

    def list_writes(self) -> list[Operation]:
        return [
            *[self.overwrite_keys] * 40,
            *[self.overwrite_linked_keys, self.mutate_mixed_key] * 10,
            *[self.overwrite_conditionally, self.overwrite_mixed_key_conditionally, self.insert_absent_key] * 2,
            self.change_mixed_key_type,
            self.overwrite_across_keyspaces,
        ]


def make_pipeline_workers(cluster: Cluster, site: str, name: str, writer_count: int) -> list[Worker]:
    """Returns writers that mostly overwrite the same five keys from their owners' site, and a few other clients."""
    keys, urls = HotKeys(site, name), cluster.sites[site]
    workers: list[Worker] = [(Client(cluster, urls), [keys.overwrite_keys], 0.01) for _ in range(writer_count)]
    workers += [(Client(cluster, cluster.urls), keys.list_writes()[40:], 0.1) for _ in range(3)]
    workers += [(Client(cluster, cluster.urls), [keys.read_keys, keys.scan_keys], 0.05) for _ in range(3)]
    return workers


def make_hot_workers(cluster: Cluster, writer_count: int, think_time_s: float) -> list[Worker]:
    """Returns `writer_count` writers per site, with readers and scanners. Three in four write their site's keyspace."""
    key_sets = [HotKeys(keyspace) for keyspace in KEYSPACES]
    any_writes = [operation for keys in key_sets for operation in keys.list_writes()]
    reads: list[Operation] = [keys.read_keys for keys in key_sets]
    scans: list[Operation] = [scan for keys in key_sets for scan in (keys.scan_keys, keys.scan_keys, keys.search_keys)]
    workers: list[Worker] = []
    for site, urls in cluster.sites.items():
        for index in range(writer_count):
            writes = HotKeys(site).list_writes() if index % 4 else any_writes
            workers.append((Client(cluster, urls), writes, think_time_s))
        workers += [(Client(cluster, urls), reads, think_time_s) for _ in range(1 + writer_count // 8)]
        workers += [(Client(cluster, urls, priority), scans, 0.3) for priority in ("counter", "report")]
    return workers
