#include "controller/revision_planner.h"
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

TEST_F(ControllerTest, KeyspaceWithTheIdsOfAChildIsRenumberedUnlessItHasServed) {
  start_cluster();
  wire::MapUpdate rows = get_map().make_complete_update();
  const VolumeId child_id = get_map().get_next_volume_id();
  wire::VolumeInfo& child = *rows.add_volumes() = get_map().get_volume(1);
  child.set_id(child_id);
  child.mutable_origin()->set_parent(1);
  wire::KeyspaceInfo& keyspace = *rows.mutable_settings()->add_keyspaces();
  keyspace.set_name("extra");
  keyspace.set_first_volume(child_id);
  keyspace.set_volume_count(1);
  const auto plan_first_volume = [&] {
    ClusterMap map;
    EXPECT_TRUE(map.apply(rows));
    ClusterView view;
    view.disks.resize(map.get_disks().size() + 1, {.condition = DiskCondition::kDown});
    for (const auto& [id, disk] : map.get_disks()) view.disks[id].incarnation = disk.incarnation();
    const wire::MapUpdate update = plan_revision(map, view, {}, {});
    return (update.has_settings() ? update.settings() : map.get_settings())
        .keyspaces()
        .rbegin()
        ->first_volume();
  };
  add_event(rows, "KEYSPACE_ADDED", "");
  EXPECT_EQ(plan_first_volume(), child_id + 1);
  add_event(rows, "DISKS_UP", "");
  EXPECT_EQ(plan_first_volume(), child_id);
}

}  // namespace
}  // namespace twinstore
