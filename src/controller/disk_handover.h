#pragma once

#include "controller/admin_changes.h"

namespace twinstore {

// Adds `node`, which takes the disks of `request` with their data from another node of its machine. If the
// map has both already, nothing changes.
Result<AdminChange> plan_disk_handover(const ClusterMap& map, const v1::AddDisksRequest& request,
                                       const wire::NodeInfo& node);

// Adds to `update`, which has the nodes of `outline`, the handovers that a forced recovery has lost.
void merge_disk_handovers(const ClusterMap& map, const wire::MapUpdate& outline, wire::MapUpdate& update);

}  // namespace twinstore
