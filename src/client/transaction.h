#pragma once

#include <functional>
#include <string>
#include <vector>

#include "client/transaction_context.h"

namespace twinstore {

// Names a transaction, which commits at most once. A rerun with the same reads and writes returns that
// commit, and one with others, or with an error, fails with kAlreadyExists.
struct TransactionName {
  // Empty: a random id. The message of an unknown outcome then ends with the outcome key and the id.
  std::string id = {};
  // A key that the token may write. It is required with `id`, and otherwise is the first mutated key.
  std::string outcome_key = {};
};

// Reads and writes through the context, and then calls the completion once. It runs again after a conflict,
// so it must have no side effects. It may see outdated records, or records from different moments; neither
// its writes nor its error then take effect.
using TransactionFunction = std::function<void(TransactionContext&, Completion<>)>;

// Runs `function`, and sends one commit with its writes, on the condition that all its reads are current.
// `options.timeout` covers all runs. The error is kAborted if that ends after a conflict, or if a
// GetTransaction has aborted the transaction. `client` must outlive the transaction.
void run_transaction(Client& client, TransactionFunction function, TransactionName name, CallOptions options,
                     Completion<v1::CommitResponse> done);

// A transaction whose keys are known in advance. If an earlier run with its id and outcome key has committed,
// a run with the same mutations returns that commit, and one with others, or with an error, fails with
// kAlreadyExists.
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

// Like the other overload. It reads only from owners, since `build_mutations` may remove conditions.
void run_transaction(Client& client, Transaction transaction, CallOptions options,
                     Completion<v1::CommitResponse> done);

}  // namespace twinstore
