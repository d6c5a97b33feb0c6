#pragma once

#include "cluster/cluster_map.h"
#include "twinstore/wire/transaction.pb.h"

namespace twinstore {

// The keys that identify the runs of a transaction helper. They point into `request`.
std::vector<std::string_view> list_read_keys(const v1::CommitRequest& request);

// Divides `request` among the volumes of its keys, and those that store its outcome. A key whose volume does
// not exist yet gets a part for volume 0.
wire::TransactionPlan make_transaction_plan(const ClusterMap& map, const v1::CommitRequest& request,
                                            Timestamp age);

// The value of StoredOutcome.mutated_keys.
uint64_t compute_mutated_keys_filter(const v1::CommitRequest& request);

// Whether `outcome` was stored by the request of `plan`, and not by another with its transaction id.
bool is_outcome_of(const wire::TransactionPlan& plan, const wire::StoredOutcome& outcome);
// Whether the request of `outcome`, which is stored in the keyspace of `key`, has a mutation there.
bool mutates_keyspace(const wire::StoredOutcome& outcome, std::string_view key);
// False only if the request of `outcome` has no mutation of `key`.
bool may_mutate_key(const wire::StoredOutcome& outcome, std::string_view key);
// Whether both are from transaction helpers that read the same keys.
bool has_same_read_keys(const wire::TransactionPlan& plan, const wire::StoredOutcome& outcome);
// Whether `outcome` is from release 0.2.0 or earlier, and so may be of any transaction helper.
bool has_unknown_read_keys(const wire::StoredOutcome& outcome);
// Whether `outcome`, which is stored in the keyspace of `key`, has used the transaction id of `plan`: both
// requests mutate that keyspace, or they may be runs of a transaction helper that read the same keys.
bool is_related_outcome(const wire::TransactionPlan& plan, const wire::StoredOutcome& outcome,
                        std::string_view key);
Error make_used_id_error(std::string_view transaction_id);

// An upper bound on what the transaction adds to a commit log's state, or to its reply to a barrier.
size_t estimate_record_bytes(const wire::TransactionPlan& plan);
// For the record that stores `failure`, and no mutation.
size_t estimate_record_bytes(const wire::TransactionPlan& plan, const wire::StoredOutcome& failure);
size_t estimate_record_bytes(const wire::CommitRecord& record);

}  // namespace twinstore
