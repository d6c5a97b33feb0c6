#pragma once

#include <optional>

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"

namespace twinstore {

// After a forced recovery, records the copies that the reported inventories show to have entries of lost
// configurations, and ends the wait for those disks. Returns nothing if no row changes.
std::optional<wire::MapUpdate> plan_inventories(const ClusterMap& map, const ClusterView& view);

}  // namespace twinstore
