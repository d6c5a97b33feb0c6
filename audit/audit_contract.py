"""Checks of the limits, roles and error codes in docs/api.md, on a healthy cluster. They use keys outside the load."""

import base64
import hashlib
import http.client
import json
import time
import uuid
from collections.abc import Iterator

from audit_client import Cluster
from audit_history import NOT_FOUND, Json
from audit_load import make_put

MIB = 2**20
PREFIX = "north/contract/"
WRITE_PREFIX, READ_PREFIX = "north/office1/", "state/plates/"
COMMITTED = "OUTCOME_COMMITTED"
INVALID = "invalid_argument"
SNAPSHOT_EXPIRY_S = 60


def call_method(
    cluster: Cluster, method: str, request: Json, token: str, attempt_count: int = 30, url: str = ""
) -> Json:
    """Resends, without recording, while the node is busy or the outcome is unknown."""
    service = "AdminService" if method.endswith(("Token", "Draining")) else "RecordService"
    headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json", "Connect-Timeout-Ms": "30000"}
    for _ in range(attempt_count):
        host = (url or cluster.urls[0]).removeprefix("https://")
        connection = http.client.HTTPSConnection(host, timeout=40, context=cluster.tls_context)
        connection.request("POST", f"/twinstore.v1.{service}/{method}", json.dumps(request), headers)
        response: Json = json.load(connection.getresponse())
        connection.close()
        if response.get("code") not in ("resource_exhausted", "unavailable", "deadline_exceeded", "unknown"):
            break
        time.sleep(1)
    return response


def make_commit(*mutations: Json, transaction_id: str = "") -> Json:
    return {"transactionId": transaction_id or uuid.uuid4().hex, "mutations": list(mutations)}


def make_add(name: str, delta: int) -> Json:
    return {"key": PREFIX + name, "add": {"delta": str(delta)}}


def create_token(cluster: Cluster, fields: Json) -> str:
    """Returns the secret of a new token."""
    secret = uuid.uuid4().hex
    token_hash = base64.b64encode(hashlib.sha256(secret.encode()).digest()).decode()
    request = {"token": fields | {"highestPriority": "counter"}, "hash": token_hash}
    if "code" in (response := call_method(cluster, "CreateToken", request, cluster.token)):
        raise RuntimeError(f"CreateToken {fields}: got {response}")
    time.sleep(1)
    return secret


def check_token_scope(cluster: Cluster, token: str, url: str) -> Iterator[str]:
    """Checks a `token` that may write under WRITE_PREFIX and read under READ_PREFIX."""
    own, shared, foreign = WRITE_PREFIX + "key", READ_PREFIX + "key", WRITE_PREFIX[:-1] + "0/key"
    commit = make_commit(*(make_put(key, "text") for key in (own, shared, foreign)))
    call_method(cluster, "Commit", commit, cluster.token, url=url)
    foreign_pages = {"prefix": "north/", "limit": 1}
    page_token = call_method(cluster, "Scan", foreign_pages, cluster.token, url=url)["nextPageToken"]
    feed_token = call_method(cluster, "ReadChanges", {"prefix": "north/"}, cluster.token, url=url)["nextToken"]
    call_method(cluster, "Commit", make_commit(make_put(foreign, "text")), cluster.token, url=url)
    allowed: list[tuple[str, Json]] = [
        ("Get", {"keys": [own, shared]}),
        ("Commit", make_commit(make_put(own, "text")) | {"outcomeKey": own, "conditions": [{"key": shared}]}),
        *((method, {"prefix": prefix}) for method in ("Scan", "ReadChanges") for prefix in (WRITE_PREFIX, READ_PREFIX)),
    ]
    denied: list[tuple[str, Json]] = [
        ("Get", {"keys": [own, foreign]}),
        *(
            ("Commit", make_commit(make_put(own, "text"), make_put(key, "denied")) | {"outcomeKey": own})
            for key in (shared, foreign)
        ),
        *(("Commit", make_commit(make_put(own, "denied")) | {"outcomeKey": key}) for key in (shared, foreign)),
        ("GetTransaction", {"transactionId": "denied", "outcomeKey": shared, "abortIfAbsent": True}),
        ("Commit", {"conditions": [{"key": foreign}]}),
        ("GetTransaction", {"transactionId": commit["transactionId"], "key": foreign}),
        *((method, {"prefix": WRITE_PREFIX[:-1]}) for method in ("Scan", "ReadChanges")),
        ("Scan", foreign_pages | {"pageToken": page_token}),
    ]
    unnamed = [("Commit", make_commit(make_put(own, "denied")))]
    for requests, expected_code in ((allowed, None), (denied, "permission_denied"), (unnamed, INVALID)):
        for method, request in requests:
            if (response := call_method(cluster, method, request, token, url=url)).get("code") != expected_code:
                yield f"{method} {str(request)[:200]}: got {str(response)[:200]}; expected code {expected_code}"
    # A token from a wider scan or feed must not widen the range.
    for method, position in (("Scan", {"pageToken": page_token}), ("ReadChanges", {"token": feed_token})):
        response = call_method(cluster, method, {"prefix": WRITE_PREFIX} | position, token, url=url)
        records = response.get("records", []) + [change["record"] for change in response.get("changes", [])]
        if keys := [record["key"] for record in records if not record["key"].startswith(WRITE_PREFIX)]:
            yield f"{method} of {WRITE_PREFIX} with the position of a wider one returned {keys[:3]}"
    yield from check_transaction_names(cluster, token, url)


def check_transaction_names(cluster: Cluster, token: str, url: str = "") -> Iterator[str]:
    """Follows one id through attempts, reruns, another token and an abort. `token` may write under WRITE_PREFIX."""
    transaction_id = uuid.uuid4().hex
    fee_key = WRITE_PREFIX + transaction_id
    false_condition = {"conditions": [{"key": fee_key, "version": "1"}]}

    def make_lookup(name: str) -> Json:
        return {"transactionId": transaction_id, "outcomeKey": WRITE_PREFIX + name}

    def make_fee(name: str, delta: int, attempt: int) -> Json:
        return make_lookup(name) | {"attempt": attempt, "mutations": [{"key": fee_key, "add": {"delta": str(delta)}}]}

    failed = {"outcome": "OUTCOME_CONDITION_FAILED", "nextAttempt": 2}
    committed, aborted = {"outcome": COMMITTED}, {"outcome": "OUTCOME_ABORTED"}
    steps: list[tuple[str, Json, str, Json]] = [
        ("GetTransaction", make_lookup("first"), token, {"outcome": NOT_FOUND}),
        ("Commit", make_fee("first", 1, attempt=1) | false_condition, token, failed),
        *(("Commit", make_fee("first", 10, attempt), token, failed) for attempt in (0, 1)),
        ("GetTransaction", make_lookup("first"), token, failed),
        ("Commit", make_fee("first", 100, attempt=2), token, committed),
        ("Commit", make_fee("first", 100, attempt=0) | false_condition, cluster.token, committed),
        ("Commit", make_fee("first", 1000, attempt=3), cluster.token, {"code": "already_exists"}),
        ("GetTransaction", make_lookup("first") | {"abortIfAbsent": True}, token, committed),
        ("Commit", make_fee("second", 10_000, attempt=0), token, committed),
        ("GetTransaction", make_lookup("third") | {"abortIfAbsent": True}, token, aborted),
        ("Commit", make_fee("third", 100_000, attempt=9), cluster.token, aborted),
    ]
    versions: dict[str, str] = {}
    for method, request, sender, expected in steps:
        response = call_method(cluster, method, request, sender, url=url)
        if not expected.items() <= response.items():
            yield f"{method} {request}: got {str(response)[:200]}; expected {expected}"
        elif (
            expected is committed
            and versions.setdefault(request["outcomeKey"], response["version"]) != response["version"]
        ):
            yield f"{method} {request}: got version {response['version']}; expected {versions[request['outcomeKey']]}"
    response = call_method(cluster, "Get", {"keys": [fee_key]}, token, url=url)
    if [record.get("value") for record in response.get("records", [])] != [{"integer": "10100"}]:
        yield f"Get {fee_key}: got {response}; expected 10100, the sum of one commit under each of two names"


def check_scan_options(cluster: Cluster) -> Iterator[str]:
    """Checks key ranges, the page limit and the expiry of a snapshot, on the 10,000 records under `PREFIX`many/."""
    prefix = PREFIX + "many/"
    request = {"prefix": prefix, "startKey": prefix + "20", "endKey": prefix + "21", "limit": 10_000}
    keys = [record["key"] for record in call_method(cluster, "Scan", request, cluster.token).get("records", [])]
    if keys != sorted(f"{prefix}{index}" for index in range(10_000) if str(index).startswith("20")):
        yield f"Scan {request}: got {len(keys)} keys from {keys[:1]} to {keys[-1:]}; expected those that begin with 20"
    page = call_method(cluster, "Scan", {"prefix": prefix}, cluster.token)
    if len(page.get("records", [])) != 1000:
        yield f"Scan without a limit: got {len(page.get('records', []))} records; expected 1000"
    for pause_s, expected_code in ((SNAPSHOT_EXPIRY_S - 10, None), (SNAPSHOT_EXPIRY_S + 10, "aborted")):
        time.sleep(pause_s)
        page = call_method(cluster, "Scan", {"prefix": prefix, "pageToken": page["nextPageToken"]}, cluster.token)
        if page.get("code") != expected_code:
            yield f"Scan after a pause of {pause_s} s: got {str(page)[:200]}; expected code {expected_code}"
            return


def check_contract(cluster: Cluster) -> Iterator[str]:
    """Yields a description of each reply that differs from the documented one."""
    reader = {"name": "audit", "role": "reader"}
    reader_token = create_token(cluster, reader)

    refused = make_put(PREFIX + "refused", "text")
    stored_values = {
        (PREFIX + "k" * 1024)[:1024]: "longest key",
        PREFIX + "largest": "v" * 8 * MIB,
        PREFIX + "Zoë \0 😀": 'Zoë \0 "😀" \\ \n',
        PREFIX + "empty": "",
    }
    many_puts = [make_put(f"{PREFIX}many/{index}", "text") for index in range(10_000)]
    commit_cases: list[tuple[str, Json, str]] = [
        *((f"put {key[:30]!r}", make_commit(make_put(key, text)), COMMITTED) for key, text in stored_values.items()),
        ("10,000 mutations", make_commit(*many_puts), COMMITTED),
        ("128-byte id", make_commit(make_add("maximum", 2**63 - 1), transaction_id="i" * 128), COMMITTED),
        ("changed request", make_commit(refused, transaction_id="i" * 128), "already_exists"),
        ("1,025-byte key", make_commit(refused, make_put((PREFIX + "k" * 1025)[:1025], "text")), INVALID),
        ("value over 8 MiB", make_commit(refused, make_put(PREFIX + "large", "v" * (8 * MIB + 1))), INVALID),
        ("10,001 mutations", make_commit(refused, *many_puts), INVALID),
        ("129-byte id", make_commit(refused, transaction_id="i" * 129), INVALID),
        ("no id", {"mutations": [refused]}, INVALID),
        ("two mutations of one key", make_commit(refused, refused), INVALID),
        ("unknown keyspace", make_commit(refused, make_put("west/key", "text")), INVALID),
        ("unknown field", make_commit(refused) | {"condition": []}, INVALID),
        ("add to text", make_commit(refused, make_add("empty", 1)), INVALID),
        ("add beyond 64 bits", make_commit(refused, make_add("maximum", 1)), INVALID),
    ]
    cases = [(name, "Commit", request, cluster.token, expected) for name, request, expected in commit_cases]
    cases += [
        ("Get over 16 MiB", "Get", {"keys": [PREFIX + "largest"] * 3}, cluster.token, INVALID),
        ("malformed page token", "Scan", {"prefix": PREFIX, "pageToken": "text"}, cluster.token, INVALID),
        ("unknown token", "Commit", make_commit(refused), "text", "unauthenticated"),
        ("write by a reader", "Commit", make_commit(refused), reader_token, "permission_denied"),
        ("drain by a reader", "SetDraining", {"site": "north", "isDraining": True}, reader_token, "permission_denied"),
    ]
    for name, method, request, token, expected in cases:
        response = call_method(cluster, method, request, token)
        if response.get("code", response.get("outcome")) != expected:
            yield f"{name}: got {str(response)[:200]}; expected {expected}"

    yield from check_transaction_names(cluster, cluster.token)
    yield from check_scan_options(cluster)

    expected_values: dict[str, Json | None] = {key: {"text": text} for key, text in stored_values.items()}
    expected_values |= {refused["key"]: None, PREFIX + "maximum": {"integer": str(2**63 - 1)}}
    for key, expected_value in expected_values.items():
        response = call_method(cluster, "Get", {"keys": [key]}, reader_token)
        if [record.get("value") for record in response.get("records", [])] != [expected_value]:
            yield f"Get {key[:30]!r}: got {str(response)[:200]}; expected {str(expected_value)[:100]}"

    call_method(cluster, "RevokeToken", {"name": reader["name"]}, cluster.token)
    time.sleep(1)
    if (response := call_method(cluster, "Get", {"keys": [PREFIX]}, reader_token)).get("code") != "unauthenticated":
        yield f"Get with a revoked token: got {response}; expected unauthenticated"
