// The controller's wall clock differs from the nodes' timestamps, of which versions consist (WA14).
#include <gtest/gtest.h>

#include "controller/salvage_sources.h"
#include "controller/volume_planner.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

constexpr uint64_t kTrueSeconds = 1'800'000'000;

// Volume 1 has an in-sync copy on disk 1, and a full stale one on disk 5. The parameter is the clock's error.
class ControllerClockTest : public testing::TestWithParam<int64_t> {
 protected:
  ControllerClockTest() {
    DiskView disk;
    disk.condition = DiskCondition::kUp;
    disk.report = &wire::DiskReport::default_instance();
    view_.disks.assign(9, disk);
    view_.timestamp = kTrueSeconds * 1'000'000;
    volume_.set_id(1);
    volume_.set_activated_epoch(2);
    volume_.mutable_config()->set_epoch(2);
    volume_.mutable_config()->set_owner(1);
    wire::Member& member = *volume_.mutable_config()->add_members();
    member.set_disk(1);
    member.set_is_in_sync(true);
    wire::StaleCopy& stale = *volume_.add_stale();
    stale.set_disk(5);
    stale.set_last_full_epoch(1);
  }

  wire::VolumeInfo plan_row(const wire::VolumeReport* report) {
    const uint64_t wall_micros = (kTrueSeconds + GetParam()) * 1'000'000;
    wire::MapUpdate update = make_test_map({.disks_per_node = 1, .volume_count = 1});
    update.mutable_settings()->set_creation_micros(wall_micros - 1'000'000);
    *update.add_volumes() = volume_;
    map_.stamp_update(update);
    EXPECT_TRUE(map_.apply(update));
    PlanContext context{map_, view_, Placement(map_), wall_micros};
    return plan_volume(context, map_.get_volume(1), report).value_or(volume_);
  }

  ClusterMap map_;
  ClusterView view_;
  wire::VolumeInfo volume_;
};

TEST_P(ControllerClockTest, OpenLostPeriodEndsAtTheNodesTimestamp) {
  volume_.set_activated_epoch(1);
  volume_.set_salvage_epoch(2);
  wire::VolumeReport report;
  report.set_epoch(2);
  report.set_is_activated(true);
  report.mutable_lost_period()->set_start_micros(view_.timestamp - 5'000'000);
  EXPECT_EQ(plan_row(&report).lost_period().end_micros(), view_.timestamp);
}

TEST_P(ControllerClockTest, StaleCopyIsCompleteUntilTheNodesTimestampOfTheDegradation) {
  const wire::VolumeInfo row = plan_row(nullptr);
  view_.timestamp += 60'000'000;
  EXPECT_EQ(list_salvage_sources(map_, view_, row).at(5).complete_seconds, kTrueSeconds);
}

INSTANTIATE_TEST_SUITE_P(ErrorSeconds, ControllerClockTest, testing::Values(-3600, 3600));

}  // namespace
}  // namespace twinstore
