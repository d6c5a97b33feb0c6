#include <gtest/gtest.h>

#include <numeric>
#include <set>

#include "cluster/map_follower.h"
#include "cluster/placement.h"
#include "cluster/status.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

ClusterMap make_map(const ClusterShape& shape = {}) {
  ClusterMap map;
  TWINSTORE_CHECK(map.apply(make_test_map(shape)).has_value());
  return map;
}

wire::MapUpdate append_event(ClusterMap& map, const std::string& message,
                             const std::string& token_name = "") {
  wire::MapUpdate update;
  update.add_events()->set_message(message);
  update.mutable_events(0)->set_token_name(token_name);
  map.stamp_update(update);
  TWINSTORE_CHECK(map.apply(update).has_value());
  return update;
}

TEST(ClusterMapTest, RefusesGapForkAndDanglingId) {
  ClusterMap map = make_map();
  wire::MapUpdate update;
  map.stamp_update(update);
  wire::MapUpdate gap = update;
  gap.set_revision(3);
  EXPECT_FALSE(map.apply(gap));
  wire::MapUpdate fork = update;
  fork.set_previous_hash(7);
  EXPECT_FALSE(map.apply(fork));
  update.add_volumes()->set_id(1);
  update.mutable_volumes(0)->mutable_config()->add_members()->set_disk(999);
  EXPECT_FALSE(map.apply(update));
  EXPECT_EQ(map.get_revision(), 1);
  EXPECT_TRUE(map.get_volumes().empty());
}

TEST(ClusterMapTest, DecisionsDoNotDisplaceAuditTrail) {
  ClusterMap map = make_map();
  append_event(map, "audit", "admin");
  for (size_t index = 0; index < kMaxEventCount + 5; ++index) append_event(map, "decision");
  EXPECT_EQ(map.get_events().size(), kMaxEventCount + 1);
  EXPECT_EQ(map.get_events().front().message(), "audit");
}

TEST(MapFollowerTest, RefusesOlderAndForkedMapsAfterRestart) {
  ClusterMap source = make_map();
  ClusterMap fork = source;
  append_event(source, "a");
  for (const char* message : {"b", "c", "d", "e"}) append_event(fork, message);
  ManualRuntime runtime;
  CallbackTransport transport;
  MemoryStateFile file;
  MapFollower(runtime, transport, file, [](const auto&) {}).handle_update(1, source.make_complete_update());

  MapFollower restarted(runtime, transport, file, [](const auto&) {});
  restarted.handle_update(1, make_test_map({}));
  EXPECT_FALSE(restarted.has_conflict()) << "one lagging peer is no conflict";
  restarted.handle_update(1, fork.make_complete_update());
  EXPECT_TRUE(restarted.has_conflict());
  EXPECT_EQ(restarted.get_map().get_revision(), 0);
  append_event(source, "f");
  restarted.handle_update(1, source.make_complete_update());
  EXPECT_EQ(restarted.get_map().get_hash(), source.get_hash());
}

TEST(PlacementTest, FullTopologyIsIndependentBalancedAndSpread) {
  const ClusterMap map = make_map({.nodes_per_site = 24, .disks_per_node = 12, .volume_count = 4096});
  std::vector<VolumeId> volumes(4096);
  std::iota(volumes.begin(), volumes.end(), 1);
  Placement placement(map);
  const auto configs = placement.place_volumes(map, volumes, [](DiskId) { return 0; });
  std::set<DiskList> sets;
  std::map<DiskId, std::set<DiskId>> local_peers;
  for (size_t index = 0; index < configs.size(); ++index) {
    DiskList disks;
    for (const wire::Member& member : configs[index].members()) {
      EXPECT_TRUE(placement.is_independent(member.disk(), disks));
      disks.push_back(member.disk());
    }
    ASSERT_EQ(disks.size(), 4);
    EXPECT_EQ(map.get_disk_site(configs[index].owner()), map.get_home_site(volumes[index]));
    for (size_t member = 0; member < 4; ++member) local_peers[disks[member]].insert(disks[member ^ 1]);
    sets.insert(disks);
  }
  EXPECT_LE(sets.size(), 1728);
  for (const auto& [id, disk] : map.get_disks()) {
    EXPECT_NEAR(placement.get_slot(id).replica_count, 28.4, 2);
    EXPECT_NEAR(placement.get_slot(id).owned_count, 7.1, 4);
    EXPECT_GE(local_peers[id].size(), 8);
  }
}

TEST(PlacementTest, NodesGetEqualSharesOfCopiesAndOwners) {
  for (const auto& [node_count, disk_count, volume_count] :
       std::vector<std::array<uint32_t, 3>>{{4, 1, 8}, {8, 2, 16}, {8, 3, 64}, {24, 12, 4096}}) {
    const ClusterMap map =
        make_map({.nodes_per_site = node_count, .disks_per_node = disk_count, .volume_count = volume_count});
    std::vector<VolumeId> volumes(volume_count);
    std::iota(volumes.begin(), volumes.end(), 1);
    std::map<NodeId, int> copy_counts;
    std::map<NodeId, int> owner_counts;
    for (const auto& config : Placement(map).place_volumes(map, volumes, [](DiskId) { return 0; })) {
      ++owner_counts[map.get_disk(config.owner()).node()];
      for (const wire::Member& member : config.members()) ++copy_counts[map.get_disk(member.disk()).node()];
    }
    const double share = volume_count / (2.0 * node_count);
    for (const auto& [id, node] : map.get_nodes()) {
      EXPECT_NEAR(owner_counts[id], share, 0.05 * share) << volume_count << " volumes";
      EXPECT_NEAR(copy_counts[id], 4 * share, 0.2 * share) << volume_count << " volumes";
    }
  }
}

TEST(StatusTest, EmptyMapIsUnknown) {
  EXPECT_EQ(build_status(ClusterMap(), {}, {}).health(), v1::HEALTH_UNKNOWN);
}

TEST(StatusTest, RebuildRoomNeedsSpaceInSeparateDiskGroups) {
  // North has one disk in each of three groups, and two copies of 200 bytes.
  const auto has_rebuild_room = [](uint64_t third_capacity_bytes) {
    ClusterMap map = make_map({.nodes_per_site = 3, .disks_per_node = 1});
    wire::MapUpdate update;
    wire::NodeReport report;
    for (const DiskId id : {1, 2, 3}) {
      wire::DiskInfo& disk = *update.add_disks() = map.get_disk(id);
      disk.set_state(wire::DISK_STATE_UP);
      disk.set_incarnation(1);
      wire::DiskReport& disk_report = *report.add_disks();
      disk_report.set_id(id);
      disk_report.set_incarnation(1);
      disk_report.set_used_bytes(id == 3 ? 0 : 200);
      disk_report.set_capacity_bytes(id == 3 ? third_capacity_bytes : 10'000);
    }
    map.stamp_update(update);
    EXPECT_TRUE(map.apply(update));
    return build_status(map, {.node_reports = {{1, &report}}}, {}).sites(0).has_rebuild_room();
  };
  EXPECT_TRUE(has_rebuild_room(240));
  EXPECT_FALSE(has_rebuild_room(230));
}

}  // namespace
}  // namespace twinstore
