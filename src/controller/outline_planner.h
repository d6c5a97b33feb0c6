#pragma once

#include <optional>

#include "cluster/cluster_map.h"

namespace twinstore {

// After a forced recovery, adopts the nodes, disks, keyspaces, volumes, tokens and restores that a node's map
// outline has from lost revisions. Volumes then also wait for those disks. Returns nothing if `map` lacks
// none.
std::optional<wire::MapUpdate> plan_outline_merge(const ClusterMap& map, const wire::MapUpdate& outline);

}  // namespace twinstore
