// The sequences about transactions in the table of journal/decisions/protocol-rules.md.
#include "node/node.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class TransactionCounterexample : public ScenarioTest {
 protected:
  // The faults select the commit log of the node that receives a request.
  void SetUp() override { start_cluster({.copies_per_site = 1, .commit_limits = {.max_partner_bytes = 0}}); }

  // Messages between it and the owners cross the network, so that faults affect them.
  NodeId find_node_without_ownership() {
    for (const NodeId node : get_cluster().list_nodes()) {
      if (node != get_owner(1) && node != get_owner(2) && node != get_owner(3)) return node;
    }
    throw std::logic_error("every node owns a volume");
  }

  void expect_single_increments() {
    for (const std::string& key : counters) EXPECT_EQ(read_value(key).integer(), 5) << key;
  }

  const std::vector<std::string> counters = {"north/c", "south/c", "state/c"};
};

TEST_F(TransactionCounterexample, C6ResendWaitsForAnAppendedAttempt) {
  const v1::CommitRequest request = make_increments("once", counters);
  const NodeId coordinator = find_node_without_ownership();
  const FaultId commits = hold_commits(coordinator);
  EXPECT_FALSE(wait_for_commit(start_commit(request, coordinator, 200ms)));
  const PendingCommit resend = start_commit(request, get_owner());
  run_for(1s);
  EXPECT_FALSE(resend->has_value());
  get_network().remove_fault(commits);
  EXPECT_TRUE(is_committed(wait_for_commit(resend)));
  expect_single_increments();
}

TEST_F(TransactionCounterexample, C6ResendOfAConditionalTransactionIsNotReportedFailed) {
  v1::CommitRequest request = make_put("conditional", kKey, "x");
  add_condition(request, "south/y", 0);
  add_put(request, "south/y", "y");
  const NodeId coordinator = find_node_without_ownership();
  const FaultId commits = hold_commits(coordinator);
  EXPECT_FALSE(wait_for_commit(start_commit(request, coordinator, 200ms)));
  get_network().remove_fault(commits);
  run_for(2s);
  ASSERT_EQ(read_value("south/y").text(), "y");
  EXPECT_TRUE(is_committed(wait_for_commit(start_commit(request, get_owner()))));
}

// The vote is lost, and another transaction queues for the key before the coordinator asks again.
TEST_F(TransactionCounterexample, C6RepeatedVoteOfAHolderIsNotARefusal) {
  const NodeId coordinator = find_node_without_ownership();
  const FaultId votes = drop_messages(Message::kVote, {coordinator});
  const PendingCommit first = start_commit(make_put("first", kKey, "first"), coordinator, 600ms);
  run_for(50ms);
  v1::CommitRequest blocker = make_put("blocker", kKey, "blocker");
  add_put(blocker, "south/y", "y");
  drop_messages(Message::kLock, {get_owner(2)});
  start_commit(blocker, get_owner());
  run_for(50ms);
  get_network().remove_fault(votes);
  EXPECT_TRUE(is_committed(wait_for_commit(first)));
}

TEST_F(TransactionCounterexample, C7RecordIsKeptUntilEveryParticipantHasLoggedIt) {
  const DiskId lagging_owner = get_owner(2);
  const FaultId decisions = drop_messages(Message::kDecision, {lagging_owner});
  EXPECT_TRUE(is_committed(
      wait_for_commit(start_commit(make_increments("kept", counters), find_node_without_ownership()))));
  // Long enough for many releases and checkpoints.
  run_for(10s);
  cut_power({lagging_owner});
  get_network().remove_fault(decisions);
  expect_single_increments();
}

TEST_F(TransactionCounterexample, C7LockAndDecisionThatArriveAfterTheReleaseApplyNothing) {
  const auto messages = std::make_shared<std::vector<std::pair<PeerId, Message>>>();
  get_network().add_observer([messages](PeerId, PeerId receiver, const Message& message) {
    if ((message.has_lock() || message.has_decision()) && messages->size() < 6)
      messages->emplace_back(receiver, message);
  });
  const NodeId coordinator = find_node_without_ownership();
  EXPECT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("old", counters), coordinator))));
  run_for(10s);
  ASSERT_EQ(messages->size(), 6U);
  const auto vote_count = count_messages(&Message::has_vote);
  for (auto& [receiver, message] : *messages) {
    // As in a volume that stores no outcome, only the record's timestamp shows that it was applied.
    if (message.lock().volume() == 2) message.mutable_lock()->clear_outcome_suffixes();
    get_cluster().get_node(receiver).handle_message(coordinator, message);
    run_for(10ms);
  }
  run_for(3s);
  EXPECT_EQ(*vote_count, 3);
  expect_single_increments();
}

TEST_F(TransactionCounterexample, C8aConditionsPreventWriteSkew) {
  v1::CommitRequest first = make_put("first", "south/y", "first");
  add_condition(first, kKey, 0);
  v1::CommitRequest second = make_put("second", kKey, "second");
  add_condition(second, "south/y", 0);
  // Each checks its condition before the other's write arrives.
  const FaultId delay = hold_messages(Message::kLock);
  const PendingCommit first_result = start_commit(first, get_owner(1));
  const PendingCommit second_result = start_commit(second, get_owner(2));
  run_for(50ms);
  get_network().remove_fault(delay);
  EXPECT_NE(is_committed(wait_for_commit(first_result)), is_committed(wait_for_commit(second_result)));
}

TEST_F(TransactionCounterexample, C8bReadWaitsForAnEarlierAdd) {
  const NodeId coordinator = find_node_without_ownership();
  const FaultId decisions =
      hold_selected_messages([log = get_commit_log(coordinator)](const Message& message) {
        return message.decision().log() == log;
      });
  EXPECT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("earlier", counters), coordinator))));
  EXPECT_TRUE(is_committed(
      wait_for_commit(start_commit(make_increments("later", {counters[0]}), get_owner(), 200ms))));
  EXPECT_FALSE(get_scenario().get(counters[0], 200ms));
  get_network().remove_fault(decisions);
  EXPECT_EQ(read_value(counters[0]).integer(), 10);
}

TEST_F(TransactionCounterexample, C8cOverlappingAddsReturnDistinctValues) {
  std::vector<PendingCommit> commits;
  for (const NodeId node : get_cluster().list_nodes()) {
    v1::CommitRequest request =
        make_put(fmt::format("number-{}", node), fmt::format("south/{}", node), "holder");
    add_increment(request, counters[0], 1, true);
    commits.push_back(start_commit(request, node));
  }
  std::set<int64_t> values;
  for (const PendingCommit& commit : commits)
    values.insert(wait_for_commit(commit).value().results(0).value());
  EXPECT_EQ(values, (std::set<int64_t>{1, 2, 3, 4, 5, 6}));
}

// The workload checks that the accounts total zero in every scan.
TEST_F(TransactionCounterexample, C8dSlowClockDoesNotTearASnapshot) {
  for (const NodeId node : get_cluster().list_nodes(kSouth))
    get_cluster().get_machine(node).set_wall_clock_skew(-10min);
  start_workload(
      {.client_count = 8, .key_count = 2, .max_think_time = 10ms, .transfer_weight = 20, .scan_weight = 10});
  run_for(3s);
  EXPECT_GT(std::ranges::count(get_scenario().get_history().get_operations(), Operation::Kind::kSnapshot,
                               &Operation::kind),
            20);
}

class SnapshotOfAddsTest : public ScenarioTest, public testing::WithParamInterface<uint32_t> {};
// The partition count selects an owner snapshot or a replicated one.
INSTANTIATE_TEST_SUITE_P(Partitions, SnapshotOfAddsTest, testing::Values(0, 1));

// The first add has a version above the snapshot's. The second begins after it was acknowledged, on a slow
// clock.
TEST_P(SnapshotOfAddsTest, C8eSnapshotHoldsNoAddWithoutAnEarlierOne) {
  // A partner would decide the first add in the slow node's site, and so advance that node's clock.
  start_cluster({.copies_per_site = 1, .commit_limits = {.max_partner_bytes = 0}});
  slow_down_timestamps();
  const NodeId slow_node = get_owner(1);
  const NodeId fast_node = get_owner(2) == 4 ? 5 : 4;
  const FaultId heartbeats = hold_messages(Message::kHeartbeat);
  get_cluster().advance_timestamps(get_owner(2), 8ms);
  get_cluster().advance_timestamps(fast_node, 8ms);
  const FaultId closes = hold_selected_messages([](const Message& message) {
    return message.snapshot_step().timestamp() != 0 ||
           message.owner_scan_request().kind() == wire::OwnerScanRequest::KIND_CLOSE;
  });
  const FaultId decisions = hold_selected_messages(
      [log = get_commit_log(fast_node)](const Message& message) { return message.decision().log() == log; });
  Client& client = get_cluster().add_client(kSouth, {get_owner(2)});
  v1::ScanRequest request;
  request.set_partition_count(GetParam());
  std::optional<Result<v1::ScanResponse>> page;
  const auto store_page = [&](Result<v1::ScanResponse> response) { page = std::move(response); };
  client.scan(request, {}, store_page);
  run_for(30ms);

  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("first", {"north/c"}), fast_node))));
  v1::CommitRequest second;
  second.set_transaction_id("second");
  add_increment(second, "north/c", 100);
  const PendingCommit second_commit = start_commit(second, slow_node);
  run_for(30ms);
  for (const FaultId fault : {closes, decisions, heartbeats}) get_network().remove_fault(fault);
  EXPECT_TRUE(is_committed(wait_for_commit(second_commit)));
  ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  if (GetParam() != 0) {
    request.Clear();
    request.set_page_token(std::exchange(page, std::nullopt)->value().partition_tokens(0));
    client.scan(request, {}, store_page);
    ASSERT_TRUE(wait_until([&] { return page.has_value(); }));
  }
  for (const v1::Record& record : page->value().records()) EXPECT_NE(record.value().integer(), 100);
}

TEST_F(TransactionCounterexample, RequestIsAnsweredBeforeADeadlineThatPrecedesTheNextTick) {
  drop_messages(Message::kAppend);
  RecordingClient& client = get_scenario().add_client({get_owner()});
  for (int round = 0; round < 10; ++round)
    EXPECT_FALSE(get_scenario().put(fmt::format("north/{}", round), "x", 4ms, &client));
}

}  // namespace
}  // namespace twinstore::sim
