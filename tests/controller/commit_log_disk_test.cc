// Nodes with a hard disk, whose id is odd, and a commit log disk.
#include "tests/controller/controller_fixture.h"

namespace twinstore {
namespace {

class CommitLogDiskTest : public ControllerTest {
 protected:
  static bool is_commit_log_disk(DiskId disk) { return disk % 2 == 0; }

  void mark_disks() {
    for (auto& [id, disk] : cluster->disks) {
      disk.set_is_commit_log_disk(is_commit_log_disk(id));
      disk.set_sync_latency_us(is_commit_log_disk(id) ? 100 : 20'000);
    }
  }

  int count_misplaced_copies() {
    int count = 0;
    for (const auto& [id, volume] : get_map().get_all_volumes()) {
      for (const wire::Member& member : volume.config().members())
        count += is_commit_log(id) != is_commit_log_disk(member.disk()) ? 1 : 0;
    }
    return count;
  }

  void expect_separation() {
    EXPECT_LT(cluster->wait_until([&] { return count_misplaced_copies() == 0; }), 30s);
    EXPECT_LT(cluster->wait_until_settled(), 30s);
    const Revision revision = get_map().get_revision();
    cluster->runtime.run_for(5s);
    EXPECT_LE(get_map().get_revision(), revision + 1);
    for (const auto& [id, log] : get_map().get_commit_logs()) EXPECT_EQ(log.config().members_size(), 4);
    for (const auto& [id, disk] : get_map().get_disks()) EXPECT_TRUE(is_up(id)) << disk.state_reason();
  }
};

TEST_F(CommitLogDiskTest, NewClusterPutsNoVolumeOnThem) {
  cluster = std::make_unique<ModelCluster>();
  mark_disks();
  cluster->observe_update = [](const wire::MapUpdate& update) {
    for (const wire::VolumeInfo& volume : update.volumes()) {
      for (const wire::Member& member : volume.config().members())
        EXPECT_TRUE(is_commit_log(volume.id()) || !is_commit_log_disk(member.disk()));
    }
  };
  ASSERT_LT(cluster->wait_until_settled(), 30s);
  expect_separation();
}

TEST_F(CommitLogDiskTest, RunningClusterMovesItsCopies) {
  start_cluster();
  ASSERT_GT(count_misplaced_copies(), 0);
  mark_disks();
  expect_separation();
}

TEST_F(CommitLogDiskTest, HardDiskStandsInForAFailedOneUntilItReturns) {
  start_cluster();
  mark_disks();
  expect_separation();
  cluster->hung_disks = {2};
  const auto is_owner = [&](DiskId disk) {
    return std::ranges::any_of(get_map().get_commit_logs(),
                               [&](const auto& entry) { return entry.second.config().owner() == disk; });
  };
  EXPECT_LT(cluster->wait_until([&] { return is_owner(1); }), 30s);
  cluster->hung_disks.clear();
  expect_separation();
}

}  // namespace
}  // namespace twinstore
