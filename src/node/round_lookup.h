#pragma once

// A transaction helper's round stores its outcome in the keyspaces that it reads, where any rerun finds it.
// Release 0.2.0 stored it only in the mutated keyspaces, as does a token that may write only one keyspace,
// and a restore may bring only those.

#include "transaction/read_coordinator.h"

namespace twinstore {

// Whether `request` may be a round of a transaction helper. Those of release 0.2.0 set no round_number.
bool may_be_helper_round(const v1::CommitRequest& request);

// One query for each keyspace that `request` neither reads nor mutates, but that may have the only outcome of
// an earlier run of its transaction helper.
std::vector<OutcomeQuery> list_lookup_only_queries(const ClusterMap& map, const RequestContext& caller,
                                                   const v1::CommitRequest& request);

}  // namespace twinstore
