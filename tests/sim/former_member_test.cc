// A disk returns with a copy that the map no longer lists, while the volume has no working member.
#include <gmock/gmock.h>

#include "common/utc_time.h"
#include "tests/sim/scenario_test.h"

namespace twinstore::sim {
namespace {

enum class Outage : uint8_t { kDiskFailure, kPowerLoss, kPartition, kHang };

class FormerMemberTest : public ScenarioTest, public testing::WithParamInterface<Outage> {
 protected:
  void SetUp() override {
    ASSERT_NO_FATAL_FAILURE(replace_former_member());
    for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).fail();
    run_for(3s);
    end_outage();
    wait_for_former_member();
  }

  void replace_former_member() {
    start_cluster({.copies_per_site = 1, .scrub_interval = 24h});
    ASSERT_TRUE(put_text("old"));
    run_for(3s);
    former_member_ = get_south_member();
    early_image_ = get_cluster().get_disk(former_member_).get_image();
    start_outage();
    ASSERT_TRUE(get_scenario().get_world().run_until(
        [&] { return !get_copy_disks(get_volume()).contains(former_member_); }, kRecoveryTimeout));
    run_for(5s);
    failed_disks_ = get_copy_disks(get_volume());
  }

  void wait_for_former_member() {
    ASSERT_TRUE(wait_until(
        [&] { return get_cluster().get_map().get_disk(former_member_).state() == wire::DISK_STATE_UP; }));
    run_for(10s);
  }

  void start_outage() {
    if (GetParam() == Outage::kDiskFailure) get_cluster().get_disk(former_member_).fail();
    if (GetParam() == Outage::kPowerLoss) cut_power({former_member_});
    if (GetParam() == Outage::kPartition) partition_ = isolate(former_member_);
    if (GetParam() == Outage::kHang) get_cluster().get_disk(former_member_).hang();
  }

  void end_outage() {
    if (GetParam() == Outage::kDiskFailure || GetParam() == Outage::kHang)
      get_cluster().get_disk(former_member_).heal();
    if (GetParam() == Outage::kPowerLoss) restart({former_member_});
    if (GetParam() == Outage::kPartition) get_network().remove_fault(partition_);
  }

  void declare_members_lost() {
    for (const DiskId disk : failed_disks_) ASSERT_TRUE(declare_disk_lost(disk));
    // The invariants do not allow for a salvage.
    ASSERT_EQ(get_scenario().get_world().get_violation(), std::nullopt);
    get_scenario().get_world().ignore_violations();
  }

  std::vector<std::string> list_disks_without_copy() {
    std::vector<std::string> names;
    for (const auto& [id, disk] : get_cluster().get_map().get_disks()) {
      if (id != former_member_ && !failed_disks_.contains(id)) names.push_back(disk.name());
    }
    return names;
  }

  std::string get_former_name() { return get_cluster().get_map().get_disk(former_member_).name(); }

  Result<v1::ChangeResponse> call_admin(const std::string& method, const google::protobuf::Message& request) {
    Client& client = get_cluster().add_client(kNorth);
    return get_scenario().wait_for_call<v1::ChangeResponse>(
        [&](auto done) { client.call_admin<v1::ChangeResponse>(method, request, {}, done); });
  }

  Result<v1::ChangeResponse> replace_former_disk() {
    v1::ReplaceDiskRequest request;
    request.set_disk(get_former_name());
    request.set_is_dry_run(true);
    return call_admin("ReplaceDisk", request);
  }

  Result<v1::ChangeResponse> remove_former_node() {
    v1::RemoveDisksRequest request;
    request.set_node(get_cluster().get_map().get_node(former_member_).name());
    request.set_is_dry_run(true);
    return call_admin("RemoveDisks", request);
  }

  void expect_refusal(const Result<v1::ChangeResponse>& response) {
    EXPECT_THAT(response ? response->description() : response.error().message,
                testing::HasSubstr("may have their last copy on disk " + get_former_name()));
  }

  // Restarts the node of `disk` on `image`, and returns the previous image.
  DiskImage swap_image(DiskId disk, DiskImage image) {
    cut_power({disk});
    run_for(2s);
    DiskImage previous_image = get_cluster().get_disk(disk).get_image();
    get_cluster().get_disk(disk).restore_image(std::move(image));
    get_cluster().start(disk);
    run_for(10s);
    return previous_image;
  }

  // Requires that the salvage restores the earlier copy, and loses nothing from before the time in
  // `evidence`.
  void expect_true_loss_start(const std::string& evidence) {
    constexpr std::string_view kMarker = "WRITES AFTER ";
    ASSERT_THAT(evidence, testing::HasSubstr(std::string(kMarker)));
    EXPECT_EQ(read_value().text(), "old");
    ASSERT_TRUE(wait_until([&] { return get_volume().has_lost_period(); }));
    const std::string start_time =
        format_utc_time(std::max(get_volume().lost_period().start_micros(),
                                 get_cluster().get_map().get_settings().creation_micros()) /
                        1'000'000);
    EXPECT_LE(evidence.substr(evidence.find(kMarker) + kMarker.size(), start_time.size()), start_time);
  }

  bool has_former_copy() {
    return get_cluster().get_disk(former_member_).get_visible_cells().find_volume(1) != nullptr;
  }

  DiskId former_member_ = 0;
  std::set<DiskId> failed_disks_;
  FaultId partition_{};
  // Of the former member, before its outage.
  DiskImage early_image_;
};

TEST_P(FormerMemberTest, SalvageUsesUnlistedCopy) {
  const std::string failure_time = format_utc_time(get_volume().degraded_since_seconds());
  declare_members_lost();
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_THAT(response->evidence(0), testing::HasSubstr("WRITES AFTER"));
  EXPECT_THAT(response->evidence(0), testing::Not(testing::HasSubstr(failure_time)));
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_P(FormerMemberTest, UnlistedCopyIsDeletedOnlyAfterAMemberReturns) {
  EXPECT_TRUE(has_former_copy());
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).heal();
  EXPECT_TRUE(wait_until([&] { return !has_former_copy(); }));
}

TEST_P(FormerMemberTest, EvidenceCountsAFullCopyOutsideTheSalvageDisk) {
  declare_members_lost();
  EXPECT_THAT(accept_loss(list_disks_without_copy().at(0)).value().evidence(0),
              testing::HasSubstr("WRITES AFTER"));
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_P(FormerMemberTest, EvidenceDoesNotCountAnUnfinishedSalvageAsAFullCopy) {
  declare_members_lost();
  drop_messages(Message::kSeal);
  const std::vector<std::string> names = list_disks_without_copy();
  ASSERT_TRUE(accept_loss(names.at(0)));
  run_for(1s);
  const v1::ChangeResponse response = accept_loss(names.at(1)).value();
  EXPECT_THAT(response.evidence(0), testing::HasSubstr("no disk is known to have a full copy, so ALL"));
  EXPECT_THAT(response.evidence(),
              testing::Contains("  " + names.at(0) + ": working, in an unfinished salvage"));
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_P(FormerMemberTest, AcceptLossWaitsForARetainedCopyWhoseNodeIsDown) {
  declare_members_lost();
  cut_power({former_member_});
  run_for(3s);
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_FALSE(response) << response->evidence(0);
  EXPECT_THAT(response.error().message,
              testing::HasSubstr(get_cluster().get_map().get_disk(former_member_).name() + " may return"));
  get_cluster().start(former_member_);
  // These attempts also cover the time between the disk's registration and its next report.
  for (int attempt = 0; attempt < 1000 && !accept_loss(); ++attempt) run_for(5ms);
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_P(FormerMemberTest, AcceptLossOmitsARetainedCopyThatIsDeclaredLost) {
  cut_power({former_member_});
  run_for(3s);
  failed_disks_.insert(former_member_);
  declare_members_lost();
  EXPECT_THAT(accept_loss().value().evidence(0), testing::HasSubstr("no disk has a full copy, so ALL"));
  end_without_recovery();
  drop_messages(Message::kSeal);
}

TEST_P(FormerMemberTest, ReplaceIsRefusedForARetainedCopy) {
  expect_refusal(replace_former_disk());
  cut_power({former_member_});
  run_for(3s);
  expect_refusal(replace_former_disk());
}

TEST_P(FormerMemberTest, DeclareLostListsARetainedCopy) {
  cut_power({former_member_});
  run_for(3s);
  v1::DeclareLostRequest request;
  request.add_names(get_former_name());
  request.set_is_dry_run(true);
  EXPECT_THAT(call_admin("DeclareLost", request).value().evidence(),
              testing::Contains("  " + get_former_name() + ": lost, retained as a former member"));
}

TEST_P(FormerMemberTest, AcceptLossWaitsForARetainedCopyBehindAnEmptyMountPoint) {
  declare_members_lost();
  DiskImage image = swap_image(former_member_, {});
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_FALSE(response) << response->evidence(0);
  EXPECT_THAT(response.error().message, testing::HasSubstr(get_former_name() + " may return"));
  expect_refusal(replace_former_disk());
  swap_image(former_member_, std::move(image));
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_P(FormerMemberTest, AcceptLossWaitsForARetainedCopyOnARolledBackDisk) {
  declare_members_lost();
  // The map then records a write counter and an incarnation that `early_image_` lacks.
  swap_image(former_member_, get_cluster().get_disk(former_member_).get_image());
  swap_image(former_member_, early_image_);
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_FALSE(response) << response->evidence(0);
  EXPECT_THAT(response.error().message, testing::HasSubstr(get_former_name() + " may return"));
  ASSERT_TRUE(declare_disk_lost(former_member_));
  run_for(10s);
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_P(FormerMemberTest, DeclareLostEndsTheWaitForAnEmptiedDisk) {
  swap_image(former_member_, {});
  ASSERT_TRUE(declare_disk_lost(former_member_));
  declare_members_lost();
  EXPECT_THAT(accept_loss().value().evidence(0), testing::HasSubstr("no disk has a full copy, so ALL"));
  end_without_recovery();
  drop_messages(Message::kSeal);
}

INSTANTIATE_TEST_SUITE_P(Outages, FormerMemberTest,
                         testing::Values(Outage::kDiskFailure, Outage::kPowerLoss, Outage::kPartition,
                                         Outage::kHang));

// The map still shows the members as up when the former member returns.
class UnregisteredFailureTest : public FormerMemberTest {
 protected:
  void SetUp() override { replace_former_member(); }

  // Runs `fail_members` while the revision that registers the former member is on its way to that node.
  void expect_copy_is_retained(const std::function<void()>& fail_members) {
    const FaultId updates = hold_messages(Message::kMapUpdate, {former_member_});
    end_outage();
    ASSERT_TRUE(wait_until(
        [&] { return get_cluster().get_map().get_disk(former_member_).state() == wire::DISK_STATE_UP; }));
    fail_members();
    get_network().remove_fault(updates);
    run_for(10s);
    EXPECT_TRUE(has_former_copy());
  }
};

TEST_P(UnregisteredFailureTest, CopyIsRetainedIfTheMembersLosePower) {
  expect_copy_is_retained([&] { cut_power({failed_disks_.begin(), failed_disks_.end()}); });
}

TEST_P(UnregisteredFailureTest, CopyIsRetainedIfTheMembersFailWithoutAController) {
  std::vector<PeerId> controllers = get_cluster().list_peers();
  std::erase_if(controllers, [](PeerId peer) { return !is_controller(peer); });
  expect_copy_is_retained([&] {
    run_for(100ms);
    cut_power(controllers);
    for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).fail();
    run_for(1s);
  });
}

TEST_P(UnregisteredFailureTest, AcceptLossWaitsForTheReportOfAReturnedDisk) {
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).fail();
  run_for(3s);
  declare_members_lost();
  const FaultId updates = hold_messages(Message::kMapUpdate, {former_member_});
  end_outage();
  ASSERT_TRUE(wait_until(
      [&] { return get_cluster().get_map().get_disk(former_member_).state() == wire::DISK_STATE_UP; }));
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_FALSE(response) << response->evidence(0);
  EXPECT_THAT(response.error().message, testing::HasSubstr("has not reported its copies"));
  get_network().remove_fault(updates);
  wait_for_former_member();
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_P(UnregisteredFailureTest, FencingOfAnAbsentDiskNeedsAWorkingMemberOrDeclareLost) {
  EXPECT_TRUE(replace_former_disk());
  EXPECT_TRUE(remove_former_node());
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).fail();
  run_for(3s);
  expect_refusal(replace_former_disk());
  expect_refusal(remove_former_node());
  ASSERT_TRUE(declare_disk_lost(former_member_));
  EXPECT_TRUE(replace_former_disk());
  EXPECT_TRUE(remove_former_node());
  get_cluster().get_disk(former_member_).wipe();
}

INSTANTIATE_TEST_SUITE_P(Outages, UnregisteredFailureTest,
                         testing::Values(Outage::kDiskFailure, Outage::kPartition));

// The former member's replacement has not finished copying, so the map lists it as a stale copy.
class StaleCopyTest : public FormerMemberTest {
 protected:
  void SetUp() override { start_cluster({.copies_per_site = 1, .scrub_interval = 24h}); }
};

TEST_F(StaleCopyTest, AcceptLossWaitsForAStaleCopyBehindAnEmptyMountPoint) {
  ASSERT_TRUE(put_text("old"));
  run_for(3s);
  former_member_ = get_south_member();
  const FaultId fetches = drop_messages(Message::kFetch);
  cut_power({former_member_});
  run_for(5s);
  for (const wire::Member& member : get_volume().config().members()) failed_disks_.insert(member.disk());
  ASSERT_FALSE(failed_disks_.contains(former_member_));
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).fail();
  run_for(3s);
  get_network().remove_fault(fetches);
  DiskImage image = swap_image(former_member_, {});
  declare_members_lost();
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_FALSE(response) << response->evidence(0);
  EXPECT_THAT(response.error().message, testing::HasSubstr(get_former_name() + " may return"));
  swap_image(former_member_, std::move(image));
  ASSERT_TRUE(accept_loss());
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

TEST_F(StaleCopyTest, EvidenceAndSalvageUseARolledBackCopy) {
  ASSERT_TRUE(put_text("old"));
  run_for(3s);
  former_member_ = get_south_member();
  early_image_ = get_cluster().get_disk(former_member_).get_image();
  // The map then records a write counter that `early_image_` lacks.
  ASSERT_TRUE(put_text("later", "north/y"));
  run_for(15s);
  const FaultId fetches = drop_messages(Message::kFetch);
  cut_power({former_member_});
  run_for(5s);
  for (const wire::Member& member : get_volume().config().members()) failed_disks_.insert(member.disk());
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).fail();
  run_for(3s);
  get_network().remove_fault(fetches);
  swap_image(former_member_, early_image_);
  declare_members_lost();
  ASSERT_TRUE(declare_disk_lost(former_member_));
  run_for(1s);
  const std::string evidence = accept_loss().value().evidence(0);
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
  expect_true_loss_start(evidence);
}

// The members' nodes keep running, and have not yet detected that their disks hang.
class UndetectedHangTest : public UnregisteredFailureTest {
 protected:
  void hang_members() {
    for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).hang();
  }

  void expect_copy_is_deleted_only_after_members_resume() {
    run_for(10s);
    EXPECT_TRUE(has_former_copy());
    for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).heal();
    EXPECT_TRUE(get_scenario().get_world().run_until([&] { return !has_former_copy(); }, kRecoveryTimeout));
  }
};

TEST_P(UndetectedHangTest, CopyIsRetainedIfTheMembersHangJustBeforeItsReturn) {
  hang_members();
  end_outage();
  wait_for_former_member();
  declare_members_lost();
  const Result<v1::ChangeResponse> response = accept_loss();
  ASSERT_TRUE(response) << response.error().message;
  EXPECT_EQ(read_value().text(), "old");
  for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
}

INSTANTIATE_TEST_SUITE_P(Outages, UndetectedHangTest,
                         testing::Values(Outage::kDiskFailure, Outage::kPowerLoss, Outage::kPartition,
                                         Outage::kHang));

// The former member's node attaches its disk when it receives the revision that registers it.
class DelayedAttachmentTest : public UndetectedHangTest {
 protected:
  void attach_just_after_members_hang() {
    const FaultId updates = hold_messages(Message::kMapUpdate, {former_member_});
    const wire::DiskInfo previous_row = get_cluster().get_map().get_disk(former_member_);
    ASSERT_TRUE(wait_until([&] {
      return get_cluster().get_map().get_disk(former_member_).incarnation() != previous_row.incarnation();
    }));
    hang_members();
    get_network().remove_fault(updates);
  }
};

TEST_P(DelayedAttachmentTest, CopyIsRetained) {
  // If one member is evicted before the other, the disk would otherwise replace it.
  v1::SetDrainingRequest request;
  request.set_disk(get_cluster().get_map().get_disk(former_member_).name());
  request.set_is_draining(true);
  ASSERT_TRUE(get_scenario().wait_for_call<v1::ChangeResponse>([&](auto done) {
    get_cluster().add_client(kNorth).call_admin<v1::ChangeResponse>("SetDraining", request, {}, done);
  }));
  end_outage();
  attach_just_after_members_hang();
  expect_copy_is_deleted_only_after_members_resume();
}

TEST_P(DelayedAttachmentTest, CopyOnAFullDiskIsRetained) {
  end_outage();
  get_cluster().get_disk(former_member_).set_used_percent(96);
  attach_just_after_members_hang();
  ASSERT_TRUE(get_cluster().get_map().get_disk(former_member_).is_full());
  expect_copy_is_deleted_only_after_members_resume();
}

TEST_P(DelayedAttachmentTest, DiskThatFailsAtItsFirstWriteDeletesItsCopy) {
  end_outage();
  get_cluster().get_disk(former_member_).fill();
  const auto is_deleted = [&] {
    return get_cluster().get_disk(former_member_).get_image().cells.find_volume(1) == nullptr;
  };
  ASSERT_FALSE(is_deleted());
  EXPECT_TRUE(get_scenario().get_world().run_until(is_deleted, 10min));
}

INSTANTIATE_TEST_SUITE_P(Outages, DelayedAttachmentTest, testing::Values(Outage::kDiskFailure));

// The former member replaces a failed member before it has deleted its copy, and then the source fails.
class RejoinedMemberTest : public UnregisteredFailureTest {
 protected:
  std::string salvage_volume() {
    const FaultId fetches = drop_messages(Message::kFetch);
    end_outage();
    EXPECT_TRUE(wait_until(
        [&] { return get_cluster().get_map().get_disk(former_member_).state() == wire::DISK_STATE_UP; }));
    for (const DiskId disk : get_cluster().list_nodes(kSouth)) {
      if (disk != former_member_) get_cluster().get_disk(disk).fail();
    }
    EXPECT_TRUE(wait_until([&] { return is_member(former_member_); }));
    run_for(1s);
    for (const DiskId disk : get_cluster().list_nodes(kSouth)) {
      if (disk != former_member_) failed_disks_.insert(disk);
    }
    for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).fail();
    run_for(3s);
    get_network().remove_fault(fetches);
    declare_members_lost();
    const std::string evidence = accept_loss().value().evidence(0);
    for (const DiskId disk : failed_disks_) get_cluster().get_disk(disk).wipe();
    return evidence;
  }
};

TEST_P(RejoinedMemberTest, EvidenceAndSalvageUseItsEarlierCopy) { expect_true_loss_start(salvage_volume()); }

INSTANTIATE_TEST_SUITE_P(Outages, RejoinedMemberTest, testing::Values(Outage::kHang));

}  // namespace
}  // namespace twinstore::sim
