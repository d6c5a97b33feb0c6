"""Runs the audit's short scenario, then corrupts its history once per kind of anomaly that the checker must find."""

import dataclasses
import os
import tempfile
import unittest
from pathlib import Path

from audit_check import check_history
from audit_feed import check_change, list_feeds, restore_stored_versions
from audit_history import (
    ALREADY_EXISTS,
    NO_REPLY,
    OK,
    OTHER_OUTCOME_KEY,
    RESTORE,
    Call,
    Json,
    Transaction,
    Window,
    group_transactions,
    read_history,
)
from audit_hot_keys import MIXED_SUFFIX, list_linked_keys
from audit_load import BANK_PREFIX, LEDGER_KEY, make_put
from audit_records import list_complete_scans
from audit_service import STATUS_GRACE_S, check_durability, hash_key
from audit_shared_ids import check_shared_ids
from audit_status import list_status_calls
from run import parse_options, run_scenario


class AuditTest(unittest.TestCase):
    history_path: Path

    @classmethod
    def setUpClass(cls) -> None:
        directory = Path(cls.enterClassContext(tempfile.TemporaryDirectory())) / "short"
        options = parse_options(["--lab-binary", os.environ["TWINSTORE_LAB"], "--keep", "--offices", "3"])
        verdict = run_scenario("short", 1, 0, directory, options)
        if verdict.violations:
            raise AssertionError(verdict.format_text("short"))
        cls.history_path = directory / "history.jsonl"

    def setUp(self) -> None:
        self.history = read_history(self.history_path)
        self.committed = [entry for entry in group_transactions(self.history).values() if entry.is_committed]

    def assert_violated(self, promise: str) -> None:
        self.history.calls.sort(key=lambda call: call.start)
        self.assertIn(promise, check_history(self.history).violations)

    def append_call(self, method: str, request: Json, response: Json, result: str = OK) -> Call:
        """Appends a call that starts after the last one."""
        last_call = self.history.calls[-1]
        start = last_call.end + 0.001
        call = Call(f"appended-{start}", method, last_call.url, request, start, start + 0.001, result, response)
        self.history.calls.append(call)
        return call

    def find_transaction(self, key_part: str) -> tuple[Transaction, Json]:
        return next(
            (transaction, mutation)
            for transaction in self.committed
            for mutation in transaction.request["mutations"]
            if key_part in mutation["key"]
        )

    def find_read_back(self, key: str) -> Json:
        calls = (call for call in self.history.calls if call.is_read_back and call.method == "Get")
        record: Json = next(
            record for call in calls for record in call.response.get("records", []) if record["key"] == key
        )
        return record

    def find_bank_page(self) -> list[Json]:
        pages = next(
            pages
            for pages in reversed(list_complete_scans(self.history))
            if pages[0].request["prefix"] == BANK_PREFIX
            and not {"partitionCount", "singlePage"} & pages[0].request.keys()
        )
        records: list[Json] = pages[0].response["records"]
        return records

    def test_key_hash_matches_xxh64(self) -> None:
        self.assertEqual(hash_key(""), 0xEF46DB3751D8E999)
        self.assertEqual(hash_key("north/audit/r/0123456789abcdef"), 0xA257CD41F4282808)

    def test_lost_write(self) -> None:
        record = self.find_read_back(self.find_transaction("/audit/r/")[1]["key"])
        del record["value"], record["version"]
        self.assert_violated("no-lost-write")

    def test_stale_read(self) -> None:
        key = "north/audit/register/0"
        reads = (call for call in self.history.calls if call.request == {"keys": [key]} and call.result == OK)
        self.append_call("Get", {"keys": [key]}, next(reads).response)
        self.assert_violated("linearizable")

    def test_read_of_deleted_record(self) -> None:
        key = "north/audit/deleted"
        for version, mutation in (("1", make_put(key, "text")), ("2", {"key": key, "delete": {}})):
            request = {"transactionId": version, "mutations": [mutation]}
            self.append_call("Commit", request, {"outcome": "OUTCOME_COMMITTED", "version": version})
        self.append_call("Get", {}, {"records": [{"key": key, "version": "1", "value": {"text": "text"}}]})
        self.assert_violated("linearizable")

    def test_changed_value(self) -> None:
        self.find_read_back(self.find_transaction("/register/")[1]["key"])["value"] = {"text": "other"}
        self.assert_violated("single-history")

    def test_add_applied_twice(self) -> None:
        value = self.find_read_back(LEDGER_KEY)["value"]
        value["integer"] = str(int(value["integer"]) + 1)
        self.assert_violated("exactly-once")

    def test_resend_with_new_version(self) -> None:
        transaction = self.committed[0]
        self.append_call("Commit", transaction.request, transaction.replies[0].response | {"version": "1"})
        self.assert_violated("exactly-once")

    def test_refused_write_applied(self) -> None:
        for attempt in self.find_transaction("/audit/r/")[0].attempts:
            attempt.result = "unavailable"
        self.assert_violated("refused-not-applied")

    def test_write_skew(self) -> None:
        keys = ["north/audit/left", "south/audit/right"]
        conditions = [{"key": key, "version": "0"} for key in keys]
        for key in keys:
            request = {"transactionId": key, "conditions": conditions, "mutations": [make_put(key, key)]}
            call = self.append_call("Commit", request, {"outcome": "OUTCOME_COMMITTED", "version": "1"})
        call.start = self.history.calls[-2].start
        self.assert_violated("serializable")

    def test_serial_order_against_real_time(self) -> None:
        """A slow transaction precedes the first write and follows the second, although the first ended earlier."""
        keys = ["north/audit/left", "south/audit/right"]
        outcome = {"outcome": "OUTCOME_COMMITTED", "version": "1"}
        first, _ = (
            self.append_call("Commit", {"transactionId": key, "mutations": [make_put(key, key)]}, outcome)
            for key in keys
        )
        conditions = [{"key": keys[0], "version": "0"}, {"key": keys[1], "version": "1"}]
        self.append_call("Commit", {"conditions": conditions}, outcome).start = first.start
        self.assert_violated("serializable")

    def test_scan_without_one_account(self) -> None:
        del self.find_bank_page()[0]
        self.assert_violated("consistent-scan")

    def test_scan_out_of_order(self) -> None:
        self.find_bank_page().reverse()
        self.assert_violated("consistent-scan")

    def test_record_in_two_partitions(self) -> None:
        request = {"prefix": "north/audit/partitioned/"}
        page = {"records": [{"key": "north/audit/partitioned/0"}]}
        calls = [self.append_call("Scan", request | {"partitionCount": 2}, {"partitionTokens": ["a", "b"]})]
        calls += [self.append_call("Scan", request | {"pageToken": token}, page) for token in "ab"]
        for call in calls:
            call.scan_id = "partitioned"
        self.assert_violated("consistent-scan")

    def test_scan_with_partly_deleted_linked_keys(self) -> None:
        records = [{"key": key, "version": "1"} for key in list_linked_keys("state/audit/torn")[1:]]
        self.append_call("Scan", {"prefix": "state/audit/torn/"}, {"records": records}).scan_id = "torn"
        self.assert_violated("consistent-scan")

    def test_later_page_repeats_the_staleness(self) -> None:
        request = {"prefix": "state/audit/empty/"}
        first = self.append_call(
            "Scan", request | {"partitionCount": 1}, {"partitionTokens": ["a"], "stalenessMs": "1"}
        )
        later = self.append_call("Scan", request | {"pageToken": "a"}, {"stalenessMs": "1"})
        first.scan_id = later.scan_id = "pages"
        later.start, later.end = later.start + 5, later.end + 5
        self.assert_violated("consistent-scan")

    def append_put_add_and_read(self, read_version: str, read_value: str) -> None:
        key = f"state/audit{MIXED_SUFFIX}"
        for version, operation in (("1", {"put": {"integer": "10"}}), ("2", {"add": {"delta": "5"}})):
            request = {"transactionId": version, "mutations": [{"key": key} | operation]}
            self.append_call("Commit", request, {"outcome": "OUTCOME_COMMITTED", "version": version})
        record = {"key": key, "version": read_version, "value": {"integer": read_value}}
        self.append_call("Get", {}, {"records": [record]})

    def test_add_applied_to_overwritten_value(self) -> None:
        self.append_put_add_and_read("2", "5")
        self.assert_violated("single-history")

    def test_read_without_acknowledged_add(self) -> None:
        self.append_put_add_and_read("1", "10")
        self.assert_violated("linearizable")

    def test_two_sites_label_while_site_is_down(self) -> None:
        for transaction in self.committed:
            transaction.replies[0].response["durability"] = "DURABILITY_TWO_SITES"
        self.assert_violated("durability-label")

    def test_resend_changes_durability(self) -> None:
        transaction = self.committed[0]
        response = transaction.replies[0].response | {"durability": "DURABILITY_TWO_DISK_GROUPS"}
        self.append_call("Commit", transaction.request, response)
        self.history.windows.clear()
        self.assert_violated("durability-label")

    def test_resend_changes_durability_that_was_reported_before_a_site_failure(self) -> None:
        failure = next(window for window in self.history.windows if window.is_single_site)
        transaction = self.committed[0]
        first_reply = transaction.replies[0]
        start = min(self.history.calls[0].start, failure.start) - 2 * STATUS_GRACE_S
        request = transaction.request | {"transactionId": "early"}
        self.history.calls.insert(0, dataclasses.replace(first_reply, request=request, start=start, end=start + 0.001))
        resend = self.append_call("Commit", request, dict(first_reply.response))
        self.assertEqual(list(check_durability(self.history, group_transactions(self.history))), [])
        labels = {"DURABILITY_TWO_SITES", "DURABILITY_TWO_DISK_GROUPS"}
        [resend.response["durability"]] = labels - {first_reply.response["durability"]}
        self.assertEqual(len(list(check_durability(self.history, group_transactions(self.history)))), 1)

    def test_gap_over_30_seconds(self) -> None:
        middle = self.history.calls[len(self.history.calls) // 2].start
        for call in self.history.calls:
            call.start, call.end = (time + 31 * (time > middle) for time in (call.start, call.end))
        self.assert_violated("counter-gap")

    def test_silent_timeout(self) -> None:
        self.append_call("Get", {}, {}, NO_REPLY)
        self.assert_violated("explicit-refusal")

    def test_status_counts_failed_disk(self) -> None:
        self.history.windows.append(Window("unreported failure", 0, down_disks=["north-01-d01"]))
        self.assert_violated("honest-status")

    def test_unresolved_outcome(self) -> None:
        transaction = self.committed[0]
        request = transaction.request | {"transactionId": "unresolved"}
        self.history.calls.append(dataclasses.replace(transaction.attempts[0], request=request, result="unknown"))
        self.assert_violated("complete")

    def find_change(self, key_part: str, skip_count: int = 0) -> tuple[list[Call], Call, Json]:
        """Returns a feed, one of its pages, and a change in that page."""
        return [
            (pages, page, change)
            for pages in list_feeds(self.history).values()
            for page in pages
            for change in page.response.get("changes", [])
            if key_part in change["record"]["key"]
        ][skip_count]

    def test_feed_omits_change(self) -> None:
        _, page, change = self.find_change("/audit/r/", 50)
        page.response["changes"].remove(change)
        self.assert_violated("change-feed")

    def test_feed_repeats_change(self) -> None:
        pages, _, change = self.find_change("/audit/r/")
        pages[-1].response.setdefault("changes", []).append(change)
        self.assert_violated("change-feed")

    def test_feed_complete_version_too_high(self) -> None:
        pages, _, change = self.find_change("/audit/r/", 50)
        pages[0].response["completeVersion"] = change["commitVersion"]
        self.assert_violated("change-feed")

    def test_feed_reorders_one_key(self) -> None:
        first, second = (self.find_change("north/audit/register/0", index)[2] for index in (0, 1))
        for name in list(first):
            first[name], second[name] = second[name], first[name]
        self.assert_violated("change-feed")

    def test_feed_has_wrong_sum(self) -> None:
        self.find_change(LEDGER_KEY, 5)[2]["record"]["value"] = {"integer": "0"}
        self.assert_violated("change-feed")

    def test_only_a_superseded_sum_shows_a_lower_version(self) -> None:
        def list_violations(shown_version: int, next_commit_version: int | None, complete_version: int) -> list[str]:
            versions = [(10, 10), (20, shown_version)]
            if next_commit_version:
                versions.append((next_commit_version, max(20, next_commit_version)))
            changes = [
                {
                    "record": {"key": "sum", "version": str(version), "value": {"integer": str(index)}},
                    "commitVersion": str(commit_version),
                    "delta": "1",
                }
                for index, (commit_version, version) in enumerate(versions)
            ]
            response = {"changes": changes, "completeVersion": str(complete_version)}
            (stored,) = restore_stored_versions([dataclasses.replace(self.history.calls[0], response=response)])
            return list(check_change(stored[1], {"add": {"delta": "1"}}, stored[0]))

        for next_commit_version, complete_version, expected_versions in (
            (15, 30, [19]),
            (25, 30, [20]),
            (None, 30, [20]),
            (None, 12, [19, 20]),
        ):
            accepted_versions = [
                version
                for version in range(17, 23)
                if not list_violations(version, next_commit_version, complete_version)
            ]
            self.assertEqual(accepted_versions, expected_versions)

    def test_feed_has_uncommitted_change(self) -> None:
        _, page, change = self.find_change("/audit/r/")
        page.response["changes"].append(change | {"transactionId": "unsent"})
        self.assert_violated("change-feed")

    def expire_page(self, page_index: int) -> list[Call]:
        """Adds an expiry just before a page of the first feed. Returns that page and the later ones."""
        pages = next(iter(list_feeds(self.history).values()))[page_index:]
        volume_id = list_status_calls(self.history)[0].response["volumes"][0].get("id", 0)
        response, start = {"message": f"token has expired: volume {volume_id}"}, pages[0].start - 0.001
        self.history.calls.append(
            dataclasses.replace(pages[0], start=start, end=start, result="aborted", response=response)
        )
        return pages

    def test_feed_expiry_is_not_final(self) -> None:
        self.expire_page(5)
        self.assert_violated("change-feed")

    def test_feed_expires_although_copy_is_kept(self) -> None:
        feed = next(iter(list_feeds(self.history).values()))
        first_status = list_status_calls(self.history)[0]
        for page in self.expire_page(
            next(index for index, page in enumerate(feed) if page.start > first_status.end + 5) + 1
        ):
            page.result = "unavailable"
        for call in list_status_calls(self.history):
            call.response = first_status.response
        self.assert_violated("feed-retention")

    def test_shared_id_commits_twice(self) -> None:
        for text in ("first", "second"):
            request = {"transactionId": "shared-twice", "mutations": [make_put(f"north/audit/{text}", text)]}
            self.append_call("Commit", request, {"outcome": "OUTCOME_COMMITTED", "version": "1"})
        self.assert_violated("exactly-once")

    def test_outcome_key_commits_twice(self) -> None:
        for keyspace in ("north", "south"):
            mutations = [make_put(f"{keyspace}/audit/named", keyspace)]
            request = {"transactionId": "shared-named", "outcomeKey": "state/audit/office1", "mutations": mutations}
            self.append_call("Commit", request, {"outcome": "OUTCOME_COMMITTED", "version": "1"})
        self.assert_violated("exactly-once")

    def test_unused_id_is_refused(self) -> None:
        request = {"transactionId": "unused", "mutations": [make_put("north/audit/unused", "unused")]}
        self.append_call("Commit", request, {}, ALREADY_EXISTS)
        self.assert_violated("exactly-once")

    def append_rival_and_refusal(self, rival_result: str, rival_key: str) -> None:
        """Appends two requests that share the name `north/`. The second is refused for another outcome key."""
        for text, outcome_key in (("rival", rival_key), ("refused", "north/audit/office1")):
            request = {
                "transactionId": "shared-refused",
                "outcomeKey": outcome_key,
                "usesKeyspaceNames": True,
                "mutations": [make_put(f"north/audit/{text}", text)],
            }
            self.append_call("Commit", request, {}, rival_result if text == "rival" else OTHER_OUTCOME_KEY)

    def assert_refusal_is_reported(self) -> None:
        violations = [text for _, text in check_shared_ids(group_transactions(self.history))]
        self.assertEqual(1, sum(f"got {OTHER_OUTCOME_KEY}, but no other request" in text for text in violations))

    def test_refused_request_is_no_rival(self) -> None:
        self.append_rival_and_refusal("resource_exhausted", "north/audit/office2")
        self.assert_refusal_is_reported()

    def test_other_outcome_key_needs_another_key(self) -> None:
        self.append_rival_and_refusal(NO_REPLY, "north/audit/office1")
        self.assert_refusal_is_reported()

    def test_refusal_without_header(self) -> None:
        self.append_call("Get", {}, {}, "unavailable_without_header")
        self.assert_violated("explicit-refusal")

    def test_search_page_skips_record(self) -> None:
        pages = (call for call in reversed(self.history.calls) if call.response.get("nextStartKey"))
        page = next(page for page in pages if page.request["prefix"] == BANK_PREFIX)
        del page.response["records"][-1]
        self.assertTrue({"linearizable", "consistent-scan"} & check_history(self.history).violations.keys())

    def test_restored_moment(self) -> None:
        last_version = max(transaction.version for transaction in self.committed)
        pages = (call for call in self.history.calls if call.is_read_back and call.method == "Scan")
        records = [record for page in pages for record in page.response.get("records", [])]
        call = self.append_call(RESTORE, {"at": last_version}, {"records": records})
        self.assertEqual(check_history(self.history).violations, {})
        call.request["at"] = max(int(record["version"]) for record in records) - 1
        self.assert_violated("restored-moment")

    def test_status_counts_failed_commit_log_copy(self) -> None:
        status = list_status_calls(self.history)[0].response
        status["commitLogs"][0]["replicas"].pop()
        status["commitLogs"][0]["healthyCopies"] = len(status["commitLogs"][0]["replicas"]) + 1
        self.assert_violated("honest-status")

    def test_status_ignores_weakest_commit_log(self) -> None:
        list_status_calls(self.history)[0].response["commitLogs"][0]["survivableFailureCount"] = 0
        self.assert_violated("honest-status")

    def test_slow_node_is_not_named(self) -> None:
        self.history.windows.append(Window("unreported delay", 0, slow_node="north-01"))
        self.assert_violated("slow-node")

    def test_status_claims_service_while_writes_fail(self) -> None:
        request = {"transactionId": "failing", "mutations": [make_put("north/audit/failing", "failing")]}
        calls = [self.append_call("Commit", request, {}, "unavailable") for _ in range(3)]
        calls.append(self.append_call("GetStatus", {}, {"counters": {"state": "SERVICE_STATE_SERVED"}}))
        for call, delay_s in zip(calls, (10, 10, 10, 12), strict=True):
            call.start, call.end = call.start + delay_s, call.end + delay_s
        self.assert_violated("counter-status")

    def test_status_claims_outage_while_writes_commit(self) -> None:
        for call in list_status_calls(self.history):
            call.response["counters"]["state"] = "SERVICE_STATE_STOPPED"
        self.assert_violated("counter-status")


if __name__ == "__main__":
    unittest.main()
