#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/client.h"

namespace twinstore {

// A read-modify-write transaction.
struct Transaction {
  // Round N commits with the transaction id "<id>.<N>". If an earlier run with this id committed, a run with
  // the same mutations returns that commit, and any other fails with kAlreadyExists. Empty: a random id,
  // with which the message of an unknown outcome ends.
  std::string id;
  // The keys to read; at least one. The commit is conditional on the version of each.
  std::vector<std::string> keys;
  // Adds mutations to the request, given the records in the order of `keys`. It runs once per round, so it
  // must have no side effects. An error ends the transaction if the records are consistent; otherwise
  // another round starts. If an earlier run has committed, kAlreadyExists replaces that error.
  // Mutations that the server refuses with kInvalidArgument or kPermissionDenied count as its error.
  // It may remove conditions; a request that is left empty succeeds without a call.
  std::function<Result<>(const v1::GetResponse&, v1::CommitRequest&)> build_mutations;
};

// Reads, builds and commits, and starts again when a condition fails. `options.timeout` covers all rounds;
// if it ends after a conflict, the error is kAborted. `client` must outlive the transaction.
void run_transaction(Client& client, Transaction transaction, CallOptions options,
                     Completion<v1::CommitResponse> done);

}  // namespace twinstore
