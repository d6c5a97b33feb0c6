// When a node's round trips count as slow.
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

class SlowNodeVerdictTest : public ControllerTest {
 protected:
  struct Measurements {
    Duration node_round_trip{};
    Duration peer_round_trip = 1ms;
    Duration link_round_trip = 4ms;
    uint32_t busy_percent = 30;
    std::set<NodeId> delayed_nodes{1};
  };

  void SetUp() override { start_cluster(); }

  std::set<NodeId> list_slow_nodes_after(const Measurements& measured, Duration duration = 3s) {
    cluster->edit_report = [measured](wire::NodeReport& report) {
      const bool is_delayed = measured.delayed_nodes.contains(report.node());
      report.set_site_round_trip_us((is_delayed ? measured.node_round_trip : measured.peer_round_trip) / 1us);
      report.set_link_round_trip_us(report.site_round_trip_us() + measured.link_round_trip / 1us);
      report.set_loop_busy_percent(measured.busy_percent);
    };
    cluster->runtime.run_for(duration);
    std::set<NodeId> nodes;
    for (const auto& [id, node] : get_map().get_nodes()) {
      if (node.is_slow()) nodes.insert(id);
    }
    return nodes;
  }
};

TEST_F(SlowNodeVerdictTest, NeedsALastingExcessThatMattersAndPeersWithRoom) {
  const std::set<NodeId> none;
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 50ms}, 1s), none);
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 10ms}), none);
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 90ms, .peer_round_trip = 30ms}), none);
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 50ms, .link_round_trip = 80ms}), none);
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 50ms, .busy_percent = 80}), none);
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 50ms, .delayed_nodes = {1, 2}}), none);
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 50ms}), std::set<NodeId>{1});
}

TEST_F(SlowNodeVerdictTest, NodeInABusySiteIsNamedAndKeepsItsWork) {
  ASSERT_TRUE(list_slow_nodes_after({.node_round_trip = 50ms, .busy_percent = 80}).empty());
  const v1::GetStatusResponse status = cluster->get_status();
  ASSERT_EQ(status.health(), v1::HEALTH_DEGRADED);
  EXPECT_EQ(status.findings(0).code(), "NODES_SLOW");
  EXPECT_EQ(status.findings(0).names(0), get_map().get_node(1).name());
  EXPECT_GT(status.nodes(0).owned_volume_count(), 0);
  EXPECT_EQ(get_map().get_events().back().code(), "NODES_SLOW");
  ASSERT_TRUE(list_slow_nodes_after({.node_round_trip = 1ms, .busy_percent = 80}, 6s).empty());
  EXPECT_EQ(cluster->get_status().health(), v1::HEALTH_OK);
  EXPECT_EQ(get_map().get_events().back().code(), "NODES_RECOVERED");
}

TEST_F(SlowNodeVerdictTest, SecondNodeWaitsUntilTheFirstHasReturned) {
  ASSERT_EQ(list_slow_nodes_after({.node_round_trip = 50ms}), std::set<NodeId>{1});
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 50ms, .delayed_nodes = {2}}), std::set<NodeId>{1});
  EXPECT_EQ(list_slow_nodes_after({.node_round_trip = 50ms, .delayed_nodes = {2}}, 5s), std::set<NodeId>{2});
}

}  // namespace
}  // namespace twinstore
