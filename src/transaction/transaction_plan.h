#pragma once

#include "cluster/cluster_map.h"
#include "common/request_context.h"
#include "transaction/outcome_location.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// Whether the token of `caller` may write every key that starts with `prefix`.
bool may_write_prefix(const RequestContext& caller, std::string_view prefix);
// The outcome keys that name the transaction of `request`. Empty if it has no mutation, or if it lacks an
// outcome_key that the token of `caller` needs.
std::vector<std::string> list_transaction_names(const RequestContext& caller,
                                                const v1::CommitRequest& request);

// Stands for a put whose value is staged.
struct StagedPut {
  // The encoded put of a reference.
  std::string operation;
  // Of the put with its value, so that a resend has the same.
  uint64_t operation_hash = 0;
};

struct CommitOptions {
  // Without names, the request stores no outcome, and must be idempotent.
  std::vector<std::string> names;
  // As in wire::Lock.
  bool ignores_old_outcomes = false;
  // By the index of the mutation.
  std::map<int, StagedPut> staged_puts = {};
};

// Divides `request` among the volumes of its keys, and those that store its outcome. A key whose volume does
// not exist yet gets a part for volume 0.
wire::TransactionPlan make_transaction_plan(const ClusterMap& map, const v1::CommitRequest& request,
                                            const CommitOptions& options, Timestamp age);

// Whether a name that has `outcome` lets the request of `lock` run.
inline bool allows_request(const wire::StoredOutcome& outcome, const wire::Lock& lock) {
  return is_old_outcome(outcome) ? lock.ignores_old_outcomes()
                                 : allows_attempt(outcome, lock.request_attempt());
}

// `target` is a Commit or a CommitRecord.Part, which omit a lone empty suffix.
void copy_outcome_suffixes(const wire::Lock& lock, auto& target) {
  if (lock.outcome_suffixes_size() != 1 || !lock.outcome_suffixes(0).empty())
    *target.mutable_outcome_suffixes() = lock.outcome_suffixes();
}
size_t count_outcome_cells(const wire::CommitRecord& record);

// An upper bound on what the transaction adds to a commit log's state, or to its reply to a barrier.
size_t estimate_record_bytes(const wire::TransactionPlan& plan);
// For the record that stores `failure`, and no mutation.
size_t estimate_record_bytes(const wire::TransactionPlan& plan, const wire::StoredOutcome& failure);
size_t estimate_record_bytes(const wire::CommitRecord& record);

}  // namespace twinstore
