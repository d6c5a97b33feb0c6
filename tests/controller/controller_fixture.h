#pragma once

#include <gtest/gtest.h>

#include <algorithm>

#include "tests/controller/model_cluster.h"

namespace twinstore {

class ControllerTest : public testing::Test {
 protected:
  void start_cluster(const ClusterShape& shape = {}) {
    cluster = std::make_unique<ModelCluster>(shape);
    ASSERT_LT(cluster->wait_until_settled(), 5s);
    cluster->runtime.run_for(3s);
  }

  [[nodiscard]] const ClusterMap& get_map() const { return cluster->get_map(); }
  [[nodiscard]] bool is_up(DiskId disk) const {
    return get_map().get_disk(disk).state() == wire::DISK_STATE_UP;
  }
  [[nodiscard]] std::set<NodeId> get_evicted_nodes() const {
    std::set<NodeId> nodes;
    for (const auto& [id, disk] : get_map().get_disks()) {
      if (!is_up(id)) nodes.insert(disk.node());
    }
    return nodes;
  }
  [[nodiscard]] size_t count_members(const std::function<bool(const wire::Member&)>& is_selected) const {
    size_t count = 0;
    for (const auto& [id, volume] : get_map().get_volumes())
      count += std::ranges::count_if(volume.config().members(), is_selected);
    return count;
  }
  [[nodiscard]] size_t count_disk_members(DiskId disk) const {
    return count_members([&](const wire::Member& member) { return member.disk() == disk; });
  }
  // Silently disconnects the selected processes from all others.
  void isolate_peers(const std::function<bool(PeerId)>& is_selected) {
    cluster->is_cut = [=](PeerId from, PeerId to) { return is_selected(from) || is_selected(to); };
  }
  void cut_link() {
    cluster->is_cut = [this](PeerId from, PeerId to) {
      return cluster->get_site(from) + cluster->get_site(to) == 1;
    };
  }
  void expect_no_eviction_for(Duration duration) {
    cluster->runtime.run_for(duration);
    for (const auto& [id, volume] : get_map().get_volumes()) ASSERT_EQ(volume.config().epoch(), 1);
  }
  void heal_and_settle() {
    isolate_peers([](PeerId) { return false; });
    cluster->hung_disks.clear();
    cluster->is_resync_enabled = true;
    EXPECT_LT(cluster->wait_until_settled(), 10s);
  }

  std::unique_ptr<ModelCluster> cluster;
};

}  // namespace twinstore
