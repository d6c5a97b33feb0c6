// A machine or a site returns from a blackout with older data, which no controller can notice (LD6).
#include <gmock/gmock.h>

#include "cluster/diverged_disk.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

class RollbackTest : public ScenarioTest {
 protected:
  const ClusterMap& get_map() { return get_cluster().get_map(); }

  Result<v1::ChangeResponse> call_admin(const char* method, const google::protobuf::Message& request) {
    return get_scenario().wait_for_call<v1::ChangeResponse>([&](auto done) {
      get_cluster().add_client(kNorth).call_admin<v1::ChangeResponse>(method, request, {}, done);
    });
  }

  void set_draining(const std::vector<DiskId>& disks, bool is_draining) {
    for (const DiskId disk : disks) {
      v1::SetDrainingRequest request;
      request.set_disk(get_map().get_disk(disk).name());
      request.set_is_draining(is_draining);
      ASSERT_TRUE(call_admin("SetDraining", request));
    }
  }

  // Ends with all nodes off, and `disks` without the value "new" of kKey.
  void roll_back_in_blackout(const std::vector<DiskId>& disks) {
    ASSERT_TRUE(put_text("old"));
    run_for(1s);
    std::map<DiskId, DiskImage> images;
    for (const DiskId disk : disks) images[disk] = get_cluster().get_disk(disk).get_image();
    const FaultId reports = drop_messages(Message::kNodeReport);
    ASSERT_TRUE(put_text("new"));
    wait_for_volume_logs();
    // Its entry states that the previous one is committed.
    ASSERT_TRUE(put_text("later", "north/y"));
    run_for(200ms);
    cut_power(get_cluster().list_nodes());
    run_for(2s);
    get_network().remove_fault(reports);
    for (auto& [disk, image] : images) get_cluster().get_disk(disk).restore_image(std::move(image));
  }
};

TEST_F(RollbackTest, TwoDiskGroupsOfOneMachineAreNoEvidence) {
  start_cluster({.nodes_per_site = 4, .nodes_per_machine = 2, .groups_per_site = 4, .copies_per_site = 1});
  const DiskId source = get_owner();
  const DiskId target = source % 2 == 1 ? source + 1 : source - 1;
  const std::vector<DiskId> draining = source <= 2 ? std::vector<DiskId>{3, 4} : std::vector<DiskId>{1, 2};
  set_draining(draining, true);
  run_for(5s);
  const FaultId fetches = drop_messages(Message::kFetch);
  set_draining({source}, true);
  ASSERT_TRUE(wait_until([&] { return is_member(target) && is_activated(); }));
  // The move cannot finish without the owner's report.
  const FaultId reports = drop_messages(Message::kNodeReport);
  get_network().remove_fault(fetches);
  const DiskId south_member = get_south_member();
  ASSERT_NO_FATAL_FAILURE(roll_back_in_blackout({source, target}));
  get_network().remove_fault(reports);
  ASSERT_TRUE(is_member(source) && is_member(target));

  restart(list_other_nodes(south_member));
  run_for(10s);
  const Result<v1::Record> record = get_scenario().get(kKey);
  EXPECT_FALSE(record) << record->value().text();
  restart({south_member});
  EXPECT_EQ(read_value().text(), "new");
  set_draining({1, 2, 3, 4}, false);
}

// North serves alone, as it must after a blackout that destroys South. So the write is lost until South
// returns.
class SiteRollbackTest : public RollbackTest {
 protected:
  void SetUp() override {
    start_cluster({.nodes_per_site = 4, .groups_per_site = 4, .scrub_interval = 24h});
    for (const wire::Member& member : get_volume().config().members()) {
      if (get_map().get_disk_site(member.disk()) == kSouth) south_members_.push_back(member.disk());
    }
    ASSERT_NO_FATAL_FAILURE(roll_back_in_blackout(get_cluster().list_nodes(kNorth)));
    ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
    get_scenario().get_world().ignore_violations();
    restart(get_cluster().list_nodes(kNorth));
    ASSERT_EQ(read_value().text(), "old");
    ASSERT_TRUE(put_text("other history", "north/z"));
    for (const DiskId disk : south_members_) copies_[disk] = describe_copy(disk);
  }

  // The lineage of volume 1, and whether the disk has cells of it.
  std::pair<std::string, bool> describe_copy(DiskId disk) {
    const DiskImage& image = get_cluster().get_disk(disk).get_image();
    return {image.logs.contains(1) ? image.logs.at(1).metadata : "", image.cells.find_volume(1) != nullptr};
  }

  void expect_kept_and_reported() {
    run_for(90s);
    for (const DiskId disk : south_members_) {
      EXPECT_TRUE(is_diverged_disk(get_map().get_disk(disk))) << disk;
      EXPECT_EQ(describe_copy(disk), copies_[disk]) << disk;
    }
    EXPECT_GT(std::ranges::count(get_map().get_events(), "DISKS_DIVERGED", &wire::Event::code), 0);
    const v1::GetStatusResponse status = get_scenario().get_status().value();
    EXPECT_EQ(std::ranges::count(status.findings(), "DISKS_REFUSED", &v1::HealthFinding::code), 1);
  }

  // The checks of ScenarioTest would find the lost write.
  void TearDown() override {}

  std::vector<DiskId> south_members_;
  std::map<DiskId, std::pair<std::string, bool>> copies_;
};

TEST_F(SiteRollbackTest, ReturningMemberIsKeptUntilItsDiskIsEmptied) {
  restart(get_cluster().list_nodes(kSouth));
  expect_kept_and_reported();
  restart(get_cluster().list_nodes(kSouth));
  expect_kept_and_reported();
  EXPECT_TRUE(put_text("still served", "north/z"));

  v1::ReplaceDiskRequest request;
  request.set_disk(get_map().get_disk(south_members_.at(0)).name());
  const Result<v1::ChangeResponse> response = call_admin("ReplaceDisk", request);
  ASSERT_FALSE(response);
  EXPECT_THAT(response.error().message, testing::HasSubstr("holds acknowledged writes"));

  for (const DiskId disk : get_cluster().list_nodes(kSouth)) get_cluster().get_disk(disk).wipe();
  EXPECT_TRUE(wait_for_full_redundancy());
}

TEST_F(SiteRollbackTest, ReturningUnlistedCopyIsKept) {
  for (const DiskId disk : get_cluster().list_nodes(kSouth)) {
    if (std::ranges::count(south_members_, disk) > 0) continue;
    get_cluster().get_disk(disk).wipe();
    restart({disk});
  }
  ASSERT_TRUE(get_scenario().get_world().run_until([&] { return get_volume().stale().empty(); }, 15min));
  restart(south_members_);
  expect_kept_and_reported();
}

TEST_F(SiteRollbackTest, RecoveringOwnerKeepsItsCopy) {
  cut_power(get_cluster().list_nodes(kNorth));
  restart(get_cluster().list_nodes(kSouth));
  run_for(5s);
  restart(get_cluster().list_nodes(kNorth));
  expect_kept_and_reported();
}

TEST_F(SiteRollbackTest, KeptCopiesAreSalvagedOnceTheOtherHistoryIsDeclaredLost) {
  restart(south_members_);
  expect_kept_and_reported();
  cut_power(get_cluster().list_nodes(kNorth));
  run_for(3s);
  for (const DiskId disk : get_cluster().list_nodes()) {
    if (std::ranges::count(south_members_, disk) == 0) ASSERT_TRUE(declare_disk_lost(disk));
  }
  run_for(10s);
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(read_value().text(), "new");
}

}  // namespace
}  // namespace twinstore::sim
