// Overwrites that lock while an earlier write of their key is undecided.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class OverwriteTest : public ScenarioTest {
 protected:
  // The faults select the commit log of the node that receives a request.
  void SetUp() override { start_cluster({.copies_per_site = 1, .commit_limits = {.max_partner_bytes = 0}}); }

  // Keeps the outcome of the first commit unknown, and its timestamp tentative.
  FaultId hold_first_commit() { return hold_commits(get_coordinator()); }

  // A node in the north that does not own volume 1.
  NodeId get_coordinator() {
    const std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
    return nodes.front() != get_owner() ? nodes.front() : nodes.back();
  }

  // Adds a put in volume 2 to `request`.
  PendingCommit start_first_commit(v1::CommitRequest request = make_put("first", kKey, "first")) {
    add_put(request, "south/y", "first");
    return start_commit(request, get_coordinator());
  }

  void replace_owner() {
    const DiskId former_owner = get_owner();
    cut_power({former_owner});
    ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner && is_activated(); }));
  }

  PendingCommit start_overwrite(const std::string& text) {
    return start_commit(make_put(text, kKey, text), get_owner());
  }

  Timestamp wait_for_version(const PendingCommit& commit) {
    return wait_for_commit(commit).value().version();
  }

  void expect_overwrite_to_follow_at_new_owner(const v1::CommitRequest& request) {
    const FaultId hold = hold_first_commit();
    const PendingCommit first = start_first_commit(request);
    run_for(30ms);
    const Timestamp second_version = wait_for_version(start_overwrite("second"));
    replace_owner();
    get_network().remove_fault(hold);
    EXPECT_LT(wait_for_version(first), second_version);
    EXPECT_EQ(read_value().text(), "second");
  }
};

TEST_F(OverwriteTest, IsAcknowledgedBehindAnUndecidedWriteAndTakesEffectAfterIt) {
  const FaultId hold = hold_first_commit();
  const FaultId heartbeats = hold_messages(Message::kHeartbeat);
  get_cluster().advance_timestamps(get_owner(2), 10min);
  const PendingCommit first = start_first_commit();
  run_for(30ms);
  const Timestamp second_version = wait_for_version(start_overwrite("second"));
  get_network().remove_fault(heartbeats);
  EXPECT_FALSE(first->has_value());
  EXPECT_FALSE(get_scenario().get(kKey, 200ms));
  get_network().remove_fault(hold);
  EXPECT_LT(wait_for_version(first), second_version);
  EXPECT_EQ(read_value().text(), "second");
}

TEST_F(OverwriteTest, KeepsItsOrderAtANewOwner) {
  const FaultId hold = hold_first_commit();
  start_first_commit();
  run_for(30ms);
  // Descending, so that the order of the commit logs is not that of the writes.
  std::vector<NodeId> nodes = list_other_nodes(get_coordinator());
  std::ranges::reverse(nodes);
  for (const NodeId node : nodes) {
    const std::string text = fmt::format("through {}", node);
    ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put(text, kKey, text), node))));
  }
  replace_owner();
  get_network().remove_fault(hold);
  EXPECT_EQ(read_value().text(), fmt::format("through {}", nodes.back()));
}

TEST_F(OverwriteTest, PredecessorThatIsLostCommitsAgainAfterItsFollower) {
  const NodeId coordinator = get_coordinator();
  const VolumeId log = get_commit_log(coordinator);
  const FaultId appends =
      hold_selected_messages([log](const Message& message) { return message.append().volume() == log; });
  const PendingCommit first = start_first_commit();
  run_for(30ms);
  const Timestamp second_version = wait_for_version(start_overwrite("second"));
  get_cluster().get_disk(coordinator).fail();
  ASSERT_TRUE(wait_until([&] { return get_owner(log) != coordinator; }));
  run_for(50ms);
  get_network().remove_fault(appends);
  // The first attempt lost its record, so the transaction commits with a new one, after the overwrite.
  EXPECT_GT(wait_for_version(first), second_version);
  EXPECT_EQ(read_value().text(), "first");
}

TEST_F(OverwriteTest, FollowsAnUndecidedConditionAtANewOwner) {
  const Timestamp version = get_scenario().put(kKey, "old").value().version();
  v1::CommitRequest request;
  request.set_transaction_id("first");
  add_condition(request, kKey, version);
  expect_overwrite_to_follow_at_new_owner(request);
}

TEST_F(OverwriteTest, FollowsAnUndecidedAddAtANewOwner) {
  expect_overwrite_to_follow_at_new_owner(make_increments("first", {kKey}));
}

TEST_F(OverwriteTest, ResendOfAnAcknowledgedOverwriteReturnsItsVersion) {
  const FaultId hold = hold_first_commit();
  start_first_commit();
  run_for(30ms);
  const Timestamp second_version = wait_for_version(start_overwrite("second"));
  wait_for_version(start_overwrite("third"));
  const PendingCommit resend = start_overwrite("second");
  run_for(200ms);
  get_network().remove_fault(hold);
  EXPECT_EQ(wait_for_version(resend), second_version);
  EXPECT_EQ(read_value().text(), "third");
}

TEST_F(OverwriteTest, LocksDoNotKeepSpreadingBehindAnUnavailableCommitLog) {
  const FaultId hold = hold_first_commit();
  start_first_commit();
  run_for(30ms);
  v1::CommitRequest second = make_put("second", kKey, "second");
  add_put(second, "north/a", "second");
  wait_for_version(start_commit(second, get_owner()));
  run_for(1500ms);
  v1::CommitRequest third = make_put("third", "north/a", "third");
  add_put(third, "north/b", "third");
  wait_for_commit(start_commit(third, get_owner(), 500ms));
  EXPECT_TRUE(get_scenario().get("north/b", 500ms));
  get_network().remove_fault(hold);
}

// Most transactions have many participants, and follow one another.
class WideOverwriteTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {};
INSTANTIATE_TEST_SUITE_P(Seeds, WideOverwriteTest, testing::Range<uint64_t>(1, 9));

TEST_P(WideOverwriteTest, SurvivesDuplicatesReorderingAndFailovers) {
  start_cluster({.seed = GetParam(),
                 .copies_per_site = 1,
                 .keyspaces = {{"north", kNorth, 16}, {"south", kSouth, 16}}});
  const std::vector<PeerId> nodes = get_cluster().list_nodes();
  get_network().add_fault({.sources = nodes,
                           .targets = nodes,
                           .loss_probability = 0.001,
                           .duplicate_probability = 0.05,
                           .reorder_probability = 0.02,
                           .max_reorder_delay = 20ms});
  start_workload({.client_count = 8,
                  .key_count = 20,
                  .max_transaction_keys = 40,
                  .max_think_time = 10ms,
                  .get_weight = 2,
                  .write_weight = 20,
                  .conditional_write_weight = 1,
                  .transfer_weight = 1});
  for (int round = 0; round < 3; ++round) {
    run_for(700ms);
    const NodeId node = get_scenario().get_world().get_random().choose(nodes);
    cut_power({node});
    run_for(1s);
    restart({node});
  }
}

}  // namespace
}  // namespace twinstore::sim
