// Pauses of machines, and short outages, that must evict nothing.
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

// Node 1 holds disks 1 and 2.
class PauseTest : public ControllerTest {
 protected:
  void SetUp() override { start_cluster(); }

  void report_max_pause(Duration pause) {
    cluster->edit_report = [pause](wire::NodeReport& report) {
      if (report.node() == 1) report.set_max_pause_us(pause / 1us);
    };
    cluster->runtime.run_for(100ms);
  }

  void expect_no_eviction_after(Duration fault_duration) {
    cluster->runtime.run_for(fault_duration);
    heal_and_settle();
    for (const auto& [id, volume] : get_map().get_volumes()) ASSERT_EQ(volume.config().epoch(), 1);
  }

  Duration wait_for_eviction() {
    return cluster->wait_until([&] { return !get_evicted_nodes().empty(); });
  }
};

TEST_F(PauseTest, DiskOfAPausingNodeMayStallLonger) {
  report_max_pause(2s);
  cluster->hung_disks = {1};
  expect_no_eviction_after(350ms);
  cluster->hung_disks = {1};
  EXPECT_LT(wait_for_eviction(), 550ms);
}

TEST_F(PauseTest, AllDisksOfOneMachineMayStallForTheSuspicionTimeout) {
  cluster->hung_disks = {1, 2};
  expect_no_eviction_after(350ms);
  cluster->hung_disks = {1, 2};
  EXPECT_LT(wait_for_eviction(), 550ms);
}

TEST_F(PauseTest, DisksThatAreSlowTogetherAreEvictedOnlyWithoutPauses) {
  report_max_pause(50ms);
  cluster->disks[1].set_sync_latency_us(90'000);
  cluster->disks[2].set_sync_latency_us(40'000);
  expect_no_eviction_after(5s);
  report_max_pause(0ms);
  EXPECT_LT(wait_for_eviction(), 1500ms);
}

TEST_F(PauseTest, PausesDoNotExcuseADiskThatIsSlowerThanItsSiblings) {
  report_max_pause(50ms);
  cluster->disks[1].set_sync_latency_us(90'000);
  EXPECT_LT(wait_for_eviction(), 1s);
}

TEST_F(PauseTest, PausingNodeMayBeSilentLonger) {
  report_max_pause(2s);
  isolate_peers([](PeerId peer) { return peer == 1; });
  expect_no_eviction_after(600ms);
  isolate_peers([](PeerId peer) { return peer == 1; });
  EXPECT_LT(wait_for_eviction(), 800ms);
}

TEST_F(PauseTest, SiteMayBeSilentForOneRetransmissionTimeout) {
  isolate_peers([&](PeerId peer) { return cluster->get_site(peer) == 0; });
  expect_no_eviction_after(210ms);
}

TEST_F(PauseTest, ShortLinkOutageIsNoSiteFailure) {
  cut_link();
  expect_no_eviction_after(350ms);
}

}  // namespace
}  // namespace twinstore
