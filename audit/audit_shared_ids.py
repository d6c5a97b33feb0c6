"""Different requests under one transaction id, of which at most one may take effect under each name."""

import random
from collections import defaultdict
from collections.abc import Iterator

from audit_client import Client, Cluster
from audit_history import ALREADY_EXISTS, SHARED_ID_PREFIX, USED_ID_RESULTS, Json, Transaction, get_time
from audit_load import KEYSPACES, Worker, make_put, make_transaction_id
from audit_records import Violation

IDS_PER_SECOND = 5


def commit_under_shared_id(client: Client) -> None:
    """Inserts new keys under the id that other clients use now, or used up to 20 s ago."""
    number = int(IDS_PER_SECOND * (get_time() - random.choice([0, 0, 0, random.uniform(0, 20)])))
    text = make_transaction_id()
    mutations = [make_put(f"{name}/audit/r/{text}", text) for name in random.sample(KEYSPACES, random.randint(1, 3))]
    request: Json = {"transactionId": f"{SHARED_ID_PREFIX}{number}", "mutations": mutations}
    if random.random() < 0.5:
        request["outcomeKey"] = f"{random.choice(KEYSPACES)}/audit/office{random.randint(1, 2)}"
        request["usesKeyspaceNames"] = random.random() < 0.3
    for _ in range(random.randint(1, 2)):
        client.send_request("Commit", request)


def make_shared_id_workers(cluster: Cluster) -> list[Worker]:
    return [(Client(cluster, urls), [commit_under_shared_id], 0.1) for urls in cluster.sites.values() for _ in range(2)]


def list_names(transaction: Transaction) -> set[str]:
    """Returns the outcome key, the mutated keyspaces or both. The audit's token may write every keyspace."""
    request = transaction.request
    keyspaces = {mutation["key"].partition("/")[0] + "/" for mutation in request["mutations"]}
    if "outcomeKey" not in request:
        return keyspaces
    return {request["outcomeKey"], *(keyspaces if request.get("usesKeyspaceNames") else ())}


def check_shared_ids(transactions: dict[str, Transaction]) -> Iterator[Violation]:
    requests_by_id = defaultdict(list)
    for transaction in transactions.values():
        requests_by_id[transaction.request["transactionId"]].append(transaction)
    for transaction_id, requests in requests_by_id.items():
        for transaction in requests:
            names = list_names(transaction)
            rivals = [other for other in requests if other is not transaction and names & list_names(other)]
            if transaction.is_committed and any(rival.is_committed for rival in rivals):
                yield "exactly-once", f"id {transaction_id} committed {transaction.id} and another under one name"
            for call in transaction.attempts:
                if call.result not in USED_ID_RESULTS:
                    continue
                has_same_key = {
                    rival.request.get("outcomeKey") == transaction.request.get("outcomeKey")
                    for rival in rivals
                    if not rival.is_refused and rival.attempts[0].start < call.end
                }
                if (call.result == ALREADY_EXISTS) not in has_same_key:
                    yield "exactly-once", f"Commit {call.id} got {call.result}, but no other request has its name"
                if transaction.replies and transaction.replies[0].end < call.start:
                    yield "exactly-once", f"Commit {call.id} got {call.result} after its own outcome"
