"""A recording client of the public JSON API. It shares no code with the product's clients."""

import http.client
import json
import random
import ssl
import time
import uuid
from collections import deque
from pathlib import Path

from audit_history import (
    BROKEN,
    NO_REPLY,
    NOT_SENT,
    OK,
    OTHER_OUTCOME_KEY,
    REFUSALS,
    USED_ID_RESULTS,
    Call,
    Json,
    Recorder,
    get_time,
)

REQUEST_TIMEOUT_MS = 2000
# A node that sends nothing for this long has missed the request's timeout.
SOCKET_TIMEOUT_S = 5.0
NODE_BACKOFF_S = 2.0
# A node replies up to 50 ms before the timeout, so these often expire while the transaction is being prepared.
SHORT_TIMEOUTS_MS = range(5, 120)
RECENT_COMMIT_COUNT = 2000


def make_lookup(commit: Json) -> Json:
    return {"transactionId": commit["transactionId"], "key": commit["mutations"][0]["key"]}


class Cluster:
    """The contents of a client.json, and the nodes to avoid for now. Shared by all threads."""

    def __init__(self, config_path: Path, recorder: Recorder) -> None:
        config = json.loads(config_path.read_text())
        self.sites: dict[str, list[str]] = config["sites"]
        self.urls = [url for urls in self.sites.values() for url in urls]
        self.token: str = config["token"]
        self.tls_context = ssl.create_default_context(cafile=config_path.parent / config["ca_file"])
        self.recorder = recorder
        self.backoff_ends = dict.fromkeys(self.urls, 0.0)
        # The requests of the latest transactions, which other threads duplicate and look up.
        self.recent_commits: deque[Json] = deque(maxlen=RECENT_COMMIT_COUNT)


class Client:
    """One thread's connections. It prefers `home_urls`; a pinned client uses no other node."""

    def __init__(
        self, cluster: Cluster, home_urls: list[str], priority: str = "counter", is_pinned: bool = False
    ) -> None:
        self.cluster = cluster
        self._home_urls = home_urls
        self._priority = priority
        self._is_pinned = is_pinned
        self._connections: dict[str, http.client.HTTPSConnection] = {}
        self.is_read_back = False
        # The pause before each later page of a scan.
        self.page_delay_s = 0.0

    def close_connections(self) -> None:
        while self._connections:
            self._connections.popitem()[1].close()

    def send_request(self, method: str, request: Json, scan_id: str = "", timeout_ms: int = REQUEST_TIMEOUT_MS) -> Call:
        """Makes and records one attempt."""
        call = Call(uuid.uuid4().hex, method, self._choose_url(), request, get_time(), priority=self._priority)
        call.scan_id, call.is_read_back = scan_id, self.is_read_back
        if request.get("mutations"):
            self.cluster.recorder.append_entry(call)
        self._exchange_messages(call, timeout_ms)
        call.end = get_time()
        self.cluster.recorder.append_entry(call)
        if call.result not in (OK, *USED_ID_RESULTS, "resource_exhausted") and timeout_ms == REQUEST_TIMEOUT_MS:
            self.cluster.backoff_ends[call.url] = call.end + NODE_BACKOFF_S
        return call

    def retry_request(self, method: str, request: Json, deadline: float) -> Call:
        """Repeats the request until it has an outcome or its id is taken. Raises TimeoutError at `deadline`."""
        while (call := self.send_request(method, request)).result not in (
            OK,
            *USED_ID_RESULTS,
        ) and not call.is_type_error:
            if get_time() > deadline:
                raise TimeoutError(f"{method} {json.dumps(request)[:200]} failed with {call.result}: {call.response}")
            time.sleep(0.1)
        return call

    def commit_transaction(self, request: Json) -> None:
        """Sends up to four attempts. Abandons half of the refused transactions, and resends a tenth of the others."""
        self.cluster.recent_commits.append(request)
        for _ in range(4):
            is_short = self._priority == "counter" and random.random() < 0.05
            timeout_ms = random.choice(SHORT_TIMEOUTS_MS) if is_short else REQUEST_TIMEOUT_MS
            result = self.send_request("Commit", request, timeout_ms=timeout_ms).result
            if random.random() < (0.03 if result == OK else 0.3):
                self.send_request("GetTransaction", make_lookup(request))
            if random.random() < (0.9 if result == OK else 0.5 if result in REFUSALS else 0.0):
                return
            if result != OK:
                time.sleep(0.05)

    def scan_prefix(self, prefix: str, page_size: int, partition_count: int = 0) -> bool:
        """Reads all pages, each from any node, and one partition after another. Returns whether it read them all."""
        scan_id, request = uuid.uuid4().hex, {"prefix": prefix, "limit": page_size}
        if not partition_count:
            return self._read_pages(request, scan_id, "")
        call = self.send_request("Scan", request | {"partitionCount": partition_count}, scan_id)
        tokens = call.response.get("partitionTokens", [])
        return call.result == OK and all(self._read_pages(request, scan_id, token) for token in tokens)

    def search_prefix(self, prefix: str, page_size: int) -> None:
        """Reads single pages, each from its own snapshot, until the last one or an error."""
        request = {"prefix": prefix, "limit": page_size, "singlePage": True}
        while start_key := self.send_request("Scan", request, uuid.uuid4().hex).response.get("nextStartKey"):
            request = request | {"startKey": start_key}

    def _read_pages(self, request: Json, scan_id: str, page_token: str) -> bool:
        for _ in range(1000):
            call = self.send_request("Scan", request | {"pageToken": page_token}, scan_id)
            if call.result == OK:
                page_token = call.response.get("nextPageToken", "")
                if not page_token:
                    return True
                time.sleep(self.page_delay_s)
            elif not page_token or random.random() < 0.3:
                break
        return False

    def _choose_url(self) -> str:
        if self._is_pinned:
            return random.choice(self._home_urls)
        now, backoff_ends = get_time(), self.cluster.backoff_ends
        for urls in (self._home_urls, self.cluster.urls):
            if usable_urls := [url for url in urls if backoff_ends[url] < now]:
                return random.choice(usable_urls)
        return random.choice(self.cluster.urls)

    def _exchange_messages(self, call: Call, timeout_ms: int) -> None:
        service = "AdminService" if call.method == "GetStatus" else "RecordService"
        headers = {
            "Authorization": f"Bearer {self.cluster.token}",
            "Content-Type": "application/json",
            "Connect-Timeout-Ms": str(timeout_ms),
            "Twinstore-Priority": self._priority,
        }
        connection = self._connections.pop(call.url, None) or http.client.HTTPSConnection(
            call.url.removeprefix("https://"), timeout=SOCKET_TIMEOUT_S, context=self.cluster.tls_context
        )
        call.result = NOT_SENT
        try:
            if connection.sock is None:
                connection.connect()
            call.result = BROKEN
            connection.request("POST", f"/twinstore.v1.{service}/{call.method}", json.dumps(call.request), headers)
            reply = connection.getresponse()
            body = reply.read()
        except (OSError, http.client.HTTPException) as error:
            if call.result == BROKEN and isinstance(error, TimeoutError):
                call.result = NO_REPLY
            call.response = {"message": repr(error)}
            connection.close()
            return
        self._connections[call.url] = connection
        call.response = json.loads(body)
        call.result = OK if reply.status == 200 else call.response["code"]
        if call.result == "failed_precondition" and "under another outcome key" in call.response["message"]:
            call.result = OTHER_OUTCOME_KEY
        # A refusal counts only with the node's header. The audit reports a missing or surplus one as unexpected.
        has_header = reply.getheader("Twinstore-Not-Applied") == "true"
        if call.result in REFUSALS and not has_header:
            call.result += "_without_header"
        elif call.result not in REFUSALS and has_header and call.method == "Commit":
            call.result += "_with_header"
        call.has_retry_after = reply.getheader("Retry-After") is not None
