// The pause that a planned change of owner causes, in simulated time and so without a machine's noise.
#include "tests/sim/scenario_test.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore::sim {
namespace {

class PlannedMoveTest : public ScenarioTest, public testing::WithParamInterface<uint64_t> {};

TEST_P(PlannedMoveTest, PausesAVolumeForLessThan50Milliseconds) {
  start_cluster({.seed = GetParam()});
  start_workload();
  Client& administrator = get_cluster().add_client(kSouth);
  RecordingClient& probe = get_scenario().add_client();
  const World& world = get_scenario().get_world();
  int write_count = 0;
  for (const bool is_draining : {true, false}) {
    v1::SetDrainingRequest request;
    request.set_site("north");
    request.set_is_draining(is_draining);
    administrator.call_admin<v1::ChangeResponse>("SetDraining", request, {},
                                                 [](const auto& response) { EXPECT_TRUE(response); });
    const DiskId former_owner = get_owner();
    Duration longest_gap{};
    for (const Time end_time = world.now() + 5s; world.now() < end_time;) {
      const Time start_time = world.now();
      ASSERT_TRUE(put_text(std::to_string(++write_count), kKey, &probe));
      longest_gap = std::max(longest_gap, world.now() - start_time);
    }
    EXPECT_NE(get_owner(), former_owner);
    EXPECT_LT(longest_gap / 1ms, 50);
    RecordProperty(is_draining ? "drain_gap_us" : "undrain_gap_us", static_cast<int>(longest_gap / 1us));
  }
}

TEST_P(PlannedMoveTest, NewOwnerWhoseOwnSyncFinishesLastWaitsForNoTick) {
  start_cluster({.seed = GetParam()});
  v1::SetDrainingRequest request;
  request.set_site("north");
  request.set_is_draining(true);
  get_cluster().add_client(kSouth).call_admin<v1::ChangeResponse>(
      "SetDraining", request, {}, [](const auto& response) { EXPECT_TRUE(response); });
  const DiskId former_owner = get_owner();
  ASSERT_TRUE(wait_until([&] { return get_owner() != former_owner; }));
  Disk& disk = get_cluster().get_disk(get_owner());
  disk.hang();
  run_for(30ms);
  const PendingCommit commit = start_commit(make_put("waiting", kKey, "waiting"), get_owner());
  run_for(30ms);
  const auto vote_count = count_messages([](const Message& message) { return message.vote().volume() == 1; });
  disk.heal();
  const Time start_time = get_scenario().get_world().now();
  ASSERT_TRUE(wait_until([&] { return *vote_count > 0; }));
  EXPECT_LT((get_scenario().get_world().now() - start_time) / 1us, 1000);
  EXPECT_TRUE(wait_for_commit(commit));
}

INSTANTIATE_TEST_SUITE_P(Seeds, PlannedMoveTest, testing::Range<uint64_t>(1, 6));

}  // namespace
}  // namespace twinstore::sim
