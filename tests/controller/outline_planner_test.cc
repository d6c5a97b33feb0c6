#include "controller/outline_planner.h"

#include <gtest/gtest.h>

#include "cluster/generation.h"
#include "cluster/map_outline.h"

namespace twinstore {
namespace {

// A map with one disk, whose latest action is in `action_revision`.
wire::MapUpdate make_map_update(Revision revision, Revision action_revision) {
  wire::MapUpdate update;
  update.set_is_complete(true);
  update.set_revision(revision);
  update.add_nodes()->set_id(1);
  wire::DiskInfo& disk = *update.add_disks();
  disk.set_id(1);
  disk.set_node(1);
  if (revision >= kMinGenerationGap) disk.set_inventory_revision(revision);
  wire::Event& action = *update.add_events();
  action.set_revision(action_revision);
  action.set_token_name("admin");
  return update;
}

ClusterMap make_map(const wire::MapUpdate& update) {
  ClusterMap map;
  EXPECT_TRUE(map.apply(update));
  return map;
}

// Returns whether `map` lacked a part of the outline of `lost_map`.
bool merge_outline(ClusterMap& map, const wire::MapUpdate& lost_map) {
  std::optional<wire::MapUpdate> update = plan_outline_merge(map, make_map_outline(make_map(lost_map)));
  if (!update) return false;
  map.stamp_update(*update);
  EXPECT_TRUE(map.apply(*update));
  return true;
}

TEST(OutlinePlanner, MergesLostRestoresOnceAndKeepsLaterOnes) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  recovered.mutable_settings()->add_restores()->set_begin_version(200);
  ClusterMap map = make_map(recovered);
  wire::MapUpdate lost_map = make_map_update(9, 8);
  lost_map.mutable_settings()->add_restores()->set_begin_version(100);
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_FALSE(merge_outline(map, lost_map));
  EXPECT_FALSE(merge_outline(map, make_map_update(7, 6)));
  ASSERT_EQ(map.get_settings().restores_size(), 2);
  EXPECT_EQ(map.get_settings().restores(0).begin_version(), 100);
}

TEST(OutlinePlanner, AddedDiskOfARemovedNodeIsRemoved) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  wire::MapUpdate lost_map = make_map_update(9, 8);
  lost_map.add_nodes()->set_id(2);
  (*recovered.add_nodes() = lost_map.nodes(1)).set_is_removed(true);
  wire::DiskInfo& disk = *lost_map.add_disks();
  disk.set_id(2);
  disk.set_node(2);
  ClusterMap map = make_map(recovered);
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_TRUE(map.get_removed_disks().contains(2));
}

TEST(OutlinePlanner, MergesACommitLogThatWasCreatedAfterTheLatestAction) {
  ClusterMap map = make_map(make_map_update(kMinGenerationGap, 5));
  wire::MapUpdate lost_map = make_map_update(9, 5);
  EXPECT_FALSE(merge_outline(map, lost_map));
  wire::VolumeInfo& log = *lost_map.add_volumes();
  log.set_id(kFirstCommitLogId);
  log.set_home_node(1);
  ASSERT_TRUE(merge_outline(map, lost_map));
  EXPECT_EQ(list_disks_without_inventory(map, map.get_volume(kFirstCommitLogId)), std::set<DiskId>{1});
  EXPECT_FALSE(merge_outline(map, lost_map));
}

}  // namespace
}  // namespace twinstore
