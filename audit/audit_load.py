"""Closed-loop load in which every written value is unique, and the read-back that follows it."""

import os
import random
import threading
import time
import uuid
from collections.abc import Callable, Iterator
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from audit_client import Client, Cluster, make_lookup
from audit_history import OK, Json, Recorder, Transaction, get_time, group_transactions, read_history

KEYSPACES = ("north", "south", "state")
BANK_PREFIX = "state/audit/bank/"
LEDGER_KEY = BANK_PREFIX + "transfer-count"
ACCOUNT_KEYS = [f"{BANK_PREFIX}{index:02}" for index in range(24)]
WIDE_KEYS = [f"{keyspace}/audit/wide/{index}" for keyspace in KEYSPACES for index in range(64)]
# Out of 24 volumes, this many keys fall into 17 on average.
WIDE_KEY_COUNT = 30
READ_BACK_TIMEOUT_S = 120


def choose_key(kind: str, key_count: int) -> str:
    """Returns one of `key_count` keys per keyspace. Low indexes are far more frequent."""
    return f"{random.choice(KEYSPACES)}/audit/{kind}/{int(key_count * random.random() ** 3)}"


def make_transaction_id() -> str:
    return uuid.uuid4().hex[:16]


def make_put(key: str, text: str) -> Json:
    return {"key": key, "put": {"text": text}}


def make_conditions(records: list[Json]) -> list[Json]:
    return [{"key": record["key"], "version": record.get("version", "0")} for record in records]


def parse_account(record: Json) -> tuple[int, int]:
    """Returns an account's balance and transfer count, both 0 if it is absent."""
    balance, transfer_count, _ = record.get("value", {}).get("text", "0 0 -").split()
    return int(balance), int(transfer_count)


def commit_with_receipt(client: Client, make_mutations: Callable[[str], list[Json]], records: list[Json]) -> None:
    """Adds a record that is never overwritten, so that the read-back shows whether the transaction was applied."""
    transaction_id = make_transaction_id()
    mutations = make_mutations(transaction_id)
    mutations.append(make_put(f"{random.choice(KEYSPACES)}/audit/r/{transaction_id}", transaction_id))
    random.shuffle(mutations)
    client.commit_transaction(
        {"transactionId": transaction_id, "conditions": make_conditions(records), "mutations": mutations}
    )


def get_records(client: Client, keys: list[str]) -> list[Json]:
    call = client.send_request("Get", {"keys": keys})
    return list(call.response["records"]) if call.result == OK else []


def read_register(client: Client) -> None:
    get_records(client, [choose_key(random.choice(["register", "register", "sum", "sequence", "hold"]), 4)])


def write_register(client: Client) -> None:
    """Commits a single-volume transaction."""
    transaction_id = make_transaction_id()
    client.commit_transaction(
        {"transactionId": transaction_id, "mutations": [make_put(choose_key("register", 4), transaction_id)]}
    )


def insert_record(client: Client) -> None:
    commit_with_receipt(client, lambda _: [], [])


def add_to_sum(client: Client) -> None:
    commit_with_receipt(client, lambda _: [{"key": choose_key("sum", 4), "add": {"delta": "1"}}], [])


def increment_sequence(client: Client) -> None:
    mutation = {"key": choose_key("sequence", 4), "add": {"delta": "1", "returnValue": True}}
    commit_with_receipt(client, lambda _: [mutation], [])


def toggle_hold(client: Client) -> None:
    """Creates an absent record or deletes a present one."""
    key = choose_key("hold", 4)
    if records := get_records(client, [key]):
        is_present = "value" in records[0]
        commit_with_receipt(
            client, lambda text: [{"key": key, "delete": {}} if is_present else make_put(key, text)], records
        )


def transfer_balance(client: Client) -> None:
    records = get_records(client, random.sample(ACCOUNT_KEYS, 2))
    amount = random.randint(1, 100)

    def make_mutations(transaction_id: str) -> list[Json]:
        mutations: list[Json] = [{"key": LEDGER_KEY, "add": {"delta": "1"}}]
        for record, delta in zip(records, (-amount, amount), strict=True):
            balance, transfer_count = parse_account(record)
            mutations.append(make_put(record["key"], f"{balance + delta} {transfer_count + 1} {transaction_id}"))
        return mutations

    if records:
        commit_with_receipt(client, make_mutations, records)


def attempt_write_skew(client: Client) -> None:
    """Reads one record per keyspace, then writes one of them or only validates the reads."""
    index = random.randrange(2)
    if not (records := get_records(client, [f"{keyspace}/audit/skew/{index}" for keyspace in KEYSPACES])):
        return
    if random.random() < 0.2:
        client.send_request("Commit", {"conditions": make_conditions(records)})
    else:
        commit_with_receipt(client, lambda text: [make_put(random.choice(records)["key"], text)], records)


def insert_wide_batch(client: Client) -> None:
    """Inserts records that are never overwritten, so that the read-back shows a partly applied transaction."""

    def make_mutations(transaction_id: str) -> list[Json]:
        keys = [f"{random.choice(KEYSPACES)}/audit/b/{transaction_id[:12]}.{index}" for index in range(WIDE_KEY_COUNT)]
        return [make_put(key, transaction_id) for key in keys]

    commit_with_receipt(client, make_mutations, [])


def overwrite_wide_keys(client: Client) -> None:
    """Reads contended keys, takes some as conditions, and overwrites the others and one of the conditions."""
    keys = random.sample(WIDE_KEYS, WIDE_KEY_COUNT)
    condition_count = random.choice([1, 2, WIDE_KEY_COUNT // 2])
    if records := get_records(client, keys[:condition_count]):
        commit_with_receipt(client, lambda text: [make_put(key, text) for key in keys[condition_count - 1 :]], records)


def validate_wide_reads(client: Client) -> None:
    if records := get_records(client, random.sample(WIDE_KEYS, WIDE_KEY_COUNT)):
        client.send_request("Commit", {"conditions": make_conditions(records)})


def scan_bank_partitions(client: Client) -> None:
    client.scan_prefix(BANK_PREFIX, random.choice([2, 100]), partition_count=random.choice([2, 5, 256]))


def scan_bank(client: Client) -> None:
    client.scan_prefix(BANK_PREFIX, random.choice([7, 100]))


def search_bank(client: Client) -> None:
    client.search_prefix(BANK_PREFIX, random.choice([9, 100]))


def scan_bank_slowly(client: Client) -> None:
    """Keeps a snapshot open for about 5 s, so that it spans failovers."""
    client.page_delay_s = 0.6
    client.scan_prefix(BANK_PREFIX, 3)


def choose_recent_commit(client: Client) -> Json | None:
    """Returns the latest transaction, which is usually still in progress, or one of the last seconds."""
    commits = client.cluster.recent_commits
    return commits[random.choice([-1, -1, random.randrange(len(commits))])] if commits else None


def duplicate_commit(client: Client) -> None:
    if request := choose_recent_commit(client):
        client.send_request("Commit", request)


def look_up_commit(client: Client) -> None:
    if request := choose_recent_commit(client):
        for _ in range(2):
            client.send_request("GetTransaction", make_lookup(request))


def poll_status(client: Client) -> None:
    client.send_request("GetStatus", {})
    time.sleep(0.4)


Operation = Callable[[Client], None]
REGISTER_OPERATIONS: list[Operation] = [read_register, read_register, read_register, write_register]
OFFICE_OPERATIONS: list[Operation] = [
    *REGISTER_OPERATIONS,
    *[insert_record, transfer_balance, attempt_write_skew] * 2,
    *[add_to_sum, increment_sequence, toggle_hold],
]
WIDE_OPERATIONS: list[Operation] = [insert_wide_batch, overwrite_wide_keys, overwrite_wide_keys, validate_wide_reads]
# A client, the operations that it chooses from, and the mean seconds between them.
Worker = tuple[Client, list[Operation], float]


@contextmanager
def run_workers(workers: list[Worker]) -> Iterator[None]:
    stop_event = threading.Event()

    def run_worker(client: Client, operations: list[Operation], mean_delay_s: float) -> None:
        while not stop_event.wait(random.uniform(0, 2 * mean_delay_s)):
            random.choice(operations)(client)
        client.close_connections()

    with ThreadPoolExecutor(len(workers)) as executor:
        futures = [executor.submit(run_worker, *worker) for worker in workers]
        try:
            yield
        finally:
            stop_event.set()
        for future in futures:
            future.result()


def make_office_workers(cluster: Cluster, office_count: int, think_time_s: float) -> list[Worker]:
    """Returns `office_count` offices per site, wide transactions, two clients pinned to each node, scans and polls."""
    workers: list[Worker] = []
    for urls in cluster.sites.values():
        workers += [(Client(cluster, urls), OFFICE_OPERATIONS, think_time_s) for _ in range(office_count)]
        workers += [(Client(cluster, urls, priority), [scan_bank], 0.3) for priority in ("counter", "batch", "report")]
        workers.append((Client(cluster, urls, "batch"), [insert_record, add_to_sum], think_time_s))
        workers += [(Client(cluster, urls), WIDE_OPERATIONS, 5 * think_time_s) for _ in range(2)]
        workers += [(Client(cluster, urls, priority), [scan_bank_partitions], 4.0) for priority in ("batch", "report")]
        workers += [(Client(cluster, urls), [operation], 0.3) for operation in (scan_bank_slowly, search_bank)]
        workers += [(Client(cluster, urls), [duplicate_commit, look_up_commit], think_time_s) for _ in range(2)]
        workers.append((Client(cluster, urls), [poll_status], 0.05))
    for url in cluster.urls:
        workers.append((Client(cluster, [url], is_pinned=True), [read_register], 0.05))
        workers.append((Client(cluster, [url], is_pinned=True), REGISTER_OPERATIONS, 0.05))
    return workers


def make_bulk_workers(config_path: Path) -> list[Worker]:
    """Returns unrecorded writers of about 1 MB/s in all."""

    def write_large_value(client: Client) -> None:
        key = f"{random.choice(KEYSPACES)}/bulk/{random.randrange(200)}"
        mutation = make_put(key, random.randbytes(random.choice([2_000, 30_000])).hex())
        client.send_request("Commit", {"transactionId": make_transaction_id(), "mutations": [mutation]})

    cluster = Cluster(config_path, Recorder(Path(os.devnull)))
    return [(Client(cluster, urls), [write_large_value], 0.03) for urls in cluster.sites.values()]


def read_back(cluster: Cluster) -> None:
    """Resolves unknown outcomes, reads every key by Get and by Scan, then resends a sample of old transactions."""
    client = Client(cluster, cluster.urls)
    client.is_read_back = True
    transactions = list(group_transactions(read_history(cluster.recorder.path)).values())
    deadline = get_time() + READ_BACK_TIMEOUT_S
    answered = [transaction for transaction in transactions if transaction.replies]
    refused = [transaction for transaction in transactions if transaction.is_refused]
    for transaction in transactions:
        if transaction.is_unresolved:
            client.retry_request("Commit", transaction.request, deadline)
    keys = sorted({mutation["key"] for transaction in transactions for mutation in transaction.request["mutations"]})
    for offset in range(0, len(keys), 200):
        client.retry_request("Get", {"keys": keys[offset : offset + 200]}, deadline)
    for keyspace in KEYSPACES:
        while not client.scan_prefix(f"{keyspace}/audit/", 1000):
            if get_time() > deadline:
                raise TimeoutError(f"no scan of keyspace {keyspace} finished within {READ_BACK_TIMEOUT_S} s")
            time.sleep(0.1)
    for transaction in sample_transactions(answered) + sample_transactions(refused):
        client.retry_request("GetTransaction", make_lookup(transaction.request), deadline)
        if transaction.replies:
            client.retry_request("Commit", transaction.request, deadline)
    client.close_connections()


def sample_transactions(transactions: list[Transaction]) -> list[Transaction]:
    return random.sample(transactions, min(len(transactions), 60))
