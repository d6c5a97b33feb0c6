#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client.h"

namespace twinstore {

// A read-modify-write transaction. If an earlier run with its id and outcome key has committed, a run with
// the same mutations returns that commit, and one with others, or with an error, fails with kAlreadyExists.
struct Transaction {
  // Empty: a random id. The message of an unknown outcome then ends with the outcome key and the id.
  std::string id;
  // The keys to read; at least one. The commit is conditional on the version of each.
  std::vector<std::string> keys;
  // Adds mutations to the request, given the records in the order of `keys`. It runs again after a conflict,
  // so it must have no side effects. An error ends the transaction only if the records are consistent.
  // Mutations that the server refuses with kInvalidArgument or kPermissionDenied count as its error.
  // It may remove conditions; a request that is left empty succeeds without a call.
  std::function<Result<>(const v1::GetResponse&, v1::CommitRequest&)> build_mutations;
  // A key that the token may write. Empty: the first of `keys`.
  std::string outcome_key = {};
};

// Reads, builds and commits, and starts again when a condition fails. `options.timeout` covers all attempts.
// The error is kAborted if that ends after a conflict, or if a GetTransaction has aborted the transaction.
// `client` must outlive the transaction.
void run_transaction(Client& client, Transaction transaction, CallOptions options,
                     Completion<v1::CommitResponse> done);

}  // namespace twinstore
