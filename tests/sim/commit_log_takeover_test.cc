// What a new owner of a volume or of a commit log must learn before it serves.
#include "common/stored_message.h"
#include "tests/sim/commit_log_test.h"

namespace twinstore::sim {
namespace {

using CommitLogTakeover = CommitLogTest;

TEST_F(CommitLogTakeover, L1NewOwnerWaitsForARecordThatIsAppendedAndNotCommitted) {
  const NodeId coordinator = find_coordinator(1, kSouth);
  const FaultId commits = hold_commits(coordinator);
  const PendingCommit first = start_commit(make_insert("first"), coordinator, 20s);
  run_for(20ms);
  ASSERT_TRUE(fail_owner(1));
  const PendingCommit second = start_commit(make_insert("second"), get_owner(), 20s);
  run_for(3s);
  EXPECT_FALSE(second->has_value());
  get_network().remove_fault(commits);
  EXPECT_TRUE(is_committed(wait_for_commit(first)));
  EXPECT_EQ(wait_for_commit(second).value().outcome(), v1::OUTCOME_CONDITION_FAILED);
}

TEST_F(CommitLogTakeover, L1NewOwnerWaitsForEveryLog) {
  const NodeId coordinator = find_coordinator(1, kSouth);
  drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(coordinator, make_insert("first")));
  const FaultId replies = hold_selected_messages([log = get_commit_log(coordinator)](const Message& message) {
    return message.barrier_reply().log() == log;
  });
  ASSERT_TRUE(fail_owner(1));
  EXPECT_FALSE(get_scenario().get(kKey, 5s));
  get_network().remove_fault(replies);
  EXPECT_EQ(read_value().text(), "first");
}

TEST_F(CommitLogTakeover, L2VoteOfAFormerOwnerIsNotAppended) {
  const NodeId coordinator = find_coordinator();
  v1::CommitRequest request = make_insert("first");
  add_put(request, "south/y", "first");
  const FaultId votes =
      hold_selected_messages([](const Message& message) { return message.vote().volume() == 2; });
  const PendingCommit first = start_commit(request, coordinator, 20s);
  run_for(20ms);
  ASSERT_TRUE(fail_owner(1));
  const PendingCommit second = start_commit(make_insert("second"), get_owner(), 20s);
  run_for(1s);
  get_network().remove_fault(votes);
  const Result<v1::CommitResponse> first_result = wait_for_commit(first);
  const Result<v1::CommitResponse> second_result = wait_for_commit(second);
  ASSERT_TRUE(first_result && second_result);
  EXPECT_NE(is_committed(first_result), is_committed(second_result));
}

// The record reaches only the log's next owner, which then fails too.
TEST_F(CommitLogTakeover, L3LogDecidesNothingBeforeItsEpochStartCommits) {
  const NodeId coordinator = find_coordinator(2);
  const VolumeId log = get_commit_log(coordinator);
  const FaultId appends =
      drop_selected_messages([log](const Message& message) { return message.append().volume() == log; },
                             get_cluster().list_nodes(kSouth));
  const auto answer_count = count_messages([log](const Message& message) {
    return message.has_decision() || message.barrier_reply().log() == log;
  });
  EXPECT_FALSE(wait_for_commit(start_commit(make_insert("first", "south/x"), coordinator, 100ms)));
  ASSERT_TRUE(fail_owner(log));
  const DiskId successor = get_owner(log);
  ASSERT_EQ(get_cluster().get_map().get_disk_site(successor), kNorth);
  run_for(3s);
  EXPECT_EQ(*answer_count, 0);
  cut_power(get_cluster().list_nodes(kNorth));
  get_network().remove_fault(appends);
  EXPECT_EQ(read_value("south/x").kind_case(), v1::Value::KIND_NOT_SET);
}

TEST_F(CommitLogTakeover, L7UnreleasedRecordIsNotAppliedTwice) {
  drop_messages(Message::kApplied);
  ASSERT_TRUE(commit_at(find_coordinator(1, kSouth), make_increments("once", {kKey})));
  run_for(5s);
  // The successor has only a checkpoint to tell it what was applied.
  restart(get_cluster().list_nodes());
  EXPECT_EQ(read_value().integer(), 5);
}

TEST_F(CommitLogTakeover, L7RecordBelowTheFloorIsNotAppliedTwice) {
  const NodeId coordinator = find_coordinator(2, kSouth);
  drop_selected_messages([](const Message& message) { return message.decision().volume() == 2; });
  ASSERT_TRUE(commit_at(coordinator, make_increments("unreleased", {kKey, "south/x"})));
  run_for(500ms);
  const auto floor_count =
      count_messages([](const Message& message) { return message.decision().floor() != 0; });
  ASSERT_TRUE(commit_at(coordinator, make_increments("later", {kKey})));
  run_for(500ms);
  ASSERT_GT(*floor_count, 0);
  ASSERT_TRUE(fail_owner(1));
  EXPECT_EQ(read_value().integer(), 10);
}

TEST_F(CommitLogTakeover, L8RecordsOfSeveralLogsAreReplayedInVersionOrder) {
  const FaultId appends =
      drop_selected_messages([](const Message& message) { return message.append().volume() == 1; });
  // Every log has two records, so no order of the logs' replies is the order of the versions.
  std::string text;
  for (const NodeId node : {1, 2, 3, 4, 5, 6, 6, 5, 3, 2, 1, 4}) {
    text += std::to_string(node);
    v1::CommitRequest request = make_increments(text, {"north/sum"});
    add_put(request, kKey, text);
    add_put(request, fmt::format("north/after-{}", text.size() / 2), text);
    ASSERT_TRUE(commit_at(node, request));
  }
  ASSERT_TRUE(fail_owner(1));
  get_network().remove_fault(appends);
  EXPECT_EQ(read_value().text(), text);
  EXPECT_EQ(read_value("north/sum").integer(), 60);
  for (size_t length = 1; length < text.size(); length += 2)
    EXPECT_EQ(read_value(fmt::format("north/after-{}", length / 2)).text(), text.substr(0, length));
}

// The overwrite must not be ordered before the transaction that checked the record.
TEST_F(CommitLogTakeover, L8VolumeThatOnlyCheckedAConditionIssuesHigherVersions) {
  const std::vector<NodeId> nodes = get_cluster().list_nodes();
  for (const NodeId node : nodes) get_cluster().get_machine(node).set_wall_clock_skew(10min);
  v1::CommitRequest request;
  add_condition(request, kKey, 0);
  const uint64_t version = wait_for_commit(start_commit(request, find_coordinator())).value().version();
  ASSERT_NE(version, 0U);
  run_for(5s);
  // Heartbeats and commit logs raise the clocks too, so the votes alone would not show a missing timestamp.
  const auto header = parse_stored<wire::ReplicaHeader>(
      get_cluster().get_disk(get_south_member()).get_visible_cells().find_volume(1)->header);
  EXPECT_GE(parse_stored<wire::VolumeCheckpoint>(header.checkpoint().state()).max_timestamp(), version);
  const auto vote_count =
      count_messages([](const Message& message) { return message.vote().timestamp() != 0; });
  const auto low_vote_count = count_messages([version](const Message& message) {
    return message.vote().timestamp() != 0 && message.vote().timestamp() <= version;
  });
  cut_power(nodes);
  for (const NodeId node : nodes) get_cluster().get_machine(node).set_wall_clock_skew(0s);
  restart(nodes);
  ASSERT_TRUE(put_text("later"));
  EXPECT_GT(*vote_count, 0);
  EXPECT_EQ(*low_vote_count, 0);
}

TEST_F(CommitLogTakeover, L9ReplacementMemberTakesOverWithTheUnreleasedRecords) {
  const NodeId coordinator = find_coordinator(2);
  const VolumeId log = get_commit_log(coordinator);
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(commit_at(coordinator, make_increments("unreleased", {"south/x"})));
  run_for(5s);
  DiskId member = 0;
  DiskId replacement = 0;
  for (const NodeId node : get_cluster().list_nodes(kNorth)) {
    if (node != coordinator) (find_member(get_volume(log).config(), node) ? member : replacement) = node;
  }
  get_cluster().get_disk(member).fail();
  ASSERT_TRUE(wait_until([&] {
    const wire::Member* joined = find_member(get_volume(log).config(), replacement);
    return joined != nullptr && joined->is_in_sync();
  }));
  // A site with most of its disks failed would hand the log to the other site.
  get_cluster().get_disk(member).heal();
  run_for(15s);
  ASSERT_TRUE(fail_owner(log));
  ASSERT_EQ(get_owner(log), replacement);
  get_network().remove_fault(decisions);
  EXPECT_EQ(read_value("south/x").integer(), 5);
}

TEST_F(CommitLogTakeover, L13BarrierRunsBeforeTheNewOwnerHasStartedItsEpoch) {
  const auto request_count = count_messages(
      [](const Message& message) { return std::ranges::count(message.barrier_request().volumes(), 1U) > 0; });
  hold_selected_messages([](const Message& message) { return message.append_ack().volume() == 1; });
  ASSERT_TRUE(fail_owner(1));
  run_for(30ms);
  EXPECT_FALSE(is_activated());
  EXPECT_GE(*request_count, std::ssize(get_cluster().get_map().get_commit_logs()));
}

}  // namespace
}  // namespace twinstore::sim
