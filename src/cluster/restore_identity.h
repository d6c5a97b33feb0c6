#pragma once

// How the `restore` command and the cluster identify clusters and a restore's transactions.

#include <string>
#include <string_view>

#include "twinstore/v1/restore.pb.h"

namespace twinstore {

// Applications may use this prefix too; see is_restore_transaction().
inline constexpr std::string_view kRestoreIdPrefix = "restore-";

// Versions of different clusters are not comparable, even if the clusters have one id.
struct ClusterIdentity {
  std::string id;
  uint64_t creation_micros = 0;

  bool operator==(const ClusterIdentity&) const = default;
};

// The source of `restore`, which runs in `cluster`.
ClusterIdentity get_source_cluster(const v1::Restore& restore, const ClusterIdentity& cluster);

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

}  // namespace twinstore
