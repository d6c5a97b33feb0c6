"""Readers of the change feed, and checks of their pages against the transactions that the clients sent."""

import bisect
import copy
import itertools
import math
import re
import time
import uuid
from collections import defaultdict
from collections.abc import Callable, Iterator
from dataclasses import dataclass, field

from audit_client import Client, Cluster
from audit_history import OK, Call, History, Json, Transaction, get_time, group_transactions, read_history
from audit_hot_keys import HOT_MARKER
from audit_load import KEYSPACES, READ_BACK_TIMEOUT_S, Worker
from audit_records import Violation

FEED_PREFIXES = [*(f"{keyspace}/audit/" for keyspace in KEYSPACES), f"north{HOT_MARKER}{{0}}/"]
# The feed with this suffix in its id reads another feed's pages again after the last fault, so it may have expired.
REPLAY_SUFFIX = ".replay"
# A reader repeats an expired token for this long, to show whether the expiry was final.
EXPIRY_RETRY_S = 8
# docs/change-feed.md: a reader that has caught up is about 2 s behind.
FEED_LAG_S = 3
# After this long without a page, the feed waits for a disk that must be declared lost.
BLOCKED_S = 5


def is_expiry(call: Call) -> bool:
    return (call.method, call.result) == ("ReadChanges", "aborted") and "token has expired" in call.response["message"]


@dataclass
class FeedReader:
    """One feed's position. Its pages share `feed_id` as their `scan_id`. An expired feed restarts under a new id."""

    prefix: str
    token: str = ""
    feed_id: str = field(default_factory=lambda: uuid.uuid4().hex)
    restart_time: float = math.inf

    def read_page(self, client: Client) -> Call:
        call = client.send_request("ReadChanges", {"prefix": self.prefix, "token": self.token}, self.feed_id)
        if call.result == OK:
            self.token, self.restart_time = call.response["nextToken"], math.inf
        elif is_expiry(call) and call.end > self.restart_time:
            self.token, self.feed_id, self.restart_time = "", uuid.uuid4().hex, math.inf
        elif is_expiry(call):
            self.restart_time = min(self.restart_time, call.end + EXPIRY_RETRY_S)
        return call

    def follow_feed(self, client: Client) -> None:
        self.read_page(client)

    def read_until(self, client: Client, version: int, deadline: float, declare_lost: Callable[[], None]) -> None:
        last_page_time = get_time()
        while not is_expiry(call := self.read_page(client)):
            if call.result == OK:
                last_page_time = call.end
            elif call.result == "unavailable" and call.end > last_page_time + BLOCKED_S:
                declare_lost()
            if get_complete_version(call) >= version:
                return
            if get_time() > deadline:
                raise TimeoutError(f"the feed of {self.prefix} did not reach {version}: {str(call.response)[:200]}")
            time.sleep(0.2 if call.result != OK or call.response.get("isCaughtUp") else 0)


def make_feed_workers(cluster: Cluster) -> list[Worker]:
    """Returns a reader per prefix, which takes each page from any node."""
    priorities = ("counter", "batch", "report", "batch")
    return [
        (Client(cluster, cluster.urls, priority), [FeedReader(prefix).follow_feed], 0.2)
        for prefix, priority in zip(FEED_PREFIXES, priorities, strict=True)
    ]


def list_feeds(history: History) -> dict[str, list[Call]]:
    feeds = defaultdict(list)
    for call in history.calls:
        if call.method == "ReadChanges" and call.result == OK:
            feeds[call.scan_id].append(call)
    return feeds


def drain_feeds(cluster: Cluster, declare_lost: Callable[[], None] = lambda: None) -> None:
    """Reads each feed until it has the last transaction, and the first feed once more from its start."""
    history = read_history(cluster.recorder.path)
    last_version = max(entry.version for entry in group_transactions(history).values() if entry.is_committed)
    feeds = list(list_feeds(history).values())
    readers = [FeedReader(page.request["prefix"], page.response["nextToken"], page.scan_id) for *_, page in feeds]
    for page, *_ in feeds[:1]:
        readers.append(FeedReader(page.request["prefix"], page.response["nextToken"], page.scan_id + REPLAY_SUFFIX))
    client = Client(cluster, cluster.urls, "batch")
    client.is_read_back = True
    deadline = get_time() + READ_BACK_TIMEOUT_S
    for reader in readers:
        reader.read_until(client, last_version, deadline, declare_lost)
    client.close_connections()


def restore_stored_versions(pages: list[Call]) -> list[list[Json]]:
    """Returns each page's changes with stored versions: a sum that a later add supersedes shows its version minus 1."""
    page_changes: list[list[Json]] = [copy.deepcopy(page.response.get("changes", [])) for page in pages]
    complete_version = max(map(get_complete_version, pages))
    key_changes = defaultdict(list)
    for change in itertools.chain.from_iterable(page_changes):
        key_changes[change["record"]["key"]].append(change)
    for changes in key_changes.values():
        max_version = 0
        for change, following in itertools.zip_longest(changes, changes[1:]):
            shown_version = int(change["record"].get("version", 0))
            max_version = max(max_version, int(change["commitVersion"]), shown_version)
            if following:
                is_superseded = int(following["commitVersion"]) <= max_version
            else:
                # The feed may end before the superseding add.
                is_superseded = complete_version < max_version and shown_version < max_version
            if "delta" in change and is_superseded:
                change["record"]["version"] = str(shown_version + 1)
    return page_changes


def check_change(change: Json, mutation: Json, previous: Json | None) -> Iterator[str]:
    """Checks a change's record against its mutation, and against the key's previous change in the same feed."""
    record, commit_version = change["record"], int(change["commitVersion"])
    expected: Json = {"value": mutation.get("put"), "version": commit_version if "put" in mutation else 0}
    found = {"value": record.get("value"), "version": int(record.get("version", 0))}
    if change.get("delta") != mutation.get("add", {}).get("delta"):
        yield f"has the wrong delta for {mutation}"
    if previous:
        is_commutative = "add" in mutation and not mutation["add"].get("returnValue") and "delta" in previous
        previous_version = max(int(previous["commitVersion"]), int(previous["record"].get("version", 0)))
        if commit_version <= previous_version and not is_commutative:
            yield f"follows {previous}"
        if "add" in mutation:
            total = int(previous["record"].get("value", {}).get("integer", 0)) + int(mutation["add"]["delta"])
            expected = {"value": {"integer": str(total)}, "version": max(commit_version, previous_version)}
    if found != expected and (previous or "add" not in mutation):
        yield f"differs from {expected}"


def check_feed(pages: list[Call], first_page: Call, transactions: dict[str, Transaction]) -> Iterator[str]:
    """`first_page` started the feed."""
    prefix, start_version = first_page.request["prefix"], int(first_page.response.get("startVersion", 0))
    mutations = {
        (transaction.request["transactionId"], mutation["key"]): (transaction, mutation)
        for transaction in transactions.values()
        for mutation in transaction.request["mutations"]
        if mutation["key"].startswith(prefix)
    }
    page_indexes: dict[tuple[str, str], int] = {}
    last_changes: dict[str, Json] = {}
    complete_versions = [0]
    page_changes = restore_stored_versions(pages)
    for index, page in enumerate(pages):
        complete_versions.append(max(complete_versions[-1], get_complete_version(page)))
        for change in page_changes[index]:
            key, description = change["record"]["key"], f"page {page.id}: {change}"
            identity = (change.get("transactionId", ""), key)
            transaction, mutation = mutations.get(identity, (None, {}))
            if identity in page_indexes:
                yield f"{description} is repeated"
            elif not transaction or not (transaction.is_committed or transaction.is_unresolved):
                yield f"{description} is no mutation of a committed transaction under {prefix}"
            elif transaction.is_committed and transaction.version != int(change["commitVersion"]):
                yield f"{description} was acknowledged with version {transaction.version}"
            else:
                yield from (f"{description} {text}" for text in check_change(change, mutation, last_changes.get(key)))
            page_indexes.setdefault(identity, index)
            last_changes[key] = change
    for identity, (transaction, _) in mutations.items():
        if transaction.is_committed and (transaction.version > start_version or transaction.start > first_page.end):
            due_index = bisect.bisect_left(complete_versions, transaction.version) - 1
            if due_index < len(pages) and page_indexes.get(identity, math.inf) > due_index:
                claim = f"page {pages[due_index].id} is complete up to {complete_versions[due_index + 1]}"
                yield f"{claim} without {identity} of version {transaction.version}"


def list_in_sync_disks(call: Call, volume_id: int) -> set[str]:
    volumes = (volume for volume in call.response["volumes"] if volume.get("id", 0) == volume_id)
    return {
        replica["disk"]
        for replica in next(volumes).get("replicas", [])
        if replica.get("state") == "REPLICA_STATE_IN_SYNC"
    }


def get_complete_version(page: Call) -> int:
    return int(page.response.get("completeVersion", 0))


def check_expiry(history: History, pages: list[Call], expiry: Call, later_version: float) -> Iterator[Violation]:
    """An expiry must be final, and each copy that was in sync at the position must have been replaced or rebuilt.

    `later_version` is that of a transaction that began after the expiry.
    """
    description = f"ReadChanges {expiry.id} at {expiry.start:.3f} got '{expiry.response['message']}'"
    furthest_page = max(pages, key=get_complete_version)
    if get_complete_version(furthest_page) >= later_version:
        yield "change-feed", f"{description}, and the feed then continued"
        return
    if not (match := re.search(r"volume (\d+)", expiry.response["message"])):
        yield "change-feed", f"{description}, which names no volume"
        return
    position_time = furthest_page.start - FEED_LAG_S
    statuses = [call for call in history.calls if call.method == "GetStatus" and call.response.get("volumes")]
    before = [call for call in statuses if call.end < position_time][-1:] or statuses[:1]
    after = [call for call in statuses if call.start > expiry.end + EXPIRY_RETRY_S / 2][:1]
    damaged = " ".join(
        window.description
        for window in history.windows
        if re.match("command (wipe|rollback|corrupt)", window.description) and position_time < window.start < expiry.end
    )
    for first, last in zip(before, after, strict=False):
        kept_disks = list_in_sync_disks(first, int(match[1])) & list_in_sync_disks(last, int(match[1]))
        for disk in last.response["disks"]:
            targets = (
                "disk:" + disk["name"],
                "node:" + disk["node"],
                "group:" + disk["diskGroup"],
                "site:" + disk["site"],
            )
            if disk["name"] in kept_disks and not any(target in damaged for target in targets):
                yield "feed-retention", f"{description}, although {disk['name']} kept its copy"


def check_feeds(history: History, transactions: dict[str, Transaction]) -> Iterator[Violation]:
    feeds = list_feeds(history)
    for feed_id, pages in feeds.items():
        first_page = feeds[feed_id.removesuffix(REPLAY_SUFFIX)][0]
        yield from (("change-feed", evidence) for evidence in check_feed(pages, first_page, transactions))
    first_expiries = {(call.scan_id, call.request["token"]): call for call in history.calls[::-1] if is_expiry(call)}
    for (feed_id, _), call in first_expiries.items():
        if not feed_id.endswith(REPLAY_SUFFIX):
            versions = (
                entry.version for entry in transactions.values() if entry.is_committed and entry.start > call.end
            )
            yield from check_expiry(history, feeds[feed_id], call, min(versions, default=math.inf))
