// A commit log whose disks all stop while their nodes keep running: rule L18 of
// journal/decisions/protocol-rules.md.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// The parameter is the fault.
class RetainedLogTest : public ScenarioTest, public testing::WithParamInterface<void (Disk::*)()> {
 protected:
  static constexpr NodeId kCoordinator = 1;

  void SetUp() override {
    start_cluster({.nodes_per_site = 4,
                   .disks_per_node = 3,
                   .groups_per_site = 4,
                   .keyspaces = {{"north", kNorth, 12}},
                   .scrub_interval = 24h});
    log = get_commit_log(kCoordinator);
    for (const wire::Member& member : get_volume(log).config().members()) disks.push_back(member.disk());
    for (int index = 0; index < 60; ++index) keys.push_back(fmt::format("north/{}", index));
  }

  void stop_disks() {
    for (const DiskId disk : disks) (get_cluster().get_disk(disk).*GetParam())();
  }

  VolumeId log = 0;
  std::vector<DiskId> disks;
  std::vector<std::string> keys;
};

TEST_P(RetainedLogTest, L18AcknowledgedRecordSurvivesItsFourDisks) {
  // Only the log holds the writes, and only its owner knows that they are committed.
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("only", keys), kCoordinator))));
  const Time fault_time = get_scenario().get_world().now();
  stop_disks();
  ASSERT_TRUE(wait_until([&] { return std::ranges::count(disks, get_owner(log)) == 0; }));
  get_network().remove_fault(decisions);
  for (const std::string& key : keys) ASSERT_EQ(read_value(key).integer(), 5) << key;
  get_scenario().require_progress(1s, v1::DURABILITY_TWO_SITES);
  EXPECT_LT(get_scenario().get_world().now() - fault_time, 5s);
}

TEST_P(RetainedLogTest, L18MemberSuppliesARecordThatItHasNotApplied) {
  const FaultId decisions = drop_messages(Message::kDecision);
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_increments("only", keys), kCoordinator))));
  stop_disks();
  restart({kCoordinator});
  get_network().remove_fault(decisions);
  for (const std::string& key : keys) ASSERT_EQ(read_value(key).integer(), 5) << key;
}

TEST_P(RetainedLogTest, L18CommitsGoOnUnderLoad) {
  start_workload({.client_count = 8});
  run_for(1s);
  stop_disks();
  run_for(3s);
  get_scenario().require_progress(1s, v1::DURABILITY_TWO_SITES);
  EXPECT_EQ(std::ranges::count_if(get_volume(log).config().members(), &wire::Member::is_in_sync), 4);
}

INSTANTIATE_TEST_SUITE_P(Faults, RetainedLogTest, testing::Values(&Disk::fail, &Disk::hang));

}  // namespace
}  // namespace twinstore::sim
