// How attempts end, and what their replies may claim.
#include <gmock/gmock.h>

#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

class CommitLogAttempt : public CommitLogTest {
 protected:
  v1::Value read_unrecorded_value(const std::string& key) {
    v1::GetRequest request;
    request.add_keys(key);
    const auto response = get_scenario().wait_for_call<v1::GetResponse>(
        [&](auto done) { get_cluster().add_client(kSouth).get(request, {.timeout = 20s}, done); });
    return response.value().records(0).value();
  }

  // Returns a former owner of volume 1, which has missed a put and does not know that it was replaced.
  NodeId depose_owner() {
    EXPECT_TRUE(put_text("old"));
    wait_for_volume_logs();
    const NodeId owner = get_owner();
    isolate(owner);
    EXPECT_TRUE(put_text("new", kKey, &get_scenario().add_client(list_other_nodes(owner))));
    return owner;
  }

  // The scan starts after the reply to a transaction whose timestamp no owner has seen.
  void expect_scan_to_wait_for_decision(v1::ScanRequest request) {
    slow_down_timestamps();
    const NodeId coordinator = find_coordinator();
    const FaultId hold = hold_selected_messages(
        [](const Message& message) { return message.has_decision() || message.has_heartbeat(); });
    get_cluster().advance_timestamps(coordinator, 8ms);
    // The coordinator owns no volume in this range.
    request.set_start_key("north/");
    request.set_end_key("south/y");
    ASSERT_TRUE(commit_at(coordinator, make_increments("both", {kKey, "south/x"})));
    get_scenario().get_world().schedule(100ms, [this, hold] { get_network().remove_fault(hold); });
    Client& client = get_cluster().add_client(kSouth);
    const auto scan_page = [&] {
      return get_scenario()
          .wait_for_call<v1::ScanResponse>([&](auto done) { client.scan(request, {.timeout = 10s}, done); })
          .value();
    };
    v1::ScanResponse page = scan_page();
    if (request.partition_count() != 0) {
      request.clear_partition_count();
      request.set_page_token(page.partition_tokens(0));
      page = scan_page();
    }
    ASSERT_EQ(page.records_size(), 2);
    for (const v1::Record& record : page.records()) EXPECT_EQ(record.value().integer(), 5) << record.key();
  }
};

TEST_F(CommitLogAttempt, L4HolderKeepsItsLocksHoweverLongTheDecisionTakes) {
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(find_coordinator(), make_insert("first")));
  run_for(2min);
  EXPECT_FALSE(get_scenario().get(kKey, 1s));
  EXPECT_FALSE(wait_for_commit(start_commit(make_insert("second"), get_owner())));
  get_network().remove_fault(decisions);
  EXPECT_EQ(read_value().text(), "first");
}

TEST_F(CommitLogAttempt, L4LockThatArrivesAfterItsAbortIsReleased) {
  const FaultId locks = hold_messages(Message::kLock);
  EXPECT_FALSE(wait_for_commit(start_commit(make_insert("late"), find_coordinator(), 100ms)));
  run_for(100ms);
  get_network().remove_fault(locks);
  run_for(20ms);
  EXPECT_FALSE(get_scenario().get(kKey, 100ms));
  EXPECT_TRUE(commit_at(get_owner(), make_insert("second")));
}

TEST_F(CommitLogAttempt, L4SuccessorOfTheCoordinatorAbortsItsAttempts) {
  const NodeId coordinator = find_coordinator();
  drop_messages(Message::kVote, {coordinator});
  start_commit(make_insert("orphan"), coordinator, 100ms);
  run_for(20ms);
  cut_power({coordinator});
  EXPECT_TRUE(is_committed(wait_for_commit(start_commit(make_insert("second"), get_owner(), 10s))));
}

TEST_F(CommitLogAttempt, L5AppendedAttemptIsNotRefusedAtItsDeadline) {
  const NodeId coordinator = find_coordinator();
  const FaultId commits = hold_commits(coordinator);
  const auto response =
      wait_for_commit(start_single_call(make_increments("once", {kKey}), coordinator, 500ms));
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kDeadlineExceeded);
  run_for(2s);
  get_network().remove_fault(commits);
  EXPECT_EQ(read_unrecorded_value(kKey).integer(), 5);
}

// The node resends the transaction through another log, where it waits in vain for the first attempt's locks.
TEST_F(CommitLogAttempt, L5RefusalOfAResendIsNotReportedAsNotApplied) {
  const NodeId coordinator = find_coordinator();
  const FaultId commits = hold_commits(coordinator);
  const PendingCommit pending = start_single_call(make_increments("once", {kKey}), coordinator, 5s);
  run_for(20ms);
  ASSERT_TRUE(fail_owner(get_commit_log(coordinator)));
  const auto response = wait_for_commit(pending);
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kUnknown) << response.error().message;
  get_network().remove_fault(commits);
  EXPECT_EQ(read_unrecorded_value(kKey).integer(), 5);
}

// The node resends the abort through another log, which refuses it or fails its condition.
TEST_F(CommitLogAttempt, L5StoredAbortIsNotReportedAsNotApplied) {
  const NodeId coordinator = find_coordinator();
  v1::GetTransactionRequest abort;
  abort.set_transaction_id("aborted");
  abort.set_outcome_key(kKey);
  abort.set_abort_if_absent(true);
  const FaultId commits = hold_commits(coordinator);
  const PendingCommit pending = start_single_call(abort, coordinator, 5s);
  run_for(50ms);
  drop_messages(Message::kRead);
  ASSERT_TRUE(fail_owner(get_commit_log(coordinator)));
  get_network().remove_fault(commits);
  const auto response = wait_for_commit(pending);
  ASSERT_FALSE(response);
  EXPECT_EQ(response.error().code, ErrorCode::kUnknown) << response.error().message;
  EXPECT_THAT(response.error().message, testing::HasSubstr("did not answer the read"));
}

TEST_F(CommitLogAttempt, L6DeposedOwnerConfirmsNoCondition) {
  ASSERT_TRUE(put_text("old"));
  v1::CommitRequest request;
  add_condition(request, kKey, get_scenario().get(kKey).value().version());
  EXPECT_FALSE(wait_for_commit(start_commit(request, depose_owner())));
}

TEST_F(CommitLogAttempt, L6DeposedOwnerFailsNoCondition) {
  const NodeId former_owner = depose_owner();
  RecordingClient& client = get_scenario().add_client(list_other_nodes(former_owner));
  v1::CommitRequest request;
  add_condition(request, kKey, get_scenario().get(kKey, 3s, &client).value().version());
  EXPECT_FALSE(wait_for_commit(start_commit(request, former_owner)));
}

TEST_F(CommitLogAttempt, L6FailureWithAnIdIsFinal) {
  ASSERT_TRUE(put_text("present"));
  const v1::CommitRequest request = make_insert("failed");
  ASSERT_EQ(get_scenario().commit(request).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
  ASSERT_TRUE(fail_owner(1));
  v1::CommitRequest deletion;
  deletion.add_mutations()->set_key(kKey);
  deletion.mutable_mutations(0)->mutable_delete_();
  ASSERT_TRUE(is_committed(get_scenario().commit(deletion, 10s)));
  EXPECT_EQ(get_scenario().commit(request).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
}

TEST_F(CommitLogAttempt, L12OwnerSnapshotWaitsForEarlierLocks) { expect_scan_to_wait_for_decision({}); }

TEST_F(CommitLogAttempt, L12ReplicatedSnapshotWaitsForEarlierLocks) {
  v1::ScanRequest request;
  request.set_partition_count(1);
  expect_scan_to_wait_for_decision(request);
}

TEST_F(CommitLogAttempt, L12CloseRaisesTheClockBeforeItWaits) {
  const NodeId coordinator = find_coordinator();
  hold_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(coordinator, make_insert("undecided")));
  Message close;
  close.mutable_snapshot_step()->set_volume(1);
  close.mutable_snapshot_step()->set_snapshot_id(1);
  const Timestamp timestamp = get_cluster().get_machine(coordinator).get_wall_micros() + 60'000'000;
  close.mutable_snapshot_step()->set_timestamp(timestamp);
  get_cluster().get_node(get_owner()).handle_message(coordinator, close);
  EXPECT_GT(wait_for_commit(start_commit(make_insert("later", "north/y"), coordinator)).value().version(),
            timestamp);
}

// The adds are compatible when the younger one locks. The pin then makes the older one wait for it.
TEST_F(CommitLogAttempt, L12PinDoesNotDeadlockTwoAdds) {
  const NodeId coordinator = find_coordinator();
  const FaultId decisions = hold_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(coordinator, make_insert("holder")));
  std::vector<PendingCommit> commits;
  for (const std::string id : {"older", "younger"}) {
    v1::CommitRequest request = make_increments(id, {"north/sum"});
    add_put(request, "south/x", id);
    if (id == "older") add_put(request, kKey, id);
    commits.push_back(start_commit(request, coordinator));
    run_for(20ms);
  }
  get_cluster().add_client(kSouth).scan({}, {}, [](const auto&) {});
  run_for(20ms);
  get_network().remove_fault(decisions);
  run_for(200ms);
  for (const PendingCommit& commit : commits) EXPECT_TRUE(commit->has_value() && is_committed(**commit));
}

TEST_F(CommitLogAttempt, L14NodeWithoutItsLogForwardsCommits) {
  const NodeId node = find_coordinator();
  ASSERT_TRUE(fail_owner(get_commit_log(node)));
  run_for(1s);
  const auto forward_count = count_messages(&Message::has_forwarded_commit);
  EXPECT_TRUE(commit_at(node, make_increments("forwarded", {kKey})));
  EXPECT_EQ(*forward_count, 1);
  EXPECT_EQ(read_value().integer(), 5);
}

TEST_F(CommitLogAttempt, L14ForwardedCommitThatWasRefusedIsNotRunAgain) {
  const NodeId node = find_coordinator();
  ASSERT_TRUE(fail_owner(get_commit_log(node)));
  run_for(1s);
  const FaultId decisions = hold_messages(Message::kDecision);
  const uint64_t version =
      wait_for_commit(start_commit(make_insert("holder"), find_coordinator(1, kSouth))).value().version();
  const auto forwarded = std::make_shared<std::pair<PeerId, Message>>();
  get_network().add_observer([forwarded](PeerId, PeerId receiver, const Message& message) {
    if (message.forwarded_commit().has_plan()) *forwarded = {receiver, message};
  });
  v1::CommitRequest request = make_increments("refused", {"north/sum"});
  add_condition(request, kKey, version);
  const auto response = wait_for_commit(start_single_call(request, node, 300ms));
  ASSERT_FALSE(response);
  ASSERT_EQ(response.error().code, ErrorCode::kResourceExhausted);
  get_network().remove_fault(decisions);
  run_for(1s);
  // The second duplicate arrives after the log has dropped the result.
  for (const Duration delay : {0s, 70s}) {
    run_for(delay);
    Message duplicate = forwarded->second;
    get_cluster().get_node(forwarded->first).handle_message(node, duplicate);
    run_for(1s);
    EXPECT_EQ(read_unrecorded_value("north/sum").kind_case(), v1::Value::KIND_NOT_SET);
  }
}

// Nothing waits for the node, because its log is owned by the others.
TEST_F(CommitLogAttempt, L14NodeThatNeverReturnsBlocksNoTakeover) {
  ASSERT_TRUE(put_text("before"));
  cut_power({find_coordinator(1, kSouth)});
  run_for(5s);
  ASSERT_TRUE(fail_owner(1));
  EXPECT_EQ(get_scenario().get(kKey, 3s).value().value().text(), "before");
}

TEST_F(CommitLogAttempt, RefusalOfAForwardedCommitPrecedesAShortDeadline) {
  const NodeId node = find_coordinator();
  ASSERT_TRUE(fail_owner(get_commit_log(node)));
  run_for(1s);
  const FaultId locks = hold_messages(Message::kLock);
  get_network().add_fault({.sources = get_cluster().list_peers(),
                           .targets = {node},
                           .selector = [](const Message& message) { return message.has_commit_result(); },
                           .extra_latency = 5ms});
  for (Duration timeout = 80ms; timeout < 100ms; timeout += 1ms) {
    const auto response = wait_for_commit(
        start_single_call(make_increments("short", {"north/sum", "south/sum"}), node, timeout));
    ASSERT_FALSE(response);
    EXPECT_FALSE(is_outcome_unknown(response.error())) << response.error().message;
  }
  get_network().remove_fault(locks);
}

}  // namespace
}  // namespace twinstore::sim
