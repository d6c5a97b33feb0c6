// Disks that turn equally slow one after another are each evicted as hung, again and again.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// The parameter is the time between two disk groups.
class AllDisksSlowTest : public ScenarioTest, public testing::WithParamInterface<Duration> {};

TEST_P(AllDisksSlowTest, NoVolumeOrCommitLogStaysOnOneCopy) {
  start_cluster({.nodes_per_site = 4,
                 .groups_per_site = 4,
                 .keyspaces = {{"north", kNorth, 4}, {"south", kSouth, 4}, {"state", std::nullopt, 2}}});
  start_workload({.client_count = 6});
  run_for(2s);
  // When each last had two in-sync copies.
  std::map<VolumeId, Time> redundant_times;
  const auto watch_copies = [&](Duration duration) {
    World& world = get_scenario().get_world();
    for (const Time end_time = world.now() + duration; world.now() < end_time; run_for(100ms)) {
      for (const auto& [id, volume] : get_cluster().get_map().get_all_volumes()) {
        if (std::ranges::count_if(volume.config().members(), &wire::Member::is_in_sync) >= 2)
          redundant_times[id] = world.now();
        ASSERT_LT(world.now() - redundant_times[id], 1s) << get_cluster().describe_volume(id);
      }
    }
  };
  for (const DiskId disk : {1, 5, 2, 6, 3, 7, 4, 8}) {
    get_cluster().get_disk(disk).slow_down(700ms);
    ASSERT_NO_FATAL_FAILURE(watch_copies(GetParam()));
  }
  watch_copies(40s);
}

INSTANTIATE_TEST_SUITE_P(Intervals, AllDisksSlowTest, testing::Values<Duration>(1s, 2s));

}  // namespace
}  // namespace twinstore::sim
