#pragma once

// A transaction helper's round stores its outcome in the keyspaces that it reads, where any rerun finds it.
// Release 0.2.0 stored it only in the mutated keyspaces, as does a token that may write only one keyspace,
// and a restore may bring only those.

#include "transaction/read_coordinator.h"

namespace twinstore {

// Whether `transaction_id` has the form "ID.N".
bool is_round_id(std::string_view transaction_id);

// Whether `request` may be a round of a transaction helper. Those of release 0.2.0 set no round_number.
bool may_be_helper_round(const v1::CommitRequest& request);

// The rule for replaced tokens: whether `outcome` is of a helper that read the keys of `plan`, and whose
// token was wider or narrower than that of `caller`. It may then be of an earlier run, whatever either run
// mutates, so its commit refuses the round. Its failure ends a numbered round, and refuses any other. Tokens
// of which neither covers the other count as those of two offices, which may share an id.
bool is_run_of_nested_token(const RequestContext& caller, const wire::TransactionPlan& plan,
                            const wire::StoredOutcome& outcome);

// One query for each keyspace that `request` neither reads nor mutates, but that may have the only outcome of
// an earlier run of its transaction helper.
std::vector<OutcomeQuery> list_lookup_only_queries(const ClusterMap& map, const RequestContext& caller,
                                                   const v1::CommitRequest& request);

}  // namespace twinstore
