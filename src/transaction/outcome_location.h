#pragma once

#include "cluster/cluster_map.h"
#include "cluster/stored_outcome.h"

namespace twinstore {

// The volume that locks and stores `cell`; 0 if its keyspace has no volumes.
VolumeId find_outcome_volume(const ClusterMap& map, const OutcomeCellId& cell);

// The key of an internal mutation or condition of `cell`. It is not valid UTF-8, so no client can send it.
std::string make_outcome_mutation_key(const OutcomeCellId& cell);
// Empty unless `key` is from make_outcome_mutation_key().
std::optional<OutcomeCellId> parse_outcome_mutation_key(std::string_view key);

}  // namespace twinstore
