#pragma once

#include "node/outcome_backend.h"
#include "twinstore/v1/restore.pb.h"

namespace twinstore {

// Executes PutOutcomes. The cells of a commit that the request selects change in one transaction, also those
// in keyspaces that the restore does not visit.
void write_restored_outcomes(const OutcomeBackend& backend, RequestContext context,
                             const v1::PutOutcomesRequest& request, Completion<v1::PutOutcomesResponse> done);

}  // namespace twinstore
