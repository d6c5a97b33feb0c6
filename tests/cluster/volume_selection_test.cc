#include "cluster/volume_selection.h"

#include <gtest/gtest.h>

namespace twinstore {
namespace {

TEST(VolumeSelectionTest, TestsOnlyTheRowsOfAnUpdateWithoutDisks) {
  ClusterMap map;
  int test_count = 0;
  VolumeSelection selection(map, [&](const wire::VolumeInfo& volume) {
    ++test_count;
    return volume.lacks_room();
  });
  const auto apply_update = [&](wire::MapUpdate update, const std::map<VolumeId, bool>& rows) {
    update.set_revision(map.get_revision() + 1);
    for (const auto& [id, lacks_room] : rows) {
      wire::VolumeInfo& volume = *update.add_volumes();
      volume.set_id(id);
      volume.set_lacks_room(lacks_room);
    }
    const Result<> applied = map.apply(update);
    ASSERT_TRUE(applied) << applied.error().message;
    test_count = 0;
    selection.apply_update(update);
  };
  wire::MapUpdate complete;
  complete.set_is_complete(true);
  wire::KeyspaceInfo& keyspace = *complete.mutable_settings()->add_keyspaces();
  keyspace.set_first_volume(1);
  keyspace.set_volume_count(3);
  complete.add_nodes()->set_id(1);
  apply_update(complete, {{1, true}, {2, false}, {3, true}});
  EXPECT_EQ(selection.get_volumes(), (std::set<VolumeId>{1, 3}));

  apply_update({}, {{1, false}, {2, true}});
  EXPECT_EQ(selection.get_volumes(), (std::set<VolumeId>{2, 3}));
  EXPECT_EQ(test_count, 2);

  wire::MapUpdate disk_update;
  wire::DiskInfo& disk = *disk_update.add_disks();
  disk.set_id(1);
  disk.set_node(1);
  apply_update(disk_update, {});
  EXPECT_EQ(test_count, 3);
}

}  // namespace
}  // namespace twinstore
