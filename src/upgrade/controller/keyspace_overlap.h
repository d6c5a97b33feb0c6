#pragma once

#include "cluster/cluster_map.h"

namespace twinstore {

// A controller from before 0.3.0 that is started by mistake does not know splits, and gives a keyspace that
// it adds the ids of other keyspaces' children. It cannot open the disks, so that keyspace is empty. This
// gives it unused ids, unless disks have served since.
void renumber_overlapping_keyspaces(const ClusterMap& map, wire::MapUpdate& update);

}  // namespace twinstore
