#pragma once

#include "cluster/cluster_map.h"

namespace twinstore {

// The complete map with which `generation` continues `base`. The lost controllers may have committed further
// revisions, so the new revisions and epochs start above any that an earlier generation can have reached.
wire::MapUpdate make_recovered_map(const ClusterMap& base, uint64_t generation, uint64_t wall_micros);

}  // namespace twinstore
