// Checks every revision against rules written apart from the planner, under random faults.

#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

std::set<DiskId> get_retained_disks(const wire::VolumeInfo& volume) {
  std::set<DiskId> disks;
  for (const auto& member : volume.config().members()) disks.insert(member.disk());
  for (const auto& copy : volume.stale()) disks.insert(copy.disk());
  return disks;
}

void check_transition(const ClusterMap& map, const wire::VolumeInfo& before, const wire::VolumeInfo& after) {
  const wire::VolumeConfig& old_config = before.config();
  const wire::VolumeConfig& config = after.config();
  EXPECT_EQ(after.history_size(), config.epoch() - std::max<Epoch>(1, after.activated_epoch())) << "C1";
  EXPECT_EQ(get_retained_disks(after).size(), config.members_size() + after.stale_size());
  if (!std::ranges::includes(get_retained_disks(after), get_retained_disks(before))) {
    EXPECT_EQ(after.activated_epoch(), old_config.epoch()) << "C12";
    EXPECT_GE(std::ranges::count_if(old_config.members(), &wire::Member::is_in_sync),
              2 * map.get_settings().copies_per_site())
        << "C12";
  }
  if (config.epoch() == old_config.epoch()) {
    EXPECT_EQ(config.SerializeAsString(), old_config.SerializeAsString());
    return;
  }
  EXPECT_EQ(config.epoch(), old_config.epoch() + 1);
  for (const wire::Member& member : config.members()) {
    const wire::Member* previous = find_member(old_config, member.disk());
    const bool is_continuous = previous != nullptr && previous->incarnation() == member.incarnation();
    EXPECT_TRUE(is_continuous || !member.is_in_sync()) << "C4";
    if (member.disk() != config.owner()) continue;
    const bool is_same_owner = is_continuous && config.owner() == old_config.owner();
    EXPECT_EQ(config.owner_since_epoch(), is_same_owner ? old_config.owner_since_epoch() : config.epoch());
    EXPECT_EQ(member.is_in_sync(), std::ranges::any_of(config.members(), &wire::Member::is_in_sync));
  }
}

class RandomFaultsTest : public ControllerTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(RandomFaultsTest, KeepsInvariantsAndConverges) {
  std::mt19937 random(GetParam());
  const auto draw = [&](uint32_t count) { return static_cast<uint32_t>(random() % count); };
  const ClusterShape shape{2 + draw(4), 1 + draw(2), 1 + draw(2), 12};
  start_cluster(shape);
  cluster->observe_update = [&](const wire::MapUpdate& update) {
    for (const auto& volume : update.volumes())
      check_transition(get_map(), get_map().get_volume(volume.id()), volume);
  };
  for (int step = 0; step < 30; ++step) {
    const NodeId node = 1 + draw(2 * shape.nodes_per_site);
    const NodeId other = 1 + draw(2 * shape.nodes_per_site);
    const DiskId disk = 1 + draw(cluster->disks.size());
    const std::vector<Task> faults = {
        [&] { isolate_peers([](PeerId) { return false; }); },
        [&] { isolate_peers([=](PeerId peer) { return peer == node || peer == other; }); },
        [&] { isolate_peers([this, node](PeerId peer) { return cluster->get_site(peer) == node % 2; }); },
        [&] { cluster->is_cut = [=](PeerId from, PeerId to) { return from == node && to == other; }; },
        [&] { cut_link(); },
        [&] { cluster->restart_node(node); },
        [&] { cluster->hung_disks = {disk}; },
        [&] { cluster->disks[disk].set_is_failed(true); },
        [&] { cluster->disks[disk].set_sync_latency_us(100'000); },
        [&] { cluster->is_resync_enabled = !cluster->is_resync_enabled; },
        [&] { cluster->leader = kFirstControllerId + draw(5); },
    };
    faults[draw(faults.size())]();
    cluster->runtime.run_for(1ms * draw(2000));
  }
  isolate_peers([](PeerId) { return false; });
  cluster->hung_disks.clear();
  cluster->is_resync_enabled = true;
  for (auto& [id, disk] : cluster->disks) {
    if (disk.is_failed()) cluster->restart_node(get_map().get_disk(id).node());
    disk.set_is_failed(false);
    disk.set_sync_latency_us(1000);
  }
  cluster->runtime.run_for(20s);
  ASSERT_EQ(cluster->wait_until_settled(), 0ns) << cluster->get_status().DebugString();
  EXPECT_TRUE(get_evicted_nodes().empty());
  const std::string settled = get_map().get_volume(1).SerializeAsString();
  cluster->runtime.run_for(3s);
  EXPECT_EQ(get_map().get_volume(1).SerializeAsString(), settled);
  EXPECT_EQ(count_members([](const auto&) { return true; }), 2 * shape.copies_per_site * shape.volume_count);
}

INSTANTIATE_TEST_SUITE_P(Seeds, RandomFaultsTest, testing::Range(0U, 600U));

}  // namespace
}  // namespace twinstore
