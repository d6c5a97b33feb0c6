#include <gtest/gtest.h>

#include "cluster/status.h"

namespace twinstore {
namespace {

// Disk 1 has volumes 1 to 3 in sync. Disk 2 has volume 1 in sync, and is a syncing member of the others.
ClusterMap make_map() {
  wire::MapUpdate update;
  update.set_revision(1);
  update.set_is_complete(true);
  for (const char* name : {"north", "south"}) {
    wire::ClusterSettings& settings = *update.mutable_settings();
    settings.add_site_names(name);
    const uint32_t id = settings.site_names_size();
    wire::KeyspaceInfo& keyspace = *settings.add_keyspaces();
    keyspace.set_name(name);
    keyspace.set_first_volume(id == 1 ? 1 : 3);
    keyspace.set_volume_count(id == 1 ? 2 : 1);
    update.add_nodes()->set_id(id);
    wire::DiskInfo& disk = *update.add_disks();
    disk.set_id(id);
    disk.set_node(id);
  }
  for (const VolumeId id : {1, 2, 3}) {
    wire::VolumeInfo& volume = *update.add_volumes();
    volume.set_id(id);
    for (const DiskId disk : {1, 2}) {
      wire::Member& member = *volume.mutable_config()->add_members();
      member.set_disk(disk);
      member.set_is_in_sync(disk == 1 || id == 1);
    }
  }
  ClusterMap map;
  EXPECT_TRUE(map.apply(update));
  return map;
}

wire::NodeReport make_report(DiskId id, const std::map<VolumeId, uint64_t>& sizes) {
  wire::NodeReport report;
  wire::DiskReport& disk = *report.add_disks();
  disk.set_id(id);
  for (const auto& [volume, bytes] : sizes) {
    wire::VolumeBytes& row = *disk.mutable_usage()->add_volumes();
    row.set_volume(volume);
    row.set_bytes(bytes);
  }
  return report;
}

TEST(KeyspaceSizesTest, SumTheLargestInSyncCopiesAndAreAbsentIfOneIsUnknown) {
  const wire::NodeReport first = make_report(1, {{1, 100}, {2, 30}});
  const wire::NodeReport second = make_report(2, {{1, 110}, {2, 500}, {3, 7}, {99, 1}});
  const v1::GetStatusResponse status =
      build_status(make_map(), {.node_reports = {{1, &first}, {2, &second}}}, {});
  ASSERT_EQ(status.keyspaces_size(), 2);
  EXPECT_EQ(status.keyspaces(0).ShortDebugString(),
            R"(name: "north" volume_count: 2 size_bytes: 140 max_volume_bytes: 110)");
  EXPECT_EQ(status.keyspaces(1).ShortDebugString(), R"(name: "south" volume_count: 1)");
  EXPECT_EQ(status.volumes(1).size_bytes(), 30);
}

}  // namespace
}  // namespace twinstore
