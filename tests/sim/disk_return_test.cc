// Disks that are emptied, failed or rolled back while the other copies are away.
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class DiskReturnTest : public ScenarioTest {
 protected:
  using Images = std::map<DiskId, DiskImage>;

  // Restarts the nodes with `images` in their directories, and returns what those held before.
  Images mount_images(const Images& images) {
    Images previous;
    for (const auto& [disk, image] : images) cut_power({disk});
    // No controller takes a report of the previous processes for a current one.
    run_for(2s);
    for (const auto& [disk, image] : images) {
      previous[disk] = get_cluster().get_disk(disk).get_image();
      get_cluster().get_disk(disk).restore_image(image);
      get_cluster().start(disk);
    }
    return previous;
  }

  Images unmount_all_disks() {
    Images empty_images;
    for (const NodeId node : get_cluster().list_nodes()) empty_images[node];
    return mount_images(empty_images);
  }

  std::string get_name(DiskId disk) { return get_cluster().get_map().get_disk(disk).name(); }

  void expect_waiting_volume(std::set<DiskId> awaited_disks) {
    run_for(10s);
    const Result<v1::Record> record = get_scenario().get(kKey);
    EXPECT_FALSE(record) << record->value().text();
    const v1::VolumeStatus volume = get_scenario().get_status().value().volumes(0);
    std::set<std::string> expected_names;
    for (const DiskId disk : awaited_disks) expected_names.insert(get_name(disk));
    EXPECT_EQ(std::set(volume.awaited_disks().begin(), volume.awaited_disks().end()), expected_names);
  }

  std::set<DiskId> get_member_disks() {
    std::set<DiskId> disks;
    for (const wire::Member& member : get_volume().config().members()) disks.insert(member.disk());
    return disks;
  }

  // Ends with both members of volume 1 off, and the southern one without the last write, which no controller
  // can notice. Returns the owner.
  DiskId roll_back_member_in_blackout() {
    start_cluster(1);
    const DiskId member = get_south_member();
    EXPECT_TRUE(put_text("old"));
    run_for(1s);
    const DiskImage image = get_cluster().get_disk(member).get_image();
    const FaultId reports = drop_messages(Message::kNodeReport);
    EXPECT_TRUE(put_text("new"));
    cut_power(get_cluster().list_nodes());
    get_network().remove_fault(reports);
    get_cluster().get_disk(member).restore_image(image);
    return get_owner();
  }
};

class DiskReturnCopiesTest : public DiskReturnTest, public testing::WithParamInterface<uint32_t> {};

TEST_P(DiskReturnCopiesTest, IntactDisksRecoverAfterAStartOnEmptyMountPoints) {
  start_cluster(GetParam());
  ASSERT_TRUE(put_text("x"));
  const Images intact = unmount_all_disks();
  expect_waiting_volume(get_member_disks());
  const Images formatted = mount_images(intact);
  EXPECT_EQ(read_value().text(), "x");
  ASSERT_TRUE(wait_for_full_redundancy());

  // The directories below the mount points now have known UUIDs too, and still hold nothing.
  ASSERT_TRUE(put_text("y"));
  const Images intact_again = mount_images(formatted);
  expect_waiting_volume(get_member_disks());
  mount_images(intact_again);
  EXPECT_EQ(read_value().text(), "y");
  EXPECT_TRUE(wait_for_full_redundancy());
}

TEST_P(DiskReturnCopiesTest, IntactDisksRecoverAfterManyStartsOnEmptyMountPoints) {
  start_cluster(GetParam());
  ASSERT_TRUE(put_text("x"));
  const Images intact = unmount_all_disks();
  for (int count = 0; count < 20; ++count) {
    run_for(2s);
    unmount_all_disks();
  }
  EXPECT_EQ(get_cluster().get_map().get_disk(get_owner()).earlier_periods_size(), 16);
  mount_images(intact);
  get_scenario().require_progress(kRecoveryTimeout);
  EXPECT_EQ(read_value().text(), "x");
}

TEST_P(DiskReturnCopiesTest, IntactDisksMayReturnOneAtATime) {
  start_cluster(GetParam());
  ASSERT_TRUE(put_text("x"));
  for (const auto& [disk, image] : unmount_all_disks()) {
    run_for(5s);
    mount_images({{disk, image}});
  }
  EXPECT_EQ(read_value().text(), "x");
  EXPECT_TRUE(wait_for_full_redundancy());
}

INSTANTIATE_TEST_SUITE_P(Copies, DiskReturnCopiesTest, testing::Values(1U, 2U));

TEST_F(DiskReturnTest, EarlierUuidBehindItsCheckpointIsNoEvidence) {
  start_cluster(1);
  Images old_images;
  for (const DiskId disk : get_member_disks()) old_images[disk] = get_cluster().get_disk(disk).get_image();
  ASSERT_TRUE(put_text("x"));
  run_for(1s);
  unmount_all_disks();
  run_for(5s);
  mount_images(old_images);
  expect_waiting_volume(get_member_disks());
  end_without_recovery();
}

TEST_F(DiskReturnTest, EarlierUuidIsNoEvidenceForWritesToItsSubstitute) {
  start_cluster({.nodes_per_site = 2, .groups_per_site = 2, .copies_per_site = 2});
  const Images intact = mount_images({{1, {}}, {2, {}}});
  run_for(3s);
  ASSERT_TRUE(wait_for_full_redundancy());
  ASSERT_TRUE(put_text("x"));
  cut_power({3, 4});
  mount_images(intact);
  run_for(10s);
  EXPECT_FALSE(get_scenario().get(kKey));
  get_cluster().heal();
  EXPECT_EQ(read_value().text(), "x");
}

TEST_F(DiskReturnTest, SingleSurvivorWaitsForAFailedMember) {
  const DiskId owner = roll_back_member_in_blackout();
  get_cluster().get_disk(owner).fail();
  restart(get_cluster().list_nodes());
  expect_waiting_volume({owner});
  get_cluster().get_disk(owner).heal();
  EXPECT_EQ(read_value().text(), "new");
}

TEST_F(DiskReturnTest, SingleSurvivorWaitsForAnUnmountedMember) {
  const DiskId owner = roll_back_member_in_blackout();
  const Images intact = mount_images({{owner, {}}});
  restart(list_other_nodes(owner));
  expect_waiting_volume({owner});
  mount_images(intact);
  EXPECT_EQ(read_value().text(), "new");
}

TEST_F(DiskReturnTest, SingleSurvivorServesOnceTheEmptiedMemberIsDeclaredLost) {
  start_cluster(1);
  const DiskId owner = get_owner();
  ASSERT_TRUE(put_text("x"));
  cut_power(get_cluster().list_nodes());
  const Images intact = mount_images({{owner, {}}});
  restart(list_other_nodes(owner));
  expect_waiting_volume({owner});
  ASSERT_TRUE(declare_disk_lost(owner));
  EXPECT_EQ(read_value().text(), "x");
  EXPECT_FALSE(declare_disk_lost(owner)) << "its present data is working";

  ASSERT_TRUE(wait_for_full_redundancy());
  const Images formatted = mount_images(intact);
  run_for(5s);
  EXPECT_EQ(get_cluster().get_map().get_disk(owner).state(), wire::DISK_STATE_FAILED);
  mount_images(formatted);
}

}  // namespace
}  // namespace twinstore::sim
