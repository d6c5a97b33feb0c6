#pragma once

// How the `restore` command and the cluster identify clusters, outcomes, keys and a restore's transactions.

#include <string>
#include <string_view>

#include "twinstore/v1/restore.pb.h"
#include "twinstore/wire/outcome.pb.h"

namespace twinstore {

// Applications may use this prefix too; see is_restore_transaction().
inline constexpr std::string_view kRestoreIdPrefix = "restore-";
// The size limit of a v1::KeyHashes.
inline constexpr int kMaxKeyHashCount = 100;

// Versions of different clusters are not comparable, even if the clusters have one id.
struct ClusterIdentity {
  std::string id;
  uint64_t creation_micros = 0;

  bool operator==(const ClusterIdentity&) const = default;
};

// The source of `message`, which is a Restore or a PutOutcomesRequest in `cluster`.
ClusterIdentity get_source_cluster(const auto& message, const ClusterIdentity& cluster) {
  if (!message.has_source_creation_micros() && message.source_cluster_id() == cluster.id) return cluster;
  return {message.source_cluster_id(), message.source_creation_micros()};
}

// Whether `restore` in `cluster` is of another cluster's backup, and so begins with lacks_outcomes.
bool imports_outcomes(const v1::Restore& restore, const ClusterIdentity& cluster);

// Where the transaction of `outcome`, which is stored in `cluster`, committed.
ClusterIdentity get_origin_cluster(const wire::StoredOutcome& outcome, const ClusterIdentity& cluster);
// Converts an outcome that is stored in `source` for storage in `target`.
void convert_outcome(wire::StoredOutcome& outcome, const ClusterIdentity& source,
                     const ClusterIdentity& target);
// `value` is an outcome in the backup of `restore` that `cluster` lacks. Marks it if it committed in
// `cluster`.
void record_absence(const v1::Restore& restore, const ClusterIdentity& cluster, std::string& value);
// Whether two outcomes of one transaction id in one cluster are from the same execution.
bool is_same_execution(const wire::StoredOutcome& left, const wire::StoredOutcome& right);
// A placeholder fills an outcome cell, and is the outcome of no request.
wire::StoredOutcome make_placeholder_outcome();
bool is_placeholder(const wire::StoredOutcome& outcome);

// The `restore` command's ids end with a checksum, which identifies them after the map has dropped the
// restore.
std::string generate_restore_id();
bool is_generated_restore_id(std::string_view restore_id);
// Whether `transaction_id` starts with the prefix of a generated restore id.
bool has_generated_restore_id(std::string_view transaction_id);
// Starts the id of each transaction of the restore with `restore_id`.
std::string make_restore_id_prefix(std::string_view restore_id);
bool is_restore_transaction(const v1::Restore& restore, std::string_view transaction_id);
// The transaction ids of release 0.2.0 lack the restore's id, so only their form and version identify them.
bool is_released_restore_transaction(const v1::Restore& restore, std::string_view transaction_id,
                                     uint64_t commit_version);
// For v1::KeyHashes.
uint64_t hash_restored_key(std::string_view key);

}  // namespace twinstore
