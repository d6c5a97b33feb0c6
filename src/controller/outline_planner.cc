#include "controller/outline_planner.h"

#include <algorithm>

#include "cluster/generation.h"
#include "cluster/map_outline.h"
#include "controller/revision_planner.h"

namespace twinstore {
namespace {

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
    if (row.is_removed() || is_fenced(row, row.uuid())) continue;
    row.set_inventory_revision(recovery_revision);
    row.set_state(wire::DISK_STATE_DOWN);
    row.set_state_reason("no report since `controller recover`");
  }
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
    // Epoch 0, after which every epoch of the earlier generation counts as lost.
    row.add_history();
    // The volume may have had writes, so an empty copy is no evidence.
    row.set_activated_epoch(1);
    wire::VolumeConfig& config = *row.mutable_config();
    config.set_epoch(recovery_revision + kMinGenerationGap);
    config.set_owner_since_epoch(config.epoch());
    config.set_revision(map.get_revision() + 1);
    config.set_has_single_site_writes(true);
    config.set_owner(disk.id());
    wire::Member& member = *config.add_members();
    member.set_disk(disk.id());
    member.set_incarnation(disk.incarnation());
  }
}

// A token that was created or revoked after the recovery stays so.
void merge_tokens(const ClusterMap& map, const wire::ClusterSettings& lost_settings,
                  Revision recovery_revision, wire::ClusterSettings& settings) {
  const auto is_changed_since_recovery = [&](const wire::TokenInfo& token) {
    return std::ranges::any_of(map.get_events(), [&](const wire::Event& event) {
      return event.revision() > recovery_revision && event.code().starts_with("TOKEN_") &&
             event.message().ends_with(" token " + token.name());
    });
  };
  settings.clear_tokens();
  for (const wire::TokenInfo& token : lost_settings.tokens()) {
    if (!is_changed_since_recovery(token)) *settings.add_tokens() = token;
  }
  for (const wire::TokenInfo& token : map.get_settings().tokens()) {
    if (is_changed_since_recovery(token)) *settings.add_tokens() = token;
  }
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

}  // namespace

std::optional<wire::MapUpdate> plan_outline_merge(const ClusterMap& map, const wire::MapUpdate& outline) {
  const Revision recovery_revision = find_recovery_lacking_outline(map, outline);
  if (recovery_revision == 0) return std::nullopt;
  wire::MapUpdate update;
  merge_hardware(map, outline, recovery_revision, update);
  merge_volumes(map, outline, recovery_revision, update);
  wire::ClusterSettings& settings = *update.mutable_settings() = map.get_settings();
  *settings.mutable_keyspaces() = outline.settings().keyspaces();
  merge_tokens(map, outline.settings(), recovery_revision, settings);
  merge_restores(map, outline.settings(), settings);
  // The action keeps its revision, which tells the nodes how much of their outlines the map has.
  for (const wire::Event& action : outline.events()) {
    if (std::ranges::count(map.get_events(), action.revision(), &wire::Event::revision) == 0)
      *update.add_events() = action;
  }
  add_event(
      update, "LOST_CHANGES_RECOVERED",
      fmt::format("Recovered {} nodes, {} disks, {} keyspaces, and the tokens and restores of the lost map "
                  "revision {}",
                  update.nodes_size(), update.disks_size(),
                  settings.keyspaces_size() - map.get_settings().keyspaces_size(), outline.revision()));
  return update;
}

}  // namespace twinstore
