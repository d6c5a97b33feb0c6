#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

class RepairTest : public ControllerTest {
 protected:
  // North returns from an outage, and every copy there stays syncing.
  void SetUp() override {
    start_cluster({.copies_per_site = 1});
    isolate_peers([&](PeerId peer) { return cluster->get_site(peer) == 0; });
    cluster->runtime.run_for(2s);
    cluster->is_resync_enabled = false;
    isolate_peers([](PeerId) { return false; });
    cluster->runtime.run_for(5s);
  }

  [[nodiscard]] DiskId find_north_disk(VolumeId volume) const {
    for (const wire::Member& member : get_map().get_volume(volume).config().members()) {
      if (get_map().get_disk_site(member.disk()) == 0) return member.disk();
    }
    return 0;
  }
};

TEST_F(RepairTest, StatusKeepsLatestEstimateAndSumsVolumes) {
  cluster->edit_report = [&](wire::NodeReport& report) {
    for (const VolumeId volume : {1, 2}) {
      if (get_map().get_disk(find_north_disk(volume)).node() != report.node()) continue;
      wire::RepairReport::Copy& copy = *report.mutable_repairs()->add_copies();
      copy.set_volume(volume);
      copy.set_disk(find_north_disk(volume));
      copy.set_remaining_bytes(1000 * uint64_t{volume});
      copy.set_remaining_seconds(10 * uint64_t{volume});
    }
  };
  cluster->runtime.run_for(200ms);
  cluster->edit_report = [](wire::NodeReport&) {};
  cluster->runtime.run_for(500ms);
  const v1::GetStatusResponse status = cluster->get_status();
  EXPECT_EQ(status.volumes(0).repair().remaining_seconds(), 10);
  EXPECT_FALSE(status.volumes(2).has_repair());
  EXPECT_EQ(status.summary().repair().remaining_bytes(), 3000);
  EXPECT_EQ(status.summary().repair().remaining_seconds(), 20);
  heal_and_settle();
  EXPECT_FALSE(cluster->get_status().summary().has_repair());
}

TEST_F(RepairTest, CopiesThatCrossTheLinkShareOneQueue) {
  cluster->edit_report = [&](wire::NodeReport& report) {
    if (cluster->get_site(report.node()) == 0) report.mutable_repairs()->set_link_bytes_per_second(25);
    for (const VolumeId volume : {1, 2, 3}) {
      if (get_map().get_disk(find_north_disk(volume)).node() != report.node()) continue;
      wire::RepairReport::Copy& copy = *report.mutable_repairs()->add_copies();
      copy.set_volume(volume);
      copy.set_disk(find_north_disk(volume));
      copy.set_remaining_bytes(1000);
      copy.set_link_priority(volume == 3 ? 0 : 1);
    }
  };
  cluster->runtime.run_for(200ms);
  const v1::GetStatusResponse status = cluster->get_status();
  EXPECT_EQ(status.volumes(2).repair().remaining_seconds(), 11);
  EXPECT_EQ(status.volumes(0).repair().remaining_seconds(), 21);
  EXPECT_EQ(status.summary().repair().remaining_seconds(), 31);
}

TEST_F(RepairTest, KeyspaceFailsBackOnceThreeQuartersAreCopied) {
  // North is the home of the 16 even volumes.
  for (const auto& [copied_count, away_count] : {std::pair(11U, 16U), {12, 4}}) {
    cluster->edit_report = [&](wire::NodeReport& report) {
      for (VolumeId id = 2; id <= 2 * copied_count; id += 2) {
        const wire::VolumeConfig& config = get_map().get_volume(id).config();
        if (get_map().find_owner_node(id) != report.node() ||
            find_member(config, find_north_disk(id))->is_in_sync())
          continue;
        wire::VolumeReport& volume = *report.add_volumes();
        volume.set_id(id);
        volume.set_epoch(config.epoch());
        volume.set_is_activated(true);
        volume.add_caught_up_disks(find_north_disk(id));
      }
    };
    cluster->runtime.run_for(5s);
    EXPECT_EQ(cluster->get_status().summary().away_owner_count(), away_count);
  }
}

using EmptySiteTest = ControllerTest;

TEST_F(EmptySiteTest, CopiesSpreadEvenlyAfterTheSiteFailedNodeByNode) {
  start_cluster({.nodes_per_site = 8, .volume_count = 128});
  cluster->is_resync_enabled = false;
  isolate_peers([](PeerId peer) { return peer == 7 || peer == 8; });
  ASSERT_LT(cluster->wait_until([&] { return get_evicted_nodes().size() == 2; }), 5s);
  isolate_peers([](PeerId peer) { return peer <= 8; });
  cluster->runtime.run_for(3s);
  for (DiskId disk = 1; disk <= 16; ++disk) cluster->disks.at(disk).set_uuid(fmt::format("empty-{}", disk));
  for (NodeId node = 1; node <= 8; ++node) cluster->restart_node(node);
  heal_and_settle();
  for (DiskId disk = 1; disk <= 16; ++disk) EXPECT_NEAR(count_disk_members(disk), 16, 4) << disk;
}

}  // namespace
}  // namespace twinstore
