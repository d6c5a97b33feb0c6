#include "cluster/map_outline.h"

#include <algorithm>

namespace twinstore {
namespace {

bool is_action(const wire::Event& event) { return !event.token_name().empty(); }

const wire::Event& get_latest_action(const auto& events, Revision end_revision = UINT64_MAX) {
  const wire::Event* latest = &wire::Event::default_instance();
  for (const wire::Event& event : events) {
    if (is_action(event) && event.revision() > latest->revision() && event.revision() < end_revision)
      latest = &event;
  }
  return *latest;
}

auto count_volumes(const ClusterMap& map) {
  return std::ssize(map.get_volumes()) + std::ssize(map.get_commit_logs());
}

}  // namespace

wire::MapUpdate make_map_outline(const ClusterMap& map) {
  wire::MapUpdate outline;
  outline.set_revision(map.get_revision());
  *outline.mutable_settings() = map.get_settings();
  for (const auto* nodes : {&map.get_nodes(), &map.get_removed_nodes()}) {
    for (const auto& [id, node] : *nodes) *outline.add_nodes() = node;
  }
  for (const auto* disks : {&map.get_disks(), &map.get_removed_disks()}) {
    for (const auto& [id, disk] : *disks) *outline.add_disks() = disk;
  }
  for (const auto& [id, volume] : map.get_all_volumes()) {
    wire::VolumeInfo& row = *outline.add_volumes();
    row.set_id(id);
    row.set_home_node(volume.home_node());
  }
  if (const wire::Event& action = get_latest_action(map.get_events()); is_action(action))
    *outline.add_events() = action;
  return outline;
}

bool is_outline_outdated(const wire::MapUpdate& outline, const ClusterMap& map,
                         const wire::MapUpdate& update) {
  return update.is_complete() || update.has_settings() || outline.volumes_size() != count_volumes(map) ||
         std::ranges::any_of(update.events(), is_action) ||
         std::ranges::count(update.disks(), update.revision(), &wire::DiskInfo::incarnation_revision) > 0;
}

Revision find_recovery_lacking_outline(const ClusterMap& map, const wire::MapUpdate& outline) {
  Revision recovery_revision = UINT64_MAX;
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.inventory_revision() > outline.revision())
      recovery_revision = std::min(recovery_revision, disk.inventory_revision());
  }
  if (recovery_revision == UINT64_MAX ||
      outline.settings().creation_micros() != map.get_settings().creation_micros()) {
    return 0;
  }
  const Revision map_action = get_latest_action(map.get_events(), recovery_revision).revision();
  const Revision outline_action = get_latest_action(outline.events()).revision();
  // Volumes are created some revisions after the action that asks for them.
  const bool is_outline_ahead = outline_action > map_action ||
                                (outline_action == map_action && outline.volumes_size() > count_volumes(map));
  return is_outline_ahead ? recovery_revision : 0;
}

const wire::DiskInfo* find_disk_without_inventory(const ClusterMap& map) {
  for (const auto& [id, disk] : map.get_disks()) {
    if (disk.inventory_revision() != 0) return &disk;
  }
  return nullptr;
}

}  // namespace twinstore
