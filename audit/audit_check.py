"""Checks a history against all promises."""

import itertools
from collections import Counter, defaultdict
from dataclasses import dataclass

from audit_feed import check_feeds, is_expiry
from audit_history import ALREADY_EXISTS, OK, REFUSALS, RESTORE, History, Json, group_transactions
from audit_hot_keys import HOT_MARKER
from audit_records import (
    check_accesses,
    check_outcomes,
    check_scans,
    get_staleness_s,
    list_accesses,
    list_complete_scans,
)
from audit_service import (
    MAX_GAP_S,
    check_durability,
    check_replies,
    count_keyspace_volumes,
    count_unexplained_labels,
    is_snapshot_refusal,
    list_written_volumes,
    measure_longest_gap,
)
from audit_shared_ids import check_shared_ids
from audit_status import check_status
from audit_versions import check_restores, check_version_order

# Above this many volumes, docs/architecture.md resolves a lost coordinator's transaction through its first participant.
MAX_NARROW_VOLUME_COUNT = 12


@dataclass
class Verdict:
    # Evidence by promise. Empty if all promises held.
    violations: dict[str, list[str]]
    figures: Json

    def format_text(self, name: str) -> str:
        lines = [f"{'FAIL' if self.violations else 'PASS'} {name}"]
        lines.append("  " + ", ".join(f"{key}={value}" for key, value in self.figures.items()))
        for promise, evidence in self.violations.items():
            lines.append(f"  {promise}: {len(evidence)} violations")
            lines += [f"    {line[:600]}" for line in evidence[:3]]
        return "\n".join(lines)


def check_history(history: History) -> Verdict:
    transactions = group_transactions(history)
    accesses = list_accesses(history, transactions)
    violations = defaultdict(list)
    for promise, evidence in (
        *check_outcomes(transactions),
        *check_accesses(accesses, transactions),
        *check_version_order(accesses, transactions),
        *check_scans(history),
        *check_replies(history),
        *check_durability(history, transactions),
        *check_status(history, transactions),
        *check_shared_ids(transactions),
        *check_feeds(history, transactions),
        *check_restores(history, accesses),
    ):
        violations[promise].append(evidence)
    gap_s, gap_start, volume = measure_longest_gap(history, transactions)
    if gap_s > MAX_GAP_S:
        violations["counter-gap"].append(f"volume {volume} committed nothing for {gap_s:.1f} s from {gap_start:.3f}")

    committed = [transaction for transaction in transactions.values() if transaction.is_committed]
    deferrable_results = Counter(call.result for call in history.calls if call.priority != "counter")
    scans = list_complete_scans(history)
    volume_counts = count_keyspace_volumes(history)
    wide = [
        entry
        for entry in transactions.values()
        if len(list_written_volumes(entry, volume_counts)) > MAX_NARROW_VOLUME_COUNT
    ]
    hot_writes = [access for access in accesses if access.is_write and HOT_MARKER in access.key]
    figures = {
        "calls": len(history.calls),
        "committed": len(committed),
        "single_site": sum(
            entry.replies[0].response.get("durability") != "DURABILITY_TWO_SITES" for entry in committed
        ),
        "single_site_unexplained": count_unexplained_labels(history, committed),
        "hot_committed": len({access.source for access in hot_writes}),
        "peak_key_writes_per_s": max(Counter((write.key, int(write.end)) for write in hot_writes).values(), default=0),
        "refused": sum(entry.is_refused for entry in transactions.values()),
        "resent": sum(len(entry.attempts) > 1 for entry in transactions.values()),
        "duplicated": sum(
            second.start < first.end
            for entry in transactions.values()
            for first, second in itertools.pairwise(entry.attempts)
        ),
        "lookups": sum(len(entry.lookups) for entry in transactions.values()),
        "wide_committed": sum(entry.is_committed for entry in wide),
        "wide_interrupted": sum(any(call.result not in {OK, *REFUSALS} for call in entry.attempts) for entry in wide),
        "reads": sum(not access.is_write for access in accesses),
        "scans": len(scans),
        "partitioned_scans": sum("partitionCount" in pages[0].request for pages in scans),
        "search_pages": sum("singlePage" in pages[0].request for pages in scans),
        "used_id_refusals": sum(call.result == ALREADY_EXISTS for call in history.calls),
        "feed_changes": sum(len(call.response.get("changes", [])) for call in history.calls),
        "feed_expiries": sum(map(is_expiry, history.calls)),
        "restored_records": sum(len(call.response["records"]) for call in history.calls if call.method == RESTORE),
        "snapshot_refusals": sum(map(is_snapshot_refusal, history.calls)),
        "counter_busy": sum(
            call.result == "resource_exhausted" and call.priority == "counter" for call in history.calls
        ),
        "deferrable_busy": deferrable_results["resource_exhausted"],
        "deferrable_deadline_exceeded": deferrable_results["deadline_exceeded"],
        "max_staleness_s": max(map(get_staleness_s, scans), default=0),
        "gap_s": round(gap_s, 1),
        "gap_start": round(gap_start, 1),
    }
    return Verdict(dict(violations), figures)
