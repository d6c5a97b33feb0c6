#pragma once

#include "cluster/cluster_map.h"
#include "twinstore/v1/record.pb.h"

namespace twinstore {

// The durability of an entry that commits in `config`. Unspecified means that the members are in one
// disk group, so that nothing may commit (C11).
v1::Durability get_write_durability(const ClusterMap& map, const wire::VolumeConfig& config);

}  // namespace twinstore
