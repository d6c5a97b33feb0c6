// The planner alone, on nodes that complete every copy at once and report the sizes of their volumes.
#include <gtest/gtest.h>

#include <ctime>
#include <numeric>

#include "cluster/placement.h"
#include "controller/revision_planner.h"
#include "tests/cluster/cluster_fakes.h"

namespace twinstore {
namespace {

constexpr uint64_t kGigabyte = 1'000'000'000;

class CopyBalancerTest : public testing::Test {
 protected:
  // With the keyspaces north, south and state of `shape.volume_count` volumes each, on the first
  // `first_node_count` nodes of each site.
  void create_cluster(const ClusterShape& shape, uint32_t first_node_count) {
    rows_ = make_test_map(shape);
    wire::MapUpdate first = rows_;
    for (const SiteId site : {0U, 1U}) {
      wire::KeyspaceInfo& keyspace = *first.mutable_settings()->add_keyspaces();
      keyspace.set_name(first.settings().site_names(static_cast<int>(site)));
      keyspace.set_home_site(site);
      keyspace.set_first_volume(((site + 1) * shape.volume_count) + 1);
      keyspace.set_volume_count(shape.volume_count);
    }
    const auto is_first = [&](NodeId node) { return (node - 1) % shape.nodes_per_site < first_node_count; };
    first.clear_nodes();
    first.clear_disks();
    for (const wire::NodeInfo& node : rows_.nodes()) {
      if (is_first(node.id())) *first.add_nodes() = node;
    }
    for (const wire::DiskInfo& disk : rows_.disks()) {
      if (is_first(disk.node())) *first.add_disks() = disk;
    }
    ASSERT_TRUE(map.apply(first));
    plan_until_settled();
  }

  void add_remaining_nodes() {
    wire::MapUpdate update;
    for (const wire::NodeInfo& node : rows_.nodes()) {
      if (map.find_node(node.id()) == nullptr) *update.add_nodes() = node;
    }
    for (const wire::DiskInfo& disk : rows_.disks()) {
      if (map.find_disk(disk.id()) == nullptr) *update.add_disks() = disk;
    }
    map.stamp_update(update);
    ASSERT_TRUE(map.apply(update));
  }

  // Returns the share of all stored bytes that has moved.
  double plan_until_settled() {
    uint64_t moved_bytes = 0;
    for (int index = 0; plan_once(index % 3 == 0, moved_bytes) || index % 3 != 0; ++index) {
      if (index < 3000) continue;
      ADD_FAILURE() << "the moves do not end";
      break;
    }
    uint64_t stored_bytes = 0;
    for (const auto& [id, volume] : map.get_volumes()) stored_bytes += 4 * get_bytes(id);
    return static_cast<double>(moved_bytes) / static_cast<double>(stored_bytes);
  }

  void expect_even_keyspaces() {
    std::map<std::pair<std::string, SiteId>, std::map<NodeId, double>> rows;
    for (const auto& [id, volume] : map.get_volumes()) {
      const std::string& keyspace = map.find_volume_keyspace(id)->name();
      for (const wire::Member& member : volume.config().members()) {
        const NodeId node = map.get_disk(member.disk()).node();
        const SiteId site = map.get_node(node).site();
        rows[{"bytes of " + keyspace, site}][node] +=
            static_cast<double>(get_bytes(id)) / get_disk_size(node);
        if (member.disk() == volume.config().owner()) ++rows[{"owners of " + keyspace, site}][node];
      }
    }
    double largest_deviation = 0;
    for (const auto& [key, values] : rows) {
      ASSERT_EQ(2 * values.size(), map.get_nodes().size()) << key.first;
      const auto numbers = std::views::values(values);
      const double mean = std::reduce(numbers.begin(), numbers.end()) / static_cast<double>(values.size());
      for (const auto& [node, value] : values) {
        EXPECT_NEAR(value / mean, 1, 0.25) << key.first << " on node " << node;
        largest_deviation = std::max(largest_deviation, std::abs((value / mean) - 1));
      }
    }
    RecordProperty("deviation_percent", static_cast<int>(100 * largest_deviation));
  }

  ClusterMap map;
  // Its syncing members never catch up.
  VolumeId unfinished_volume = 0;
  std::function<uint64_t(VolumeId)> get_bytes = [](VolumeId) { return 6 * kGigabyte; };
  // In units of 2 TB.
  std::function<uint32_t(NodeId)> get_disk_size = [](NodeId) { return 1; };

 private:
  // Returns whether anything has changed.
  bool plan_once(bool may_rebalance, uint64_t& moved_bytes) {
    std::map<DiskId, wire::DiskReport> disks;
    std::map<VolumeId, wire::VolumeReport> volumes;
    VolumeReports reports;
    for (const auto& [id, volume] : map.get_all_volumes()) {
      wire::VolumeReport& report = volumes[id];
      reports[id] = &report;
      report.set_epoch(volume.config().epoch());
      report.set_is_activated(true);
      for (const wire::Member& member : volume.config().members()) {
        if (!member.is_in_sync() && id != unfinished_volume) report.add_caught_up_disks(member.disk());
        if (is_commit_log(id)) continue;
        wire::DiskUsage& usage = *disks[member.disk()].mutable_usage();
        wire::VolumeBytes& row = *usage.add_volumes();
        row.set_volume(id);
        row.set_bytes(get_bytes(id));
        usage.set_used_bytes(usage.used_bytes() + row.bytes());
      }
    }
    ClusterView view;
    view.disks.resize(rows_.disks_size() + 1);
    for (const auto& [id, disk] : map.get_disks()) {
      // File systems of one size differ a little.
      disks[id].set_capacity_bytes((2000 + (id % 7)) * kGigabyte * get_disk_size(disk.node()));
      view.disks[id] = {
          .condition = DiskCondition::kUp, .incarnation = 1, .is_stable = true, .report = &disks[id]};
    }
    const std::clock_t start_time = std::clock();
    wire::MapUpdate update =
        plan_revision(map, view, reports, {.may_move = true, .may_rebalance = may_rebalance});
    if (!map.get_volumes().empty())
      longest_plan_ =
          std::max<Duration>(longest_plan_, Duration(1s) * (std::clock() - start_time) / CLOCKS_PER_SEC);
    RecordProperty("longest_plan_ms", static_cast<int>(longest_plan_ / 1ms));
    for (const wire::VolumeInfo& volume : update.volumes()) {
      const wire::VolumeInfo* former = map.find_volume(volume.id());
      if (former == nullptr || is_commit_log(volume.id())) continue;
      for (const wire::Member& member : volume.config().members())
        moved_bytes += find_member(former->config(), member.disk()) == nullptr ? get_bytes(volume.id()) : 0;
    }
    const bool has_changed = update.ByteSizeLong() > 0;
    map.stamp_update(update);
    EXPECT_TRUE(map.apply(update));
    return has_changed;
  }

  wire::MapUpdate rows_;
  Duration longest_plan_{};
};

TEST_F(CopyBalancerTest, FullTopologyDoublesWithNoMoreMovesThanAnExactBalanceNeeds) {
  create_cluster({.nodes_per_site = 24, .disks_per_node = 12, .volume_count = 1366}, 12);
  add_remaining_nodes();
  const double moved_share = plan_until_settled();
  RecordProperty("moved_percent", static_cast<int>(100 * moved_share));
  EXPECT_LE(moved_share, 0.5);
  expect_even_keyspaces();
}

TEST_F(CopyBalancerTest, UnequalVolumesAreSpreadByTheirBytesAndNoiseDoesNotKeepThemMoving) {
  // Large tags make every 16th volume twelve times as large.
  const auto get_true_bytes = [](VolumeId volume) {
    return (hash_pair(volume, 0) % 16 == 0 ? 24 : 2) * kGigabyte;
  };
  get_bytes = get_true_bytes;
  create_cluster(
      {.nodes_per_site = 8, .disks_per_node = 3, .volume_count = 256, .machines = {1, 1, 2, 2, 3, 3, 4, 4}},
      4);
  add_remaining_nodes();
  const double moved_share = plan_until_settled();
  RecordProperty("moved_percent", static_cast<int>(100 * moved_share));
  EXPECT_LE(moved_share, 0.52);
  expect_even_keyspaces();

  // Compactions change each size by up to a fifth. The first changes may still tighten the balance.
  std::array<double, 2> moved_shares{};
  for (uint32_t round = 0; round < 60; ++round) {
    get_bytes = [=](VolumeId volume) {
      return get_true_bytes(volume) / 100 * (90 + (hash_pair(volume, round + 1) % 21));
    };
    moved_shares.at(round / 30) += plan_until_settled();
  }
  RecordProperty("noise_moved_permille",
                 fmt::format("{:.1f}, {:.1f}", 1000 * moved_shares[0], 1000 * moved_shares[1]));
  EXPECT_LT(moved_shares[0], 0.05);
  EXPECT_LT(moved_shares[1], 0.005);
}

TEST_F(CopyBalancerTest, DisksGetCopiesInProportionToTheirCapacity) {
  get_disk_size = [](NodeId node) { return node % 3 == 0 ? 2 : 1; };
  create_cluster({.nodes_per_site = 12, .disks_per_node = 2, .volume_count = 256}, 12);
  for (const auto& [id, volume] : map.get_volumes()) {
    ASSERT_EQ(volume.config().epoch(), 1) << "volume " << id << " was created on the wrong disks";
  }
  expect_even_keyspaces();
  get_disk_size = [](NodeId node) { return node % 3 == 1 ? 2 : 1; };
  plan_until_settled();
  expect_even_keyspaces();
}

TEST_F(CopyBalancerTest, NothingMovesWhileAnotherVolumeRegainsACopy) {
  create_cluster({.nodes_per_site = 8, .disks_per_node = 2, .volume_count = 32}, 4);
  add_remaining_nodes();
  wire::MapUpdate update;
  wire::VolumeInfo& volume = *update.add_volumes() = map.get_volume(1);
  auto& members = *volume.mutable_config()->mutable_members();
  wire::Member& member = members[members[0].disk() == volume.config().owner() ? 1 : 0];
  member.set_is_in_sync(false);
  member.set_copy_start_epoch(volume.config().epoch());
  volume.set_degraded_since_seconds(1);
  map.stamp_update(update);
  ASSERT_TRUE(map.apply(update));
  unfinished_volume = 1;
  EXPECT_EQ(plan_until_settled(), 0);
  unfinished_volume = 0;
  EXPECT_GT(plan_until_settled(), 0);
}

// The one small machine must hold a copy of every volume, so each of its copies has lighter disks that it
// cannot use.
TEST_F(CopyBalancerTest, ImbalanceThatNoMoveCanCureMovesNothing) {
  ClusterShape shape{.nodes_per_site = 24, .disks_per_node = 12, .volume_count = 1366};
  shape.machines.resize(18, 1);
  shape.machines.resize(24, 2);
  create_cluster(shape, 24);
  EXPECT_EQ(plan_until_settled(), 0);
}

}  // namespace
}  // namespace twinstore
