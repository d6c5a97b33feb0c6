#pragma once

#include <map>
#include <string>

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"

namespace twinstore {

struct PlanOptions {
  uint64_t wall_micros = 0;
  // Whether this revision may include a batch of failbacks, copy moves and joins.
  bool may_move = false;
  bool may_rebalance = false;
  bool should_checkpoint = false;
  // Whether volumes may be created although some disks are not up.
  bool may_create_without_all_disks = false;
};

using VolumeReports = std::map<VolumeId, const wire::VolumeReport*>;

// Returns every change that `view` and `reports` call for, as one update without revision and hashes.
// The update is empty if there is none.
wire::MapUpdate plan_revision(const ClusterMap& map, const ClusterView& view, const VolumeReports& reports,
                              const PlanOptions& options);

// Appends an event to `update`. The controller sets its revision and time.
wire::Event& add_event(wire::MapUpdate& update, std::string_view code, std::string message);

}  // namespace twinstore
