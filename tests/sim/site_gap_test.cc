// The pause that the loss of a site causes, in simulated time and so without a machine's noise.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class SiteGapTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(SiteGapTest, FirstWriteFollowsTheLeaseClosely) {
  start_cluster({.seed = GetParam(), .disk = {.sync_latency = 10ms}});
  start_workload();
  run_for(3s + 7ms * GetParam());
  const World& world = get_scenario().get_world();
  const Time failure_time = world.now();
  for (const PeerId peer : get_cluster().list_peers(kNorth)) get_cluster().get_machine(peer).pause();
  ASSERT_TRUE(wait_until([&] { return get_cluster().get_map().get_disk_site(get_owner()) == kSouth; }));
  RecordProperty("decision_us", static_cast<int>((world.now() - failure_time) / 1us));
  ASSERT_TRUE(is_committed(wait_for_commit(start_commit(make_put("first", kKey, "first"), get_owner()))));
  RecordProperty("gap_us", static_cast<int>((world.now() - failure_time) / 1us));
  // The lease, the link, and the write's own sync behind another one.
  EXPECT_LT((world.now() - failure_time) / 1ms, 440);
}

// The former owner and its client hear of no failover.
TEST_P(SiteGapTest, EpochStartsEarlyButNoWritePrecedesTheFormerOwnersLastRead) {
  start_cluster({.seed = GetParam()});
  ASSERT_TRUE(put_text("old"));
  run_for(3s + 7ms * GetParam());
  const NodeId former_owner = get_owner();
  RecordingClient& reader = get_scenario().add_client({former_owner});
  const auto append_count = count_messages(
      [&](const Message& message) { return message.append().volume() == 1 && message.append().epoch() > 1; });
  // The reports end first, so that the decision comes while the leases have most of their time left.
  cut(get_cluster().list_nodes(kNorth), {kWitness, kWitness - 1, kWitness - 2, kWitness - 3, kWitness - 4});
  run_for(150ms);
  cut(get_cluster().list_nodes(kNorth), get_cluster().list_nodes(kSouth));
  const Time cut_time = get_scenario().get_world().now();
  ASSERT_TRUE(wait_until([&] { return *append_count > 0; }));
  EXPECT_LT((get_scenario().get_world().now() - cut_time) / 1ms, 300);
  const PendingCommit commit = start_commit(make_put("new", kKey, "new"), get_owner());
  for (int index = 0; index < 250; ++index) {
    reader.get({kKey}, {.timeout = 100ms}, [](const auto&) {});
    run_for(1ms);
  }
  EXPECT_TRUE(is_committed(wait_for_commit(commit)));
}

INSTANTIATE_TEST_SUITE_P(Seeds, SiteGapTest, testing::Range<uint64_t>(1, 9));

}  // namespace
}  // namespace twinstore::sim
