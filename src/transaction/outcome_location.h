#pragma once

#include <string_view>

#include "cluster/cluster_map.h"

namespace twinstore {

// The volume of `key`'s keyspace that locks `transaction_id` and stores its outcome. It depends on no key, so
// any two requests that write one keyspace under one id meet there, and it has the keyspace's home site.
// 0 if the keyspace has no volumes. Stored data depends on this function.
VolumeId find_outcome_volume(const ClusterMap& map, std::string_view key, std::string_view transaction_id);

// The outcome cell of this reserved id has the version of its keyspace's latest commit with an undo_version.
// A condition on it holds for any version up to the condition's.
inline constexpr std::string_view kUndoFenceId{"\0undo", 5};

// Whether the cluster was upgraded from disk format 2 so recently that its outcomes have not expired. Each is
// in the volume of its transaction's first mutation.
bool may_have_format2_outcomes(const ClusterMap& map);
// Whether release 0.2.0 or an earlier one may have run the cluster within the last 24 hours. Its outcomes are
// only in the keyspaces that their transactions mutated.
bool may_have_format3_outcomes(const ClusterMap& map);

// The key of an internal mutation that puts the outcome cell of `transaction_id` in `keyspace`. It is not
// valid UTF-8, so no client can send it.
std::string make_outcome_mutation_key(std::string_view keyspace, std::string_view transaction_id);
// The transaction id, if `key` is from make_outcome_mutation_key().
std::optional<std::string_view> parse_outcome_mutation_key(std::string_view key);

}  // namespace twinstore
