#pragma once

#include <string_view>

#include "cluster/cluster_map.h"

namespace twinstore {

// The volume of `key`'s keyspace that locks `transaction_id` and stores its outcome. It depends on no key, so
// any two requests that write one keyspace under one id meet there, and it has the keyspace's home site.
// 0 if the keyspace has no volumes. Stored data depends on this function.
VolumeId find_outcome_volume(const ClusterMap& map, std::string_view key, std::string_view transaction_id);

}  // namespace twinstore
