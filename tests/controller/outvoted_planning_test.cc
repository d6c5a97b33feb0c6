// Plans one volume whose copy on disk 2 is outvoted. Disks 1 to 4 are in the north and 5 to 8 in the south.
#include <gtest/gtest.h>

#include "controller/volume_planner.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

class OutvotedPlanningTest : public testing::Test {
 protected:
  OutvotedPlanningTest() {
    DiskView disk;
    disk.condition = DiskCondition::kUp;
    disk.report = &wire::DiskReport::default_instance();
    view_.disks.assign(9, disk);
    volume_.set_id(1);
    volume_.set_activated_epoch(2);
    volume_.mutable_config()->set_epoch(2);
    volume_.mutable_config()->set_owner(1);
    volume_.mutable_last_scrub()->set_epoch(2);
    volume_.mutable_last_scrub()->set_has_majority(true);
    volume_.mutable_last_scrub()->add_mismatched_disks(2);
  }

  wire::VolumeInfo plan_with_members(const std::vector<DiskId>& in_sync_disks) {
    for (const DiskId disk : in_sync_disks) {
      wire::Member& member = *volume_.mutable_config()->add_members();
      member.set_disk(disk);
      member.set_is_in_sync(true);
    }
    wire::MapUpdate update = make_test_map({.disks_per_node = 1, .volume_count = 1});
    *update.add_volumes() = volume_;
    ClusterMap map;
    map.stamp_update(update);
    EXPECT_TRUE(map.apply(update));
    PlanContext context{map, view_, Placement(map)};
    return plan_volume(context, map.get_volume(1), nullptr).value_or(volume_);
  }

  ClusterView view_;
  wire::VolumeInfo volume_;
};

TEST_F(OutvotedPlanningTest, RetainsStaleCopies) {
  wire::StaleCopy& stale = *volume_.add_stale();
  stale.set_disk(3);
  stale.set_last_full_epoch(1);
  EXPECT_EQ(plan_with_members({1, 2, 5, 6}).stale_size(), 1);
}

TEST_F(OutvotedPlanningTest, RemovesTheOutvotedCopyAsSurplus) {
  const wire::VolumeInfo row = plan_with_members({1, 2, 3, 5, 6});
  EXPECT_EQ(find_member(row.config(), 2), nullptr);
  EXPECT_NE(find_member(row.config(), 3), nullptr);
}

TEST_F(OutvotedPlanningTest, DoesNotShedTheLastUsableCopyOfASite) {
  wire::DiskReport report;
  report.set_capacity_bytes(1000);
  report.set_used_bytes(930);
  view_.disks[1].report = &report;
  view_.has_lost_disk[0] = true;
  const wire::VolumeInfo row = plan_with_members({1, 2, 5, 6});
  EXPECT_NE(find_member(row.config(), 1), nullptr);
}

TEST_F(OutvotedPlanningTest, CopiesTheLastUsableCopyWithoutDelay) {
  for (const DiskId disk : {5, 6}) {
    view_.disks[disk].condition = DiskCondition::kDown;
    view_.disks[disk].is_expected_back = true;
  }
  const wire::VolumeInfo row = plan_with_members({1, 2, 5, 6});
  ASSERT_NE(find_member(row.config(), 7), nullptr);
  EXPECT_FALSE(find_member(row.config(), 7)->is_log_only());
}

// No copy is outvoted, but the owner's disk has a damaged value that is neither repaired nor lost.
class PendingRepairPlanningTest : public OutvotedPlanningTest {
 protected:
  PendingRepairPlanningTest() {
    volume_.clear_last_scrub();
    report_.set_unrepaired_value_count(1);
    report_.set_has_unverified_values(true);
    view_.disks[1].report = &report_;
    // Otherwise the stale copy stays for feeds.
    view_.disks[3].is_filling = true;
    wire::StaleCopy& stale = *volume_.add_stale();
    stale.set_disk(3);
    stale.set_last_full_epoch(1);
  }

  wire::DiskReport report_;
};

TEST_F(PendingRepairPlanningTest, RetainsStaleCopiesAndReplacesTheOwner) {
  const wire::VolumeInfo row = plan_with_members({1, 2, 5, 6});
  EXPECT_EQ(row.stale_size(), 1);
  EXPECT_NE(row.config().owner(), 1);
}

TEST_F(PendingRepairPlanningTest, LostValueRetainsNoStaleCopyAndKeepsTheOwner) {
  report_.set_has_unverified_values(false);
  const wire::VolumeInfo row = plan_with_members({1, 2, 5, 6});
  EXPECT_EQ(row.stale_size(), 0);
  EXPECT_EQ(row.config().owner(), 1);
}

}  // namespace
}  // namespace twinstore
