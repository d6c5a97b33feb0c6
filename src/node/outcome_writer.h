#pragma once

#include "node/outcome_backend.h"
#include "twinstore/v1/restore.pb.h"

namespace twinstore {

// Executes PutOutcomes. The restore visits the cells of its own keyspaces, so this also updates the same
// transactions' cells in all other keyspaces, in the same commit.
void write_restored_outcomes(const OutcomeBackend& backend, RequestContext context,
                             const v1::PutOutcomesRequest& request, Completion<v1::PutOutcomesResponse> done);

}  // namespace twinstore
