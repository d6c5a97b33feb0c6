#pragma once

#include <map>
#include <optional>

#include "cluster/cluster_map.h"
#include "cluster/placement.h"
#include "controller/cluster_view.h"
#include "controller/copy_balancer.h"
#include "controller/repair_loads.h"
#include "controller/space_ledger.h"

namespace twinstore {

// A volume that has a copy in a site, and finds no room for another there.
struct VolumeWithoutRoom {
  VolumeId volume = 0;
  // Of its copies in that site.
  DiskList disks;
};

// The first in each site; its `volume` is 0 if there is none.
std::array<VolumeWithoutRoom, 2> find_volumes_without_room(const ClusterMap& map);

// With the capacities that `view` has.
Placement make_placement(const ClusterMap& map, const ClusterView& view);

// The inputs of one revision, shared by all volumes.
struct PlanContext {
  const ClusterMap& map;
  const ClusterView& view;
  // Includes the changes planned so far.
  Placement placement;
  uint64_t wall_micros = 0;
  // How many more volumes may change owner, or start to move a copy, without a failure that forces it.
  size_t owner_move_budget = 0;
  size_t copy_move_budget = 0;
  // How many copies each node may gain in this revision without a failure that forces it, and has gained.
  size_t node_join_budget = 0;
  std::map<NodeId, size_t> join_counts{};
  // Present if copies may move only for balance.
  std::optional<CopyBalancer> balancer{};
  // Volumes that stay with the winner site although they could fail back; ascending.
  std::vector<VolumeId> deferred_failbacks{};
  // How many more volumes may gain members in the site on trial.
  size_t trial_join_budget = 0;
  // The commit logs that do not serve in this revision, and those of them that have no working in-sync copy.
  // Logs are planned before the volumes.
  std::vector<VolumeId> unserved_logs{};
  std::vector<VolumeId> dead_logs{};
  // Includes the changes planned so far.
  SpaceLedger space{map, view};
  RepairLoads repairs{map, view};
  std::array<VolumeWithoutRoom, 2> volumes_without_room = find_volumes_without_room(map);
};

// A configuration for the revision after `map`, whose only member `disk` has to recover.
wire::VolumeConfig make_single_member_config(const ClusterMap& map, const wire::DiskInfo& disk, Epoch epoch);

// Returns the next row of `volume`, or nothing if it stays as it is. `report` is the latest report of its
// owner, or null. docs/failover.md states the rules.
std::optional<wire::VolumeInfo> plan_volume(PlanContext& context, const wire::VolumeInfo& volume,
                                            const wire::VolumeReport* report);

}  // namespace twinstore
