#include "controller/etcd/recovered_map.h"

#include <gtest/gtest.h>

#include "cluster/disk_history.h"
#include "cluster/generation.h"
#include "common/topology.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

// Volume 1 is in epoch 7, with in-sync disks 1 and 2. Disk 2 has been emptied since.
ClusterMap make_base_map() {
  wire::MapUpdate update = make_test_map({});
  update.set_revision(10);
  update.mutable_disks(1)->set_trusted_since_revision(10);
  wire::VolumeInfo& volume = *update.add_volumes();
  volume.set_id(1);
  volume.mutable_config()->set_epoch(7);
  volume.mutable_config()->set_revision(9);
  for (const DiskId disk : {1, 2}) {
    wire::Member& member = *volume.mutable_config()->add_members();
    member.set_disk(disk);
    member.set_is_in_sync(true);
  }
  ClusterMap map;
  EXPECT_TRUE(map.apply(update));
  return map;
}

std::map<DiskId, Incarnation> list_incarnations(const ClusterMap& map) {
  std::map<DiskId, Incarnation> incarnations;
  for (const auto& [id, disk] : map.get_disks()) incarnations[id] = disk.incarnation();
  return incarnations;
}

TEST(RecoveredMap, SkipsTheRevisionsAndEpochsOfTheLostControllersWhateverTheClock) {
  for (const uint64_t generation : {3, 1'800'000'000}) {
    ClusterMap map = make_base_map();
    ASSERT_TRUE(map.apply(make_recovered_map(map, list_incarnations(map), generation, 0)));
    EXPECT_GT(map.get_revision(), kMinGenerationGap);
    const wire::VolumeInfo& volume = map.get_volume(1);
    ASSERT_EQ(volume.history_size(), 1);
    EXPECT_TRUE(is_of_earlier_generation(volume, volume.history(0).epoch()));
    EXPECT_TRUE(is_of_earlier_generation(volume, volume.history(0).epoch() + 1000));
  }
}

TEST(RecoveredMap, GenerationsOfAllControllersAreAGapApartAndAboveTheKnownOne) {
  for (const uint64_t known : {1, 100'000, 199'900, 199'999, 1'800'000'000}) {
    Revision previous = get_first_revision(known);
    for (PeerId controller = kFirstControllerId; controller <= kLastControllerId; ++controller) {
      const uint64_t generation = choose_generation(controller, known, 0, 0);
      EXPECT_EQ(choose_generation(controller, 1, get_first_revision(known), 0), generation);
      const Revision revision = get_first_revision(generation);
      ASSERT_GE(revision, previous + 4 * kMinGenerationGap);
      previous = revision;
    }
  }
}

TEST(RecoveredMap, ClockOrdersOnlyRecoveriesThatDoNotKnowEachOther) {
  constexpr uint64_t kMicros = 1'800'000'000'000'000;
  const uint64_t abandoned = choose_generation(kLastControllerId, 1, 0, kMicros);
  EXPECT_GT(choose_generation(kFirstControllerId, 1, 0, kMicros + 15s / 1us), abandoned);
  EXPECT_GT(choose_generation(kFirstControllerId, abandoned, 0, 0), abandoned);
  EXPECT_NE(choose_generation(kFirstControllerId, 1, 0, kMicros), abandoned);
  EXPECT_LT(choose_generation(kLastControllerId, 1, 0, INT64_MAX), INT64_MAX / get_first_revision(2) * 2);
}

TEST(RecoveredMap, DisksOfRestartedOrSilentNodesAreDownUntilTheyReport) {
  wire::MapUpdate update = make_base_map().make_complete_update();
  for (wire::DiskInfo& disk : *update.mutable_disks()) {
    disk.set_state(wire::DISK_STATE_UP);
    disk.set_incarnation(1);
  }
  ClusterMap map;
  ASSERT_TRUE(map.apply(update));
  ASSERT_TRUE(map.apply(make_recovered_map(map, {{1, 1}, {3, 2}}, 3, 0)));
  for (const auto& [id, disk] : map.get_disks()) {
    EXPECT_EQ(disk.state() == wire::DISK_STATE_UP, disk.node() == 1) << id;
    EXPECT_EQ(disk.inventory_revision() == 0, disk.node() == 1) << id;
  }
}

TEST(RecoveredMap, EmptiedDiskDoesNotBecomeAFullCopy) {
  ClusterMap map = make_base_map();
  ASSERT_TRUE(map.apply(make_recovered_map(map, list_incarnations(map), 3, 0)));
  const wire::VolumeInfo& volume = map.get_volume(1);
  EXPECT_EQ(get_last_full_epoch(map.get_disk(1), volume), volume.config().epoch());
  EXPECT_EQ(get_last_full_epoch(map.get_disk(2), volume), 0);
}

}  // namespace
}  // namespace twinstore
