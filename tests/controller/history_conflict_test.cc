// When the disks of a stopped site may return, if its map has fenced the other site.
#include <gtest/gtest.h>

#include "cluster/generation.h"
#include "controller/failure_detector.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// The map is South's: it has recovered alone, and has fenced North's disks.
class HistoryConflictTest : public testing::Test {
 protected:
  static constexpr uint64_t kGeneration = 200'000;
  static constexpr Incarnation kRegistered = 1;
  static constexpr Incarnation kReopened = 2;

  void SetUp() override {
    wire::MapUpdate update = make_test_map({});
    update.set_revision(get_first_revision(kGeneration));
    update.mutable_settings()->add_generations(kGeneration);
    for (wire::DiskInfo& disk : *update.mutable_disks()) {
      disk.set_uuid(disk.name());
      disk.set_incarnation(kRegistered);
      if (update.nodes(static_cast<int>(disk.node()) - 1).site() == 0) {
        disk.add_fenced_uuids(disk.uuid());
      } else {
        south_disk_ = disk.id();
      }
    }
    ASSERT_TRUE(map_.apply(update));
  }

  // Delivers reports for `duration`, and returns whether `south_disk_`, which has reopened, would be
  // registered at any time. North sends none without `north_revision`.
  bool is_registered_within(Duration duration, std::optional<Revision> north_revision) {
    for (const Time end_time = now_ + duration; now_ < end_time; now_ += timing_.heartbeat_interval) {
      for (const auto& [id, node] : map_.get_nodes()) {
        if (node.site() == 1 || north_revision)
          add_report(id, node.site() == 1 ? map_.get_revision() : *north_revision);
      }
      if (detector_.assess_cluster(map_, reports_, now_).disks.at(south_disk_).incarnation == kReopened)
        return true;
    }
    return false;
  }

  void add_report(NodeId node, Revision revision) {
    wire::NodeReport report;
    report.set_node(node);
    report.set_sequence(++sequence_);
    report.set_map_revision(revision);
    for (const auto& [id, disk] : map_.get_disks()) {
      if (disk.node() != node) continue;
      wire::DiskReport& row = *report.add_disks();
      row.set_id(id);
      row.set_uuid(disk.uuid());
      row.set_incarnation(id == running_disk_ ? kRegistered : kReopened);
    }
    reports_.add_report(report, true, now_);
  }

  const Revision other_revision_ = get_first_revision(kGeneration / 2);
  Timing timing_;
  ClusterMap map_;
  ReportTable reports_{timing_};
  FailureDetector detector_{kFirstControllerId, timing_};
  DiskId south_disk_ = 0;
  DiskId running_disk_ = 0;
  uint64_t sequence_ = 0;
  Time now_ = 100s;
};

TEST_F(HistoryConflictTest, StoppedSiteWaitsUntilTheSiteWithAnotherMapStops) {
  EXPECT_FALSE(is_registered_within(1min, other_revision_));
  // A pause is no stop.
  EXPECT_FALSE(is_registered_within(2s, std::nullopt));
  EXPECT_TRUE(is_registered_within(10s, std::nullopt));
}

TEST_F(HistoryConflictTest, NewControllerWaitsForTheFirstReportsOfFencedNodes) {
  EXPECT_FALSE(is_registered_within(2s, std::nullopt));
  EXPECT_TRUE(is_registered_within(10s, std::nullopt));
}

TEST_F(HistoryConflictTest, FencedNodesThatHaveAppliedTheMapDelayNothing) {
  EXPECT_TRUE(is_registered_within(timing_.heartbeat_interval, map_.get_revision()));
}

TEST_F(HistoryConflictTest, RunningSiteGetsItsDisksBackBesideAnotherMap) {
  running_disk_ = south_disk_ - 1;
  EXPECT_TRUE(is_registered_within(timing_.heartbeat_interval, other_revision_));
}

}  // namespace
}  // namespace twinstore
