#pragma once

#include "cluster/status.h"

namespace twinstore {

// Sets the sizes of the volumes in `status`, and adds its keyspaces.
void add_keyspace_sizes(const ClusterMap& map, const StatusEvidence& evidence, v1::GetStatusResponse& status);

}  // namespace twinstore
