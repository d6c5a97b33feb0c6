#pragma once

// Outcomes from before disk format 5. Each is in the cell of its id in every keyspace that it mutated, or
// under format 2 in the volume of its first mutation. A transaction helper stored its round N under "ID.N",
// and an id's further outcomes are under the id, U+0000 and 1, 2 and so on. None has a name or a list of
// keys, so a request that may or may not repeat one of their commits is refused.

#include "node/outcome_backend.h"
#include "node/outcome_verdict.h"

namespace twinstore {

// Whether an upgrade or a restore has brought such outcomes within about a day.
bool may_have_old_outcomes(const ClusterMap& map);
// Whether one of them may answer `request` although the cells of its names are absent.
bool needs_old_outcomes(const ClusterMap& map, const v1::CommitRequest& request);

// For a Commit with `names`. Without names, only a resend gets a verdict. `request` outlives the call.
void judge_old_outcomes(const OutcomeBackend& backend, RequestContext context,
                        const v1::CommitRequest& request, const std::vector<std::string>& names,
                        Completion<Verdict> done);
// For a GetTransaction. `key` is its key or outcome_key.
void judge_old_outcomes(const OutcomeBackend& backend, RequestContext context,
                        const v1::GetTransactionRequest& lookup, Completion<Verdict> done);

}  // namespace twinstore
