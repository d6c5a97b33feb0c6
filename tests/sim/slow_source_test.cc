// A rebuild from a disk that works, but reads slowly.
#include "replication/fetch_server.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

TEST_F(ScenarioTest, RebuildFinishesAlthoughEachChunkTakesLongerThanTheFetchTimeout) {
  start_cluster(2, {.export_delay = 3 * kFetchTimeout, .trim_probability = 1});
  ASSERT_TRUE(put_text("stored"));
  run_for(10s);
  const DiskId member = get_south_member();
  get_cluster().get_disk(member).wipe();
  ASSERT_TRUE(wait_until([&] { return !is_in_sync(member); }));
  EXPECT_TRUE(get_scenario().get_world().run_until([&] { return get_cluster().is_fully_redundant(); },
                                                   kRecoveryTimeout));
}

}  // namespace
}  // namespace twinstore::sim
