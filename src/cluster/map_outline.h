#pragma once

#include "cluster/cluster_map.h"

// A map outline is what operators have made of the cluster: its nodes, disks, settings, volume ids and
// splits, and the event of their latest action. It also has each volume's activated epoch, last scrub, lost
// period and first absent versions. A disk whose earlier data a volume waits for appears with that data.
// Nodes persist the outline, so that it outlives the controllers.
namespace twinstore {

wire::MapUpdate make_map_outline(const ClusterMap& map);
// Unlike a revision of the map, an outline has no hash.
inline bool is_map_outline(const wire::MapUpdate& update) {
  return update.hash() == 0 && update.compressed().empty();
}

// Whether `outline` lacks something after `update` has produced `map`.
bool is_outline_outdated(const wire::MapUpdate& outline, const ClusterMap& map,
                         const wire::MapUpdate& update);

// Ignores the fields that change in routine operation.
uint64_t compute_outline_digest(const wire::MapUpdate& outline);

// The revision that registered the data of the outline's `lost_row`. If an earlier forced recovery still
// awaited that data, it precedes that recovery.
Revision get_registration_revision(const wire::DiskInfo& lost_row);
// The rows of `outline` with a registration or a fenced UUID that the same disk's row in `map` lacks.
std::vector<const wire::DiskInfo*> list_disks_ahead(const ClusterMap& map, const wire::MapUpdate& outline);
// Whether the outline's `lost_row` has a later scrub than the volume's row in `map`, and either has a
// mismatch.
bool is_scrub_ahead(const ClusterMap& map, const wire::VolumeInfo& lost_row);
// Whether it has the lost period of a later salvage than that row.
bool is_lost_period_ahead(const ClusterMap& map, const wire::VolumeInfo& lost_row);
// Its configurations with a `first_absent_version` that the history of that row lacks.
std::vector<const wire::VolumeConfig*> list_configs_ahead(const ClusterMap& map,
                                                          const wire::VolumeInfo& lost_row);
// Whether `outline` has the result of an action that the forced recovery in `recovery_revision` dropped.
bool are_actions_ahead(const ClusterMap& map, const wire::MapUpdate& outline, Revision recovery_revision);

// The revision of the forced recovery that dropped a part of `outline` from `map`, while that recovery still
// waits for an inventory. Otherwise 0.
Revision find_recovery_lacking_outline(const ClusterMap& map, const wire::MapUpdate& outline);

// A disk that a forced recovery waits for, or null. Its node may know ids that `map` has not assigned.
const wire::DiskInfo* find_disk_without_inventory(const ClusterMap& map);

}  // namespace twinstore
