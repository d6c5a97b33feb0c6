#include "controller/outline_planner.h"

#include <gtest/gtest.h>

#include "cluster/disk_history.h"
#include "cluster/generation.h"
#include "cluster/map_outline.h"
#include "cluster/outvoted_copy.h"
#include "controller/inventory_planner.h"

namespace twinstore {
namespace {

// A map with one disk, whose latest action is in `action_revision`.
wire::MapUpdate make_map_update(Revision revision, Revision action_revision) {
  wire::MapUpdate update;
  update.set_is_complete(true);
  update.set_revision(revision);
  update.add_nodes()->set_id(1);
  wire::DiskInfo& disk = *update.add_disks();
  disk.set_id(1);
  disk.set_node(1);
  if (revision >= kMinGenerationGap) disk.set_inventory_revision(revision);
  wire::Event& action = *update.add_events();
  action.set_revision(action_revision);
  action.set_token_name("admin");
  return update;
}

ClusterMap make_map(const wire::MapUpdate& update) {
  ClusterMap map;
  EXPECT_TRUE(map.apply(update));
  return map;
}

// Returns whether `map` lacked a part of the outline of `lost_map`.
bool merge_outline(ClusterMap& map, const wire::MapUpdate& lost_map) {
  std::optional<wire::MapUpdate> update = plan_outline_merge(map, make_map_outline(make_map(lost_map)));
  if (!update) return false;
  map.stamp_update(*update);
  EXPECT_TRUE(map.apply(*update));
  return true;
}

TEST(OutlinePlanner, MergesLostRestoresOnceAndKeepsLaterOnes) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  recovered.mutable_settings()->add_restores()->set_begin_version(200);
  ClusterMap map = make_map(recovered);
  wire::MapUpdate lost_map = make_map_update(9, 8);
  lost_map.mutable_settings()->add_restores()->set_begin_version(100);
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_FALSE(merge_outline(map, lost_map));
  EXPECT_FALSE(merge_outline(map, make_map_update(7, 6)));
  ASSERT_EQ(map.get_settings().restores_size(), 2);
  EXPECT_EQ(map.get_settings().restores(0).begin_version(), 100);
}

// The first recovery may have merged the same outline, and its lost revisions may have used the next epochs.
TEST(OutlinePlanner, LostVolumeGetsAnEpochAboveThoseOfEveryEarlierRecovery) {
  wire::MapUpdate lost_map = make_map_update(9, 8);
  wire::KeyspaceInfo& keyspace = *lost_map.mutable_settings()->add_keyspaces();
  keyspace.set_first_volume(1);
  keyspace.set_volume_count(1);
  lost_map.add_volumes()->set_id(1);
  ClusterMap first = make_map(make_map_update(4 * kMinGenerationGap, 5));
  wire::MapUpdate recovered = make_map_update(8 * kMinGenerationGap, 5);
  recovered.mutable_disks(0)->set_inventory_revision(first.get_revision());
  ClusterMap second = make_map(recovered);
  ASSERT_TRUE(merge_outline(first, lost_map));
  ASSERT_TRUE(merge_outline(second, lost_map));
  EXPECT_TRUE(is_of_earlier_generation(second.get_volume(1), first.get_volume(1).config().epoch() + 1));
}

TEST(OutlinePlanner, AddedDiskOfARemovedNodeIsRemoved) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  wire::MapUpdate lost_map = make_map_update(9, 8);
  lost_map.add_nodes()->set_id(2);
  (*recovered.add_nodes() = lost_map.nodes(1)).set_is_removed(true);
  wire::DiskInfo& disk = *lost_map.add_disks();
  disk.set_id(2);
  disk.set_node(2);
  ClusterMap map = make_map(recovered);
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_TRUE(map.get_removed_disks().contains(2));
}

TEST(OutlinePlanner, DiskGoesToTheNodeThatTookItOverInALostRevision) {
  ClusterMap map = make_map(make_map_update(kMinGenerationGap, 5));
  wire::MapUpdate lost_map = make_map_update(9, 8);
  lost_map.add_nodes()->set_id(2);
  lost_map.mutable_disks(0)->set_node(2);
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_EQ(map.get_disk(1).node(), 2);
  wire::MapUpdate earlier_map = make_map_update(7, 6);
  earlier_map.mutable_disks(0)->set_incarnation(1);
  earlier_map.mutable_disks(0)->add_fenced_uuids("replaced");
  EXPECT_TRUE(merge_outline(map, earlier_map));
  EXPECT_EQ(map.get_disk(1).node(), 2);
}

TEST(OutlinePlanner, MergesACommitLogThatWasCreatedAfterTheLatestAction) {
  ClusterMap map = make_map(make_map_update(kMinGenerationGap, 5));
  wire::MapUpdate lost_map = make_map_update(9, 5);
  EXPECT_FALSE(merge_outline(map, lost_map));
  wire::VolumeInfo& log = *lost_map.add_volumes();
  log.set_id(kFirstCommitLogId);
  log.set_home_node(1);
  ASSERT_TRUE(merge_outline(map, lost_map));
  EXPECT_EQ(list_disks_without_inventory(map, map.get_volume(kFirstCommitLogId)), std::set<DiskId>{1});
  EXPECT_FALSE(merge_outline(map, lost_map));
}

void add_admin_token(wire::MapUpdate& update, const std::string& name) {
  wire::TokenInfo& token = *update.mutable_settings()->add_tokens();
  token.set_name(name);
  token.set_hash(name);
  token.set_role(wire::ROLE_ADMIN);
}

TEST(OutlinePlanner, KeepsTheLastAdminToken) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  add_admin_token(recovered, "second");
  wire::Event& revocation = *recovered.add_events();
  revocation.set_revision(kMinGenerationGap + 1);
  revocation.set_code("TOKEN_REVOKED");
  revocation.set_message("Revoke token first");
  wire::MapUpdate lost_map = make_map_update(9, 8);
  add_admin_token(lost_map, "first");
  ClusterMap map = make_map(recovered);
  ASSERT_TRUE(merge_outline(map, lost_map));
  ASSERT_EQ(map.get_settings().tokens_size(), 1);
  EXPECT_EQ(map.get_settings().tokens(0).name(), "second");
  EXPECT_TRUE(map.get_events().back().message().ends_with("stay valid as the last ones: second"));
}

TEST(OutlinePlanner, MergesTheLatestScrubVerdict) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  recovered.add_volumes()->set_id(1);
  wire::MapUpdate lost_map = make_map_update(9, 5);
  wire::ScrubResult& scrub = *(*lost_map.add_volumes() = recovered.volumes(0)).mutable_last_scrub();
  scrub.set_epoch(2);
  scrub.add_mismatched_disks(1);
  ClusterMap map = make_map(recovered);
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_TRUE(is_outvoted(map.get_volume(1), 1));
  EXPECT_FALSE(merge_outline(map, lost_map));
  scrub.set_epoch(3);
  scrub.clear_mismatched_disks();
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_FALSE(is_outvoted(map.get_volume(1), 1));
}

TEST(OutlinePlanner, OrdersTheScrubsOfOneEpochWithoutTheirTimes) {
  for (const uint64_t later_seconds : {1000, 900}) {
    wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
    wire::VolumeInfo& volume = *recovered.add_volumes();
    volume.set_id(1);
    volume.mutable_last_scrub()->set_epoch(2);
    volume.mutable_last_scrub()->set_sequence(1);
    volume.mutable_last_scrub()->set_time_seconds(1000);
    wire::MapUpdate lost_map = make_map_update(9, 5);
    wire::ScrubResult& scrub = *(*lost_map.add_volumes() = volume).mutable_last_scrub();
    scrub.set_sequence(2);
    scrub.set_time_seconds(later_seconds);
    scrub.add_mismatched_disks(1);
    EXPECT_FALSE(is_same_scrub(scrub, volume.last_scrub()));
    ClusterMap map = make_map(recovered);
    EXPECT_TRUE(merge_outline(map, lost_map));
    EXPECT_TRUE(is_outvoted(map.get_volume(1), 1));
  }
}

TEST(OutlinePlanner, MergesTheLatestLostPeriod) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  recovered.add_volumes()->set_id(1);
  ClusterMap map = make_map(recovered);
  wire::MapUpdate lost_map = make_map_update(9, 5);
  lost_map.add_volumes()->set_id(1);
  lost_map.mutable_volumes(0)->set_activated_epoch(3);
  for (const uint64_t end_micros : {200, 400, 300}) {
    const wire::MapUpdate previous_outline = make_map_outline(make_map(lost_map));
    wire::LostPeriod& period = *lost_map.mutable_volumes(0)->mutable_lost_period();
    period.set_start_micros(end_micros - 50);
    period.set_end_micros(end_micros);
    wire::MapUpdate delta;
    delta.set_revision(9);
    *delta.mutable_volumes() = lost_map.volumes();
    EXPECT_TRUE(is_outline_outdated(previous_outline, make_map(lost_map), delta));
    EXPECT_NE(compute_outline_digest(make_map_outline(make_map(lost_map))),
              compute_outline_digest(previous_outline));
    EXPECT_EQ(merge_outline(map, lost_map), end_micros != 300);
    EXPECT_FALSE(merge_outline(map, lost_map));
  }
  EXPECT_EQ(map.get_volume(1).lost_period().start_micros(), 350);
  EXPECT_EQ(map.get_volume(1).lost_period().end_micros(), 400);
  // A later salvage has cleared the period.
  recovered.mutable_volumes(0)->set_salvage_epoch(4);
  map = make_map(recovered);
  EXPECT_FALSE(merge_outline(map, lost_map));
}

TEST(OutlinePlanner, MergesTheFirstAbsentVersionOfAnAddedCommitLog) {
  ClusterMap map = make_map(make_map_update(kMinGenerationGap, 5));
  wire::MapUpdate lost_map = make_map_update(9, 5);
  wire::VolumeInfo& log = *lost_map.add_volumes();
  log.set_id(kFirstCommitLogId);
  log.set_home_node(1);
  log.mutable_config()->set_epoch(3);
  log.mutable_config()->set_first_absent_version(100);
  ASSERT_TRUE(merge_outline(map, lost_map));
  EXPECT_FALSE(merge_outline(map, lost_map));
  const auto& history = map.get_volume(kFirstCommitLogId).history();
  ASSERT_EQ(history.size(), 2);
  EXPECT_EQ(history[1].epoch(), 3);
  EXPECT_EQ(history[1].first_absent_version(), 100);
}

TEST(OutlinePlanner, MergesFencesUnlessTheyCoverAWholeSite) {
  wire::MapUpdate recovered = make_map_update(kMinGenerationGap, 5);
  (*recovered.add_disks() = recovered.disks(0)).set_id(2);
  for (wire::DiskInfo& disk : *recovered.mutable_disks()) {
    disk.set_uuid(std::to_string(disk.id()));
    disk.set_incarnation(1);
  }
  wire::MapUpdate lost_map = make_map_update(9, 5);
  *lost_map.mutable_disks() = recovered.disks();
  for (wire::DiskInfo& disk : *lost_map.mutable_disks()) {
    disk.add_fenced_uuids(disk.uuid());
    ClusterMap map = make_map(recovered);
    merge_outline(map, lost_map);
    EXPECT_EQ(is_fenced(map.get_disk(1), "1"), disk.id() == 1);
    EXPECT_FALSE(merge_outline(map, lost_map));
  }
}

TEST(OutlinePlanner, AwaitsAnAddedDiskThatIsFencedInTheOutline) {
  wire::MapUpdate lost_map = make_map_update(9, 8);
  wire::DiskInfo& disk = *lost_map.add_disks();
  disk.set_id(2);
  disk.set_node(1);
  disk.set_uuid("2");
  disk.add_fenced_uuids("2");
  ClusterMap map = make_map(make_map_update(kMinGenerationGap, 5));
  ASSERT_TRUE(merge_outline(map, lost_map));
  EXPECT_EQ(map.get_disk(2).inventory_revision(), kMinGenerationGap);
}

TEST(OutlinePlanner, MergesARegistrationOfTheFirstGenerationAfterASecondRecovery) {
  wire::MapUpdate first_recovery = make_map_update(kMinGenerationGap, 5);
  wire::DiskInfo& awaited_disk = *first_recovery.mutable_disks(0);
  awaited_disk.set_uuid("original");
  awaited_disk.set_incarnation(1);
  awaited_disk.set_incarnation_revision(kMinGenerationGap + 1);
  awaited_disk.set_recovered_incarnation_revision(7);
  first_recovery.set_revision(kMinGenerationGap + 1);
  wire::MapUpdate second_recovery = make_map_update(3 * kMinGenerationGap, 5);
  second_recovery.mutable_disks(0)->set_id(2);
  *second_recovery.add_disks() = awaited_disk;
  ClusterMap map = make_map(second_recovery);
  EXPECT_FALSE(merge_outline(map, first_recovery));
  wire::MapUpdate lost_map = make_map_update(9, 5);
  wire::DiskInfo& replacement = *lost_map.mutable_disks(0);
  replacement.set_uuid("replacement");
  replacement.set_incarnation(3);
  replacement.set_incarnation_revision(9);
  EXPECT_TRUE(merge_outline(map, lost_map));
  EXPECT_EQ(map.get_disk(1).uuid(), "replacement");
}

TEST(OutlinePlanner, IgnoresAnOutlineThatPrecedesAFinishedRecovery) {
  wire::MapUpdate lost_map = make_map_update(9, 5);
  wire::DiskInfo& replacement = *lost_map.mutable_disks(0);
  replacement.set_uuid("replacement");
  replacement.set_incarnation(3);
  replacement.set_incarnation_revision(9);
  replacement.add_fenced_uuids("original");
  for (const Revision awaited_recovery : {kMinGenerationGap, 3 * kMinGenerationGap}) {
    wire::MapUpdate update = make_map_update(awaited_recovery, 5);
    update.mutable_disks(0)->set_uuid("original");
    wire::DiskInfo& lost_disk = *update.add_disks() = update.disks(0);
    lost_disk.set_id(2);
    lost_disk.add_fenced_uuids(make_wildcard_uuid(kMinGenerationGap));
    lost_disk.add_fenced_uuids(make_wildcard_uuid(awaited_recovery));
    ClusterMap map = make_map(update);
    EXPECT_EQ(merge_outline(map, lost_map), awaited_recovery == kMinGenerationGap);
  }
}

TEST(OutlinePlanner, AwaitsAMemberThatWasRolledBackInTheLostRevisions) {
  wire::MapUpdate lost_map = make_map_update(9, 5);
  wire::DiskInfo& disk = *lost_map.mutable_disks(0);
  disk.set_uuid("1");
  disk.set_incarnation(1);
  disk.set_incarnation_revision(9);
  disk.set_trusted_since_revision(9);
  wire::VolumeInfo& volume = *lost_map.add_volumes();
  volume.set_id(1);
  volume.mutable_config()->set_revision(8);
  volume.mutable_config()->add_members()->set_disk(1);
  ClusterMap map = make_map(make_map_update(kMinGenerationGap, 5));
  ASSERT_TRUE(merge_outline(map, lost_map));
  EXPECT_EQ(map.get_disk(1).write_checkpoint(), UINT64_MAX);
  // The volume has continued without that data.
  volume.mutable_config()->set_revision(9);
  ASSERT_TRUE(merge_outline(map, lost_map));
  EXPECT_EQ(map.get_disk(1).write_checkpoint(), 0);
}

TEST(InventoryPlanner, ReportsVolumesThatNoOutlineDescribes) {
  wire::DiskReport report;
  report.mutable_inventory()->add_copies()->set_volume(7);
  const std::optional<wire::MapUpdate> update =
      plan_inventories(make_map(make_map_update(kMinGenerationGap, 5)), {.disks = {{}, {.report = &report}}});
  const auto events = update.value_or(wire::MapUpdate()).events();
  ASSERT_EQ(events.size(), 1);
  EXPECT_EQ(events[0].code(), "VOLUMES_NOT_RECOVERED");
}

}  // namespace
}  // namespace twinstore
