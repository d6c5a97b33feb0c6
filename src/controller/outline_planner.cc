#include "controller/outline_planner.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/generation.h"
#include "cluster/health_findings.h"
#include "cluster/map_outline.h"
#include "controller/admin_checks.h"
#include "controller/disk_handover.h"
#include "controller/revision_planner.h"
#include "controller/settings_planner.h"
#include "controller/token_changes.h"
#include "controller/volume_planner.h"

namespace twinstore {
namespace {

void await_inventory(wire::DiskInfo& row, Revision recovery_revision) {
  row.set_inventory_revision(recovery_revision);
  if (is_fenced(row, row.uuid())) return;
  row.set_state(wire::DISK_STATE_DOWN);
  row.set_state_reason("no report since `controller recover`");
}

void merge_hardware(const ClusterMap& map, const wire::MapUpdate& outline, Revision recovery_revision,
                    wire::MapUpdate& update) {
  for (const wire::NodeInfo& node : outline.nodes()) {
    if (map.find_node(node.id()) == nullptr && !map.get_removed_nodes().contains(node.id()))
      *update.add_nodes() = node;
  }
  for (const wire::DiskInfo& disk : outline.disks()) {
    if (map.find_disk(disk.id()) != nullptr || map.get_removed_disks().contains(disk.id())) continue;
    wire::DiskInfo& row = *update.add_disks() = disk;
    if (map.get_removed_nodes().contains(disk.node())) {
      // A disk's row is valid only together with that of its removed node.
      *update.add_nodes() = map.get_node(disk.node());
      row.set_is_removed(true);
    }
    row.set_recovered_incarnation_revision(get_registration_revision(disk));
    if (!row.is_removed()) await_inventory(row, recovery_revision);
  }
}

// Fences the UUIDs of `lost_row`, except the one that `row` has in use.
void fence_lost_uuids(const wire::DiskInfo& lost_row, wire::DiskInfo& row) {
  const auto fence_uuid = [&](const std::string& uuid) {
    if (uuid != row.uuid() && !is_fenced(row, uuid)) row.add_fenced_uuids(uuid);
  };
  fence_uuid(lost_row.uuid());
  for (const wire::DiskPeriod& period : lost_row.earlier_periods()) fence_uuid(period.uuid());
}

// Makes `row` expect the data of `lost_row`. This undoes a registration since the recovery, so the failure
// detector compares the open disk with that data's UUID and write checkpoint.
void merge_disk_data(const wire::DiskInfo& lost_row, Revision recovery_revision, Revision next_revision,
                     wire::DiskInfo& row) {
  for (const std::string& uuid : lost_row.fenced_uuids()) {
    if (!is_fenced(row, uuid)) row.add_fenced_uuids(uuid);
  }
  const Revision registration_revision = get_registration_revision(lost_row);
  const bool is_registration_lost = registration_revision > row.recovered_incarnation_revision();
  if (is_registration_lost) row.set_recovered_incarnation_revision(registration_revision);
  if (is_registration_lost && is_fenced(row, make_wildcard_uuid(recovery_revision)))
    fence_lost_uuids(lost_row, row);
  if (is_registration_lost && !is_fenced(row, lost_row.uuid())) {
    row.set_uuid(lost_row.uuid());
    row.set_incarnation(lost_row.incarnation());
    row.set_incarnation_revision(next_revision);
    row.set_write_checkpoint(lost_row.write_checkpoint());
    row.set_trusted_since_revision(lost_row.trusted_since_revision());
    row.set_lost_before_revision(lost_row.lost_before_revision());
    *row.mutable_earlier_periods() = lost_row.earlier_periods();
    await_inventory(row, recovery_revision);
  } else if (is_fenced(row, row.uuid())) {
    // The fence concerns one UUID. A later lost revision may have registered a replacement.
    const Revision inventory_revision = row.inventory_revision();
    fence_disk(row, "replaced or declared lost");
    row.set_inventory_revision(inventory_revision);
  } else if (is_fenced(row, lost_row.uuid()) && row.inventory_revision() == 0) {
    fence_absent_data(row);
  }
}

// Records the fences of `outline` that list_disks_ahead() omits.
void defer_site_fences(const ClusterMap& map, const wire::MapUpdate& outline, wire::MapUpdate& update) {
  for (const wire::DiskInfo& lost_row : outline.disks()) {
    const wire::DiskInfo* row = map.find_disk(lost_row.id());
    if (row != nullptr && is_fenced(lost_row, row->uuid()) && !is_fenced(*row, row->uuid()) &&
        std::ranges::count(update.disks(), row->id(), &wire::DiskInfo::id) == 0) {
      (*update.add_disks() = *row).set_deferred_fence_uuid(row->uuid());
    }
  }
}

// Forgets the copies of `row` that the earlier data of `disks` had.
void forget_copies(const std::set<DiskId>& disks, wire::VolumeInfo& row) {
  const auto forget_entries = [&](auto& entries) {
    for (auto& entry : entries) {
      if (disks.contains(entry.disk())) entry.clear_last_full_epoch();
    }
  };
  forget_entries(*row.mutable_stale());
  forget_entries(*row.mutable_config()->mutable_members());
  for (wire::VolumeConfig& config : *row.mutable_history()) forget_entries(*config.mutable_members());
}

// If the history of `row` lacks the epoch of `lost_config`, it gets a configuration without members.
void merge_first_absent_version(const wire::VolumeConfig& lost_config, wire::VolumeInfo& row) {
  auto& history = *row.mutable_history();
  const auto known = std::ranges::find(history, lost_config.epoch(), &wire::VolumeConfig::epoch);
  if (known != history.end()) return known->set_first_absent_version(lost_config.first_absent_version());
  (*history.Add() = lost_config).set_revision(row.forced_recovery_revision());
  std::ranges::sort(history, {}, &wire::VolumeConfig::epoch);
}

// For the volumes that `map` has. `reset_disks` got other data in the lost revisions.
void merge_volume_states(const ClusterMap& map, const wire::MapUpdate& outline,
                         const std::set<DiskId>& reset_disks, wire::MapUpdate& update) {
  for (const wire::VolumeInfo& lost_row : outline.volumes()) {
    const wire::VolumeInfo* volume = map.find_volume(lost_row.id());
    if (volume == nullptr) continue;
    wire::VolumeInfo row = *volume;
    // A merged fence may end the wait for the only copies of that epoch, whose loss needs `accept-loss`.
    row.set_activated_epoch(std::max(row.activated_epoch(), lost_row.activated_epoch()));
    if (is_scrub_ahead(map, lost_row)) *row.mutable_last_scrub() = lost_row.last_scrub();
    if (is_lost_period_ahead(map, lost_row)) *row.mutable_lost_period() = lost_row.lost_period();
    for (const wire::VolumeConfig* config : list_configs_ahead(map, lost_row))
      merge_first_absent_version(*config, row);
    forget_copies(reset_disks, row);
    if (row.SerializeAsString() != volume->SerializeAsString()) *update.add_volumes() = std::move(row);
  }
}

// The disks whose inventories the map already has may hold a copy from before a split, which they now fork.
void inherit_copies(const ClusterMap& map, const wire::MapUpdate& update, wire::VolumeInfo& row) {
  const VolumeId parent_id = row.origin().parent();
  const wire::VolumeInfo& parent =
      map.find_volume(parent_id) != nullptr
          ? map.get_volume(parent_id)
          : *std::ranges::find(update.volumes(), parent_id, &wire::VolumeInfo::id);
  for (const DiskId disk : get_copy_disks(parent)) {
    if (disk != row.config().owner()) row.add_stale()->set_disk(disk);
  }
  row.mutable_origin()->set_revision(map.get_revision() + 1);
}

// A volume's configurations are all lost, and the inventories will show its copies. Until then its only
// member is a disk that every volume awaits anyway.
void merge_volumes(const ClusterMap& map, const wire::MapUpdate& outline, Revision recovery_revision,
                   wire::MapUpdate& update) {
  const wire::DiskInfo& disk = *find_disk_without_inventory(map);
  for (const wire::VolumeInfo& volume : outline.volumes()) {
    if (map.find_volume(volume.id()) != nullptr) continue;
    wire::VolumeInfo& row = *update.add_volumes() = volume;
    row.set_forced_recovery_revision(recovery_revision);
    row.clear_history();
    // Epoch 0, after which every epoch of the earlier generation counts as lost.
    row.add_history();
    for (const wire::VolumeConfig& config : volume.history()) merge_first_absent_version(config, row);
    // The volume may have had writes, so an empty copy is no evidence.
    row.set_activated_epoch(std::max<Epoch>(row.activated_epoch(), 1));
    // `recovery_revision` may be that of an earlier generation, which has then used the epochs after it.
    *row.mutable_config() = make_single_member_config(map, disk, map.get_revision() + kMinGenerationGap);
    if (row.has_origin()) inherit_copies(map, update, row);
  }
}

// A token that was created or revoked after the recovery stays so. Returns a description of the lost
// revocations.
std::string merge_tokens(const ClusterMap& map, const wire::ClusterSettings& lost_settings,
                         Revision recovery_revision, wire::ClusterSettings& settings) {
  const auto is_changed_since_recovery = [&](const wire::TokenInfo& token) {
    return std::ranges::any_of(map.get_events(), [&](const wire::Event& event) {
      return event.revision() > recovery_revision && event.code().starts_with("TOKEN_") &&
             event.message().substr(0, event.message().find(':')).ends_with(" token " + token.name());
    });
  };
  for (const uint64_t hash : lost_settings.revoked_token_hashes()) record_revoked_hash(hash, settings);
  settings.clear_tokens();
  for (const wire::TokenInfo& token : lost_settings.tokens()) {
    if (!is_changed_since_recovery(token)) *settings.add_tokens() = token;
  }
  for (const wire::TokenInfo& token : map.get_settings().tokens()) {
    if (is_changed_since_recovery(token)) *settings.add_tokens() = token;
  }
  auto& tokens = *settings.mutable_tokens();
  const bool lacks_admin = std::ranges::none_of(tokens, is_permanent_admin);
  std::vector<std::string> revoked_names;
  std::vector<std::string> kept_names;
  for (const wire::TokenInfo& token : map.get_settings().tokens()) {
    if (std::ranges::count(tokens, token.hash(), &wire::TokenInfo::hash) > 0) continue;
    const bool is_kept = lacks_admin && is_permanent_admin(token);
    (is_kept ? kept_names : revoked_names).push_back(token.name());
    if (!is_kept) continue;
    const auto successor = std::ranges::find(tokens, token.name(), &wire::TokenInfo::name);
    (successor != tokens.end() ? *successor : *tokens.Add()) = token;
  }
  std::string description;
  if (!revoked_names.empty()) description += "; revoked tokens: " + summarize_names(revoked_names);
  if (!kept_names.empty())
    description += "; revoked admin tokens that stay valid as the last ones: " + summarize_names(kept_names);
  return description;
}

// A restore that began after the recovery stays listed.
void merge_restores(const ClusterMap& map, const wire::ClusterSettings& lost_settings,
                    wire::ClusterSettings& settings) {
  *settings.mutable_restores() = lost_settings.restores();
  Timestamp latest_begin_version = 0;
  for (const v1::Restore& restore : lost_settings.restores())
    latest_begin_version = std::max(latest_begin_version, restore.begin_version());
  for (const v1::Restore& restore : map.get_settings().restores()) {
    if (restore.begin_version() > latest_begin_version) *settings.add_restores() = restore;
  }
}

// Returns a description of the changes.
std::string merge_actions(const ClusterMap& map, const wire::MapUpdate& outline, Revision recovery_revision,
                          wire::MapUpdate& update) {
  wire::ClusterSettings& settings = *update.mutable_settings() = map.get_settings();
  *settings.mutable_keyspaces() = outline.settings().keyspaces();
  const std::string revocations = merge_tokens(map, outline.settings(), recovery_revision, settings);
  merge_restores(map, outline.settings(), settings);
  merge_lost_settings(map, outline.settings(), recovery_revision, settings);
  settings.set_feature_level(std::max(settings.feature_level(), outline.settings().feature_level()));
  // The action keeps its revision, which tells the nodes how much of their outlines the map has.
  for (const wire::Event& action : outline.events()) {
    if (std::ranges::count(map.get_events(), action.revision(), &wire::Event::revision) == 0)
      *update.add_events() = action;
  }
  return fmt::format(", {} keyspaces, and its tokens and restores{}",
                     settings.keyspaces_size() - map.get_settings().keyspaces_size(), revocations);
}

}  // namespace

std::optional<wire::MapUpdate> plan_outline_merge(const ClusterMap& map, const wire::MapUpdate& outline) {
  const Revision recovery_revision = find_recovery_lacking_outline(map, outline);
  if (recovery_revision == 0) return std::nullopt;
  wire::MapUpdate update;
  merge_hardware(map, outline, recovery_revision, update);
  merge_volumes(map, outline, recovery_revision, update);
  std::set<DiskId> reset_disks;
  for (const wire::DiskInfo* disk : list_disks_ahead(map, outline)) {
    wire::DiskInfo& row = *update.add_disks() = map.get_disk(disk->id());
    if (disk->trusted_since_revision() > row.recovered_incarnation_revision()) reset_disks.insert(row.id());
    merge_disk_data(*disk, recovery_revision, map.get_revision() + 1, row);
  }
  defer_site_fences(map, outline, update);
  merge_disk_handovers(map, outline, update);
  merge_volume_states(map, outline, reset_disks, update);
  std::string message = fmt::format("Recovered from the lost map revision {}: {} nodes, {} disks",
                                    outline.revision(), update.nodes_size(), update.disks_size());
  if (are_actions_ahead(map, outline, recovery_revision))
    message += merge_actions(map, outline, recovery_revision, update);
  add_event(update, "LOST_CHANGES_RECOVERED", std::move(message));
  return update;
}

}  // namespace twinstore
