// Every node crashes, and one site restarts while the other site's last reports are still current.

#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

// The parameters are the restarted site and its downtime in milliseconds.
class ImmediateRestartTest : public ScenarioTest,
                             public testing::WithParamInterface<std::tuple<SiteId, int>> {};

TEST_P(ImmediateRestartTest, RestartedSiteRecoversAlone) {
  const auto [site, downtime_ms] = GetParam();
  start_cluster(ClusterOptions{.nodes_per_site = 2, .groups_per_site = 2, .copies_per_site = 2});
  ASSERT_TRUE(put_text("before"));
  run_for(3s);
  for (const NodeId node : get_cluster().list_nodes()) get_cluster().crash(node);
  run_for(downtime_ms * 1ms);
  restart(get_cluster().list_nodes(site));
  ASSERT_TRUE(put_text("after", "south/x"));
  EXPECT_EQ(read_value().text(), "before");
}

INSTANTIATE_TEST_SUITE_P(SitesAndDowntimes, ImmediateRestartTest,
                         testing::Combine(testing::Values(kNorth, kSouth),
                                          testing::Values(0, 100, 200, 300, 400)));

}  // namespace
}  // namespace twinstore::sim
