// When a whole site counts as impaired, lost or too slow to mirror to.
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

using Suspension = wire::MirroringSuspension;

// Nodes 1 to 4 are in the north.
class SiteMonitorTest : public ControllerTest {
 protected:
  struct Measurements {
    Duration north_disk_delay{};
    Duration south_disk_delay{};
    Duration site_backlog{};
    Duration link_backlog{};
    Duration max_pause{};
    uint32_t late_percent = 50;
    bool is_refusing_counters = false;
  };

  void SetUp() override { start_cluster(); }

  Suspension::Cause get_cause_after(const Measurements& measured, Duration duration = 2 * kSuspensionPeriod) {
    cluster->edit_report = [measured](wire::NodeReport& report) {
      const Duration disk_delay = report.node() <= 4 ? measured.north_disk_delay : measured.south_disk_delay;
      for (wire::DiskReport& disk : *report.mutable_disks()) disk.set_queue_delay_us(disk_delay / 1us);
      report.set_max_pause_us(measured.max_pause / 1us);
      wire::DelayReport& delays = *report.mutable_delays();
      delays.set_site_backlog_us(measured.site_backlog / 1us);
      delays.set_link_backlog_us(measured.link_backlog / 1us);
      delays.set_late_commit_count(measured.late_percent);
      delays.set_timely_commit_count(100 - measured.late_percent);
      delays.set_is_refusing_counters(measured.is_refusing_counters);
    };
    cluster->runtime.run_for(duration);
    return get_suspension().cause();
  }

  [[nodiscard]] const Suspension& get_suspension() const {
    return get_map().get_settings().mirroring_suspension();
  }
};

TEST_F(SiteMonitorTest, SuspensionNeedsHarmAndALastingDelayThatOnlyOneSiteHas) {
  const std::vector<Measurements> harmless = {{},
                                              {.north_disk_delay = 45ms},
                                              {.north_disk_delay = 500ms, .late_percent = 9},
                                              {.north_disk_delay = 500ms, .south_disk_delay = 70ms},
                                              {.north_disk_delay = 500ms, .max_pause = 170ms},
                                              {.link_backlog = 45ms},
                                              {.link_backlog = 500ms, .late_percent = 9},
                                              {.site_backlog = 70ms, .link_backlog = 500ms},
                                              {.link_backlog = 500ms, .max_pause = 170ms}};
  for (const Measurements& measured : harmless) {
    EXPECT_EQ(get_cause_after(measured), Suspension::CAUSE_UNSPECIFIED);
    get_cause_after({}, 1s);
  }
  EXPECT_EQ(get_cause_after({.north_disk_delay = 5s}, 2s), Suspension::CAUSE_UNSPECIFIED);
  expect_no_eviction_for(0s);
  EXPECT_EQ(get_cause_after({.north_disk_delay = 55ms, .late_percent = 0, .is_refusing_counters = true}),
            Suspension::CAUSE_STORAGE);
  EXPECT_EQ(get_evicted_nodes(), (std::set<NodeId>{1, 2, 3, 4}));
}

TEST_F(SiteMonitorTest, SlowSiteThatHarmsNoCounterIsNamedAndStaysMirrored) {
  ASSERT_EQ(get_cause_after({.north_disk_delay = 70ms, .late_percent = 0}), Suspension::CAUSE_UNSPECIFIED);
  const v1::GetStatusResponse status = cluster->get_status();
  const auto finding = std::ranges::find(status.findings(), "SITE_SLOW", &v1::HealthFinding::code);
  ASSERT_NE(finding, status.findings().end());
  EXPECT_EQ(
      finding->message(),
      "Mirroring to site north delays commits: most of its disks took 70 ms or more, against 0 ms in site "
      "south");
  get_cause_after({});
  const v1::GetStatusResponse later = cluster->get_status();
  EXPECT_EQ(std::ranges::count(later.findings(), "SITE_SLOW", &v1::HealthFinding::code), 0);
}

TEST_F(SiteMonitorTest, SiteWithSlowSyncsIsSuspendedWithinFourSeconds) {
  constexpr Duration kSyncLatency = 400ms;
  cluster->edit_report = [&, start_time = cluster->runtime.now()](wire::NodeReport& report) {
    report.mutable_delays()->set_late_commit_count(10);
    if (report.node() > 4) return;
    for (wire::DiskReport& disk : *report.mutable_disks()) {
      disk.set_sync_latency_us(kSyncLatency / 1us);
      // Each sync starts when the previous one ends.
      disk.set_stall_us((cluster->runtime.now() - start_time) % kSyncLatency / 1us);
    }
  };
  EXPECT_LT(cluster->wait_until([&] { return get_suspension().cause() == Suspension::CAUSE_STORAGE; }), 4s);
  EXPECT_EQ(count_members([](const wire::Member& member) { return member.disk() <= 8; }), 0);
}

TEST_F(SiteMonitorTest, SlowLinkSuspendsTheSiteThatWouldLoseACut) {
  EXPECT_EQ(get_cause_after({.link_backlog = 100ms}), Suspension::CAUSE_LINK);
  EXPECT_EQ(get_suspension().site(), 1 - get_map().get_settings().preferred_site());
}

TEST_F(SiteMonitorTest, DisksThatFailAfterALinkBacklogAreNotBlamedOnTheLink) {
  ASSERT_EQ(get_cause_after({.link_backlog = 500ms, .late_percent = 0}), Suspension::CAUSE_UNSPECIFIED);
  const SiteId site = 1 - get_map().get_settings().preferred_site();
  for (const auto& [id, disk] : get_map().get_disks()) {
    if (get_map().get_disk_site(id) == site) cluster->disks[id].set_is_failed(true);
  }
  EXPECT_EQ(get_cause_after({}), Suspension::CAUSE_UNSPECIFIED);
  EXPECT_EQ(std::ranges::count(cluster->get_status().findings(), "SITE_DOWN", &v1::HealthFinding::code), 1);
}

TEST_F(SiteMonitorTest, SiteIsNotSuspendedWhileTheOtherLacksCopies) {
  cluster->is_resync_enabled = false;
  for (const NodeId node : {5, 6, 7, 8}) cluster->restart_node(node);
  cluster->runtime.run_for(3s);
  EXPECT_EQ(get_cause_after({.north_disk_delay = 500ms}), Suspension::CAUSE_UNSPECIFIED);
  cluster->is_resync_enabled = true;
  EXPECT_EQ(get_cause_after({.north_disk_delay = 500ms}), Suspension::CAUSE_STORAGE);
}

TEST_F(SiteMonitorTest, EachFailedTrialDoublesTheBackoff) {
  ASSERT_EQ(get_cause_after({.north_disk_delay = 500ms}), Suspension::CAUSE_STORAGE);
  EXPECT_EQ(cluster->wait_until([&] { return get_suspension().is_on_trial(); }), Duration::max());
  for (const int factor : {1, 2, 4}) {
    get_cause_after({}, 0s);
    const Duration delay = cluster->wait_until([&] { return get_suspension().is_on_trial(); });
    EXPECT_GE(delay, factor * kFirstSiteBackoff);
    EXPECT_LT(delay, factor * kFirstSiteBackoff + 1s);
    // No commit waits for the site, so none is late.
    get_cause_after({.north_disk_delay = 500ms, .late_percent = 0}, 1500ms);
    EXPECT_FALSE(get_suspension().is_on_trial());
  }
}

TEST_F(SiteMonitorTest, SiteThatIsSlightlyBehindStaysOnTrial) {
  ASSERT_EQ(get_cause_after({.north_disk_delay = 500ms}), Suspension::CAUSE_STORAGE);
  get_cause_after({}, kFirstSiteBackoff + 2s);
  get_cause_after({.north_disk_delay = 100ms, .late_percent = 0}, 3 * kSiteTrialPeriod);
  EXPECT_TRUE(get_suspension().is_on_trial());
  get_cause_after({}, 0s);
  EXPECT_LT(cluster->wait_until_settled(), 3 * kSiteTrialPeriod);
}

TEST_F(SiteMonitorTest, NodesThatHaveNeverStartedDoNotImpairTheirSite) {
  // Model nodes exist only for the first map.
  cluster->is_cut = [](PeerId from, PeerId to) {
    return (from > 8 && !is_controller(from)) || (to > 8 && !is_controller(to));
  };
  for (int index = 1; index <= 4; ++index) {
    v1::AddDisksRequest request;
    request.set_cluster_id(get_map().get_settings().cluster_id());
    request.set_node(fmt::format("added{}", index));
    request.set_site("north");
    request.set_peer_address(fmt::format("127.0.0.1:{}", 7000 + index));
    request.set_client_address(fmt::format("127.0.0.1:{}", 8000 + index));
    request.add_disks()->set_name(request.node() + "-d01");
    request.mutable_disks(0)->set_disk_group(request.node());
    ASSERT_EQ(cluster->call_admin("AddDisks", request).error_message(), "");
  }
  cluster->runtime.run_for(2s);
  EXPECT_EQ(cluster->get_status().sites(0).state(), v1::COMPONENT_STATE_UP);
}

TEST_F(SiteMonitorTest, SiteWhoseDisksAllFailedFailsBackOnlyWithMostOfItsCopies) {
  cluster->is_resync_enabled = false;
  for (DiskId disk = 1; disk <= 8; ++disk) cluster->disks[disk].set_is_failed(true);
  cluster->runtime.run_for(1s);
  EXPECT_EQ(cluster->get_status().winner_site(), "south");
  for (DiskId disk = 1; disk <= 8; ++disk) cluster->disks[disk].set_is_failed(false);
  for (const NodeId node : {1, 2, 3, 4}) cluster->restart_node(node);
  // Half of the volumes catch up.
  cluster->is_resync_enabled = true;
  cluster->edit_report = [](wire::NodeReport& report) {
    for (wire::VolumeReport& volume : *report.mutable_volumes()) {
      if (volume.id() <= 16) volume.clear_caught_up_disks();
    }
  };
  cluster->runtime.run_for(10s);
  EXPECT_EQ(cluster->get_status().sites(0).owned_volume_count(), 0);
}

}  // namespace
}  // namespace twinstore
