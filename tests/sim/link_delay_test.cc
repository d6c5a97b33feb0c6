// A link with a deep buffer, in which heartbeats wait behind live data.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class LinkDelayTest : public ScenarioTest {
 protected:
  void SetUp() override { start_cluster({.network = {.link_bytes_per_second = 3'000'000}}); }

  // Each of its copies takes the link for 0.7 s.
  PendingCommit start_large_put() {
    return start_commit(make_put("large", kKey, std::string(2 << 20, 'x')), get_owner(), 20s);
  }

  bool has_winner_site() { return get_cluster().get_map().get_settings().has_winner_site(); }
};

TEST_F(LinkDelayTest, LargePutEvictsNothing) {
  const std::vector<Epoch> epochs = list_epochs();
  EXPECT_TRUE(is_committed(wait_for_commit(start_large_put())));
  run_for(5s);
  EXPECT_EQ(list_epochs(), epochs);
}

TEST_F(LinkDelayTest, CutDuringALargePutIsDetectedOnceTheQueueHasDrained) {
  const PendingCommit commit = start_large_put();
  run_for(700ms);
  ASSERT_FALSE(has_winner_site());
  cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  run_for(1700ms);
  EXPECT_TRUE(has_winner_site());
}

TEST_F(LinkDelayTest, LinkThatStaysTooSlowForLeasesCountsAsCut) {
  ASSERT_TRUE(put_text("stored"));
  get_network().add_fault({.sources = get_cluster().list_peers(kNorth),
                           .targets = get_cluster().list_peers(kSouth),
                           .extra_latency = 110ms});
  run_for(1s);
  get_network().add_fault({.sources = get_cluster().list_peers(kNorth),
                           .targets = get_cluster().list_peers(kSouth),
                           .extra_latency = 90ms});
  run_for(7s);
  EXPECT_TRUE(has_winner_site());
  EXPECT_EQ(read_value().text(), "stored");
}

using LinkLatencyTest = ScenarioTest;

TEST_F(LinkLatencyTest, RoundTripAtTheLimitOfTheTimeoutDoesNotFlap) {
  start_cluster(ClusterOptions{});
  start_workload();
  const FaultId fault = get_network().add_fault({.sources = get_cluster().list_peers(kNorth),
                                                 .targets = get_cluster().list_peers(kSouth),
                                                 .extra_latency = 150ms});
  run_for(15s);
  const std::vector<Epoch> epochs = list_epochs();
  run_for(45s);
  EXPECT_EQ(list_epochs(), epochs);

  get_network().remove_fault(fault);
  run_for(5s);
  EXPECT_TRUE(get_cluster().is_fully_redundant());
}

TEST_F(LinkLatencyTest, SlowNodeInServiceDoesNotBlockTheOtherSite) {
  start_cluster(ClusterOptions{});
  get_network().add_fault({.sources = {3}, .targets = {4, 5, 6}, .extra_latency = 130ms});
  run_for(8s);
  const FaultId fault = cut(get_cluster().list_peers(kNorth), get_cluster().list_peers(kSouth));
  const auto count_up_disks = [&] {
    return std::ranges::count_if(get_cluster().get_map().get_disks(), [](const auto& entry) {
      return entry.second.state() == wire::DISK_STATE_UP;
    });
  };
  ASSERT_EQ(count_up_disks(), 6);
  run_for(3s);
  ASSERT_EQ(count_up_disks(), 3);
  get_network().remove_fault(fault);
  run_for(8s);
  EXPECT_EQ(count_up_disks(), 6);
}

}  // namespace
}  // namespace twinstore::sim
