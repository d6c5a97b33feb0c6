#pragma once

// Commit and GetTransaction. The owners of a transaction's names decide under their locks whether it runs;
// this code explains their refusals.

#include "node/outcome_backend.h"

namespace twinstore {

// If `permission` is an error, the request gets its stored outcome, or else that error.
void commit_transaction(const OutcomeBackend& backend, RequestContext context, v1::CommitRequest request,
                        Result<> permission, Completion<v1::CommitResponse> done);

// `may_read_keyspace` is as in RecordBackend::get_transaction().
void look_up_transaction(const OutcomeBackend& backend, RequestContext context,
                         v1::GetTransactionRequest request, bool may_read_keyspace,
                         Completion<v1::CommitResponse> done);

}  // namespace twinstore
