#pragma once

#include "cluster/cluster_map.h"

namespace twinstore {

// A generation above `known_generation` and above that of `known_revision`, which no other controller can
// choose. The revisions and epochs of any two such generations are kMinGenerationGap apart. `wall_micros`
// only orders it after an abandoned generation that no reachable process knows.
uint64_t choose_generation(PeerId controller, uint64_t known_generation, Revision known_revision,
                           uint64_t wall_micros);

// The complete map with which `generation` continues `base`. The lost controllers may have committed further
// revisions, so the new revisions and epochs start above any that an earlier generation can have reached.
// `incarnations` has the open disks of the nodes that follow `generation` and have no revision after `base`.
// Unless they show that no later configuration committed an entry, every volume waits for the inventories of
// the other disks.
wire::MapUpdate make_recovered_map(const ClusterMap& base, const std::map<DiskId, Incarnation>& incarnations,
                                   uint64_t generation, uint64_t wall_micros);

}  // namespace twinstore
