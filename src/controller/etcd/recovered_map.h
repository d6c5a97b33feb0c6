#pragma once

#include "cluster/cluster_map.h"

namespace twinstore {

// The complete map with which `generation` continues `base`. The lost controllers may have committed further
// revisions, so the new revisions and epochs start above any that an earlier generation can have reached.
// `incarnations` has the open disks of the nodes that report no revision after `base`. Unless they show that
// no later configuration committed an entry, every volume waits for the inventories of the other disks.
wire::MapUpdate make_recovered_map(const ClusterMap& base, const std::map<DiskId, Incarnation>& incarnations,
                                   uint64_t generation, uint64_t wall_micros);

}  // namespace twinstore
