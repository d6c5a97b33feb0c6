#include "cluster/disk_projection.h"

#include <gtest/gtest.h>

#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

constexpr SiteId kNorth = 0;
constexpr SiteId kSouth = 1;
constexpr double kTolerance = 1e-9;

// Disks 1 and 2 are in North, 3 and 4 in South. Each has every volume, and takes 10 ms per read at 10 MB/s.
class DiskProjectionTest : public testing::Test {
 protected:
  DiskProjectionTest() {
    wire::MapUpdate update = make_test_map({.nodes_per_site = 2, .disks_per_node = 1, .volume_count = 10});
    for (VolumeId id = 1; id <= 10; ++id) {
      wire::VolumeInfo& volume = *update.add_volumes();
      volume.set_id(id);
      for (DiskId disk = 1; disk <= 4; ++disk) {
        wire::Member& member = *volume.mutable_config()->add_members();
        member.set_disk(disk);
        member.set_is_in_sync(true);
        loads[disk].mutable_speed()->set_seconds_per_read(0.01);
        loads[disk].mutable_speed()->set_seconds_per_byte(1e-7);
      }
    }
    ClusterMap().stamp_update(update);
    EXPECT_TRUE(map.apply(update));
  }

  // Ten reads of 100 KB a second on disk 1, which take 20% of a device.
  void add_reads(VolumeId volume, double busy_fraction = 0.2) {
    wire::VolumeReadLoad& reads = *loads[1].add_volumes();
    reads.set_volume(volume);
    reads.set_reads_per_second(10);
    reads.set_bytes_per_second(1e6);
    reads.set_busy_fraction(busy_fraction);
  }

  double project_utilization(DiskId disk, double counter_share = 1) {
    return project_disk_utilizations(map, map.get_disk_site(disk), loads, counter_share).value().at(disk);
  }

  ClusterMap map;
  std::map<DiskId, wire::DiskLoad> loads;
};

TEST_F(DiskProjectionTest, OneVolumeMovesAsAWholeAtTheSpeedOfItsSuccessor) {
  add_reads(1);
  loads[4].mutable_speed()->set_seconds_per_byte(1e-6);
  EXPECT_NEAR(project_utilization(3), 0.2, kTolerance);
  EXPECT_NEAR(project_utilization(4), 1.1, kTolerance);
}

TEST_F(DiskProjectionTest, ManyVolumesSpreadOverTheWorkingDisks) {
  for (VolumeId volume = 1; volume <= 10; ++volume) add_reads(volume);
  EXPECT_NEAR(project_utilization(3), 1.1, kTolerance);
  loads.erase(4);
  EXPECT_NEAR(project_utilization(3), 2, kTolerance);
}

TEST_F(DiskProjectionTest, PageCacheHelpsOnlyThePresentOwner) {
  add_reads(1, 0.001);
  EXPECT_NEAR(project_utilization(1), 0.001, kTolerance);
  EXPECT_NEAR(project_utilization(3), 0.2, kTolerance);
}

TEST_F(DiskProjectionTest, CounterWritesReduceTheCapacityForReadsButAreNoObstacleAlone) {
  loads[3].set_log_bytes_per_second(1e7);
  EXPECT_NEAR(project_utilization(3), 0.8, kTolerance);
  add_reads(1);
  EXPECT_NEAR(project_utilization(3), 1, kTolerance);
  EXPECT_NEAR(project_utilization(3, 0.1), 0.4, kTolerance);
}

TEST_F(DiskProjectionTest, UnmeasuredSuccessorGivesNoProjection) {
  loads[3].clear_speed();
  EXPECT_TRUE(project_disk_utilizations(map, kSouth, loads, 1));
  add_reads(1);
  EXPECT_FALSE(project_disk_utilizations(map, kSouth, loads, 1));
  EXPECT_TRUE(project_disk_utilizations(map, kNorth, loads, 1));
}

}  // namespace
}  // namespace twinstore
