#include "upgrade/controller/keyspace_overlap.h"

#include <ranges>

#include "controller/revision_planner.h"

namespace twinstore {
namespace {

bool has_served_since_last_addition(const ClusterMap& map) {
  for (const wire::Event& event : std::views::reverse(map.get_events())) {
    if (event.code() == "KEYSPACE_ADDED") return false;
    if (event.code() == "DISKS_UP") break;
  }
  return true;
}

}  // namespace

void renumber_overlapping_keyspaces(const ClusterMap& map, wire::MapUpdate& update) {
  VolumeId next_id = map.get_next_volume_id();
  for (int index = 0; index < map.get_settings().keyspaces_size(); ++index) {
    const wire::KeyspaceInfo& keyspace = map.get_settings().keyspaces(index);
    if (map.get_splits().get_parent(keyspace.first_volume()) == 0 || has_served_since_last_addition(map))
      continue;
    if (!update.has_settings()) *update.mutable_settings() = map.get_settings();
    update.mutable_settings()->mutable_keyspaces(index)->set_first_volume(next_id);
    add_event(
        update, "KEYSPACE_RENUMBERED",
        fmt::format(
            "An earlier release added keyspace {} with the volumes of another; its first volume is now {}",
            keyspace.name(), next_id));
    next_id += keyspace.volume_count();
  }
}

}  // namespace twinstore
