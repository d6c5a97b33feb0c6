// Overwrites that are prepared while an earlier write of their key is undecided.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class OverwriteTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster(1); }

  FaultId hold_selected_messages(std::function<bool(const Message&)> selector) {
    const std::vector<PeerId> peers = get_cluster().list_peers();
    return get_network().add_fault(
        {.sources = peers, .targets = peers, .selector = std::move(selector), .is_buffering = true});
  }

  // Keeps attempts in several volumes undecided at their participants.
  FaultId hold_decisions() {
    return hold_selected_messages([](const Message& message) {
      return (message.has_decision() && !message.decision().is_tentative()) ||
             message.vote().asking_volume() != 0;
    });
  }

  // Writes "first" to kKey and to a key of volume 2, through a node that owns neither.
  PendingCommit start_first_commit() {
    v1::CommitRequest request = make_put("first", kKey, "first");
    add_put(request, "south/y", "first");
    const std::vector<NodeId> nodes = get_cluster().list_nodes(kNorth);
    return start_commit(request, nodes.front() != get_owner() ? nodes.front() : nodes.back());
  }

  PendingCommit start_overwrite(const std::string& text) {
    return start_commit(make_put(text, kKey, text), get_owner());
  }

  Timestamp wait_for_version(const PendingCommit& commit) {
    return wait_for_commit(commit).value().version();
  }
};

TEST_F(OverwriteTest, IsAcknowledgedBehindAnUndecidedWriteAndTakesEffectAfterIt) {
  // Holding the votes keeps the first attempt's commit timestamp unknown, except tentatively.
  const FaultId votes = hold_selected_messages(
      [](const Message& message) { return message.vote().volume() == 2 && !message.vote().is_tentative(); });
  const FaultId heartbeats = hold_messages(Message::kHeartbeat);
  get_cluster().get_machine(get_owner(2)).set_wall_clock_skew(10min);
  const PendingCommit first = start_first_commit();
  run_for(30ms);
  const Timestamp second_version = wait_for_version(start_overwrite("second"));
  get_network().remove_fault(heartbeats);
  EXPECT_FALSE(first->has_value());
  EXPECT_FALSE(get_scenario().get(kKey, 200ms));
  get_network().remove_fault(votes);
  EXPECT_LT(wait_for_version(first), second_version);
  EXPECT_EQ(read_value().text(), "second");
}

TEST_F(OverwriteTest, KeepsItsOrderAtANewOwner) {
  const FaultId decisions = hold_decisions();
  const FaultId votes = hold_selected_messages(
      [](const Message& message) { return message.vote().volume() == 2 && !message.vote().is_tentative(); });
  start_first_commit();
  run_for(30ms);
  for (const NodeId node : get_cluster().list_nodes()) {
    const std::string text = fmt::format("through {}", node);
    ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put(text, kKey, text), node))));
  }
  const DiskId former_owner = get_owner();
  cut_power({former_owner});
  ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner && is_activated(); }));
  get_network().remove_fault(votes);
  get_network().remove_fault(decisions);
  EXPECT_EQ(read_value().text(), "through 6");
}

TEST_F(OverwriteTest, PredecessorIsNotPreparedAgainAtALaterTimestamp) {
  const FaultId appends =
      hold_selected_messages([](const Message& message) { return message.append().volume() == 2; });
  const PendingCommit first = start_first_commit();
  run_for(30ms);
  const Timestamp second_version = wait_for_version(start_overwrite("second"));
  const DiskId former_owner = get_owner(2);
  cut_power({former_owner});
  ASSERT_TRUE(wait_until([&] { return get_owner(2) != former_owner; }));
  run_for(50ms);
  get_network().remove_fault(appends);
  // The first attempt lost a prepare, so the transaction commits with a new one, after the overwrite.
  EXPECT_GT(wait_for_version(first), second_version);
  EXPECT_EQ(read_value().text(), "first");
}

}  // namespace
}  // namespace twinstore::sim
