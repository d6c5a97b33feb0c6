#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

// The parameters are the final nodes per site, the disks per node and the volumes per keyspace.
class BalanceTest : public ControllerTest,
                    public testing::WithParamInterface<std::tuple<uint32_t, uint32_t, uint32_t>> {
 protected:
  void set_second_half_draining(bool is_draining) {
    const uint32_t site_node_count = std::get<0>(GetParam());
    for (const auto& [id, node] : get_map().get_nodes()) {
      if ((id - 1) % site_node_count < site_node_count / 2) continue;
      v1::SetDrainingRequest request;
      request.set_node(node.name());
      request.set_is_draining(is_draining);
      ASSERT_EQ(cluster->call_admin("SetDraining", request).error_message(), "");
    }
  }

  // Returns once no epoch has begun for `duration`.
  void wait_for_last_move(Duration duration) {
    const auto sum_epochs = [&] {
      Epoch sum = 0;
      for (const auto& [id, volume] : get_map().get_volumes()) sum += volume.config().epoch();
      return sum;
    };
    Epoch sum = 0;
    for (int round = 0; std::exchange(sum, sum_epochs()) != sum_epochs(); ++round) {
      ASSERT_LT(round, 100) << "the moves do not end";
      cluster->runtime.run_for(duration);
    }
  }

  void expect_even(const std::map<NodeId, int>& counts, SiteId site, const std::string& description) {
    const uint32_t site_node_count = std::get<0>(GetParam());
    std::vector<int> site_counts;
    for (NodeId node = site * site_node_count + 1; site_counts.size() < site_node_count; ++node)
      site_counts.push_back(counts.contains(node) ? counts.at(node) : 0);
    const double mean = std::reduce(site_counts.begin(), site_counts.end(), 0.0) / site_node_count;
    for (const int count : site_counts)
      EXPECT_NEAR(count, mean, mean / 4) << description << ": " << testing::PrintToString(site_counts);
  }
};

TEST_P(BalanceTest, EachKeyspaceIsWithinAQuarterOfTheMeanAfterTheNodesDouble) {
  const auto [site_node_count, disk_count, volume_count] = GetParam();
  start_cluster(
      {.nodes_per_site = site_node_count, .disks_per_node = disk_count, .volume_count = 2 * volume_count});
  set_second_half_draining(true);
  for (const char* site : {"north", "south"}) {
    v1::AddKeyspaceRequest request;
    request.set_name(site);
    request.set_home_site(site);
    request.set_volume_count(volume_count);
    ASSERT_EQ(cluster->call_admin("AddKeyspace", request).error_message(), "");
  }
  wait_for_last_move(2s);
  set_second_half_draining(false);
  cluster->runtime.run_for(60s);
  wait_for_last_move(5s);

  std::map<DiskId, int> disk_counts;
  for (const wire::KeyspaceInfo& keyspace : get_map().get_settings().keyspaces()) {
    std::map<NodeId, int> copy_counts;
    std::map<NodeId, int> owned_counts;
    for (uint32_t index = 0; index < keyspace.volume_count(); ++index) {
      const VolumeId volume = keyspace.first_volume() + index;
      ++owned_counts[get_map().find_owner_node(volume)];
      for (const wire::Member& member : get_map().get_volume(volume).config().members()) {
        ++copy_counts[get_map().get_disk(member.disk()).node()];
        ++disk_counts[member.disk()];
      }
    }
    for (const SiteId site : {0U, 1U}) {
      expect_even(copy_counts, site, "copies of " + keyspace.name());
      expect_even(owned_counts, site, "owners of " + keyspace.name());
    }
  }
  const double mean = 8.0 * volume_count / site_node_count / disk_count;
  for (const auto& [id, disk] : get_map().get_disks()) EXPECT_NEAR(disk_counts[id], mean, mean / 4) << id;
}

INSTANTIATE_TEST_SUITE_P(Shapes, BalanceTest,
                         testing::Values(std::tuple(4U, 2U, 21U), std::tuple(8U, 3U, 64U),
                                         std::tuple(6U, 1U, 48U)));

TEST_F(ControllerTest, NewClusterMovesNothingForBalance) {
  start_cluster({.nodes_per_site = 5, .disks_per_node = 3, .volume_count = 97});
  expect_no_eviction_for(70s);
}

}  // namespace
}  // namespace twinstore
