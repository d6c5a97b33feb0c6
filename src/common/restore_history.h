#pragma once

// What the restores in the cluster map did to earlier transactions.

#include <functional>
#include <map>
#include <optional>
#include <set>
#include <tuple>
#include <vector>

#include "common/ids.h"
#include "common/key_range.h"
#include "common/restore_identity.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

using RestoreList = google::protobuf::RepeatedPtrField<v1::Restore>;

ClusterIdentity get_cluster_identity(const wire::ClusterSettings& settings);
v1::ListRestoresResponse list_restores(const wire::ClusterSettings& settings);

// A restore, independent of the cluster that lists it.
struct RestoreEntry {
  // Without source_restores.
  v1::Restore restore;
  ClusterIdentity cluster;
  // It ran in the cluster that lists it, which was then rolled back. It only describes a backup.
  bool is_discarded = false;
  ClusterIdentity source;
  KeyRange range;

  // Whether this restore is finished and covers the keys of `earlier`, which then counts as ended too.
  [[nodiscard]] bool ends_restore(const RestoreEntry& earlier) const {
    return restore.end_version() != 0 && !is_discarded && cluster == earlier.cluster &&
           range.intersect(earlier.range) == earlier.range;
  }
};

// The restores that `cluster` lists, including those that release 0.2.0 nested in source_restores.
std::vector<RestoreEntry> decode_all_restores(const RestoreList& restores, const ClusterIdentity& cluster);
// The same without the discarded ones.
std::vector<RestoreEntry> decode_restores(const RestoreList& restores, const ClusterIdentity& cluster);
// The highest begin_version below `limit` in the history of `cluster`, which lists `entries`; otherwise 0.
Timestamp find_latest_begin_version(const std::vector<RestoreEntry>& entries, const ClusterIdentity& cluster,
                                    Timestamp limit = UINT64_MAX);
// `entry` as `cluster` lists it.
v1::Restore encode_restore(const RestoreEntry& entry, const ClusterIdentity& cluster);

enum class WriteState : uint8_t {
  // The record derives from a state that includes the write.
  kInEffect,
  kReverted,
  // The write was concurrent with a restore, or one that may revert it is unfinished or not fully recorded.
  kUncertain,
};

struct SourceBackup {
  ClusterIdentity cluster;
  Timestamp version = 0;

  bool operator<(const SourceBackup& other) const {
    return std::tie(cluster.id, cluster.creation_micros, version) <
           std::tie(other.cluster.id, other.cluster.creation_micros, other.version);
  }
};

// The backups from which records may derive, directly or through other backups.
struct SourceBackups {
  std::set<SourceBackup> all;
  // Those that came through finished restores only.
  std::set<SourceBackup> finished;
  // Those of `finished` whose restores all compared the outcomes. Release 0.2.0 compared none.
  std::set<SourceBackup> compared;
};

class RestoreHistory {
 public:
  explicit RestoreHistory(const wire::ClusterSettings& settings);
  // This history has no keyspaces for has_state_for_all_keys().
  RestoreHistory(const RestoreList& restores, ClusterIdentity cluster);

  [[nodiscard]] const ClusterIdentity& get_cluster() const { return cluster_; }
  // The backups that reached `keyspace` through those of this cluster's restores that `is_selected` accepts.
  [[nodiscard]] SourceBackups list_source_backups(
      const std::string& keyspace, const std::function<bool(const v1::Restore&)>& is_selected) const;

  // The backup of another cluster that brought the committed `outcome` here, if no other can have.
  [[nodiscard]] std::optional<SourceBackup> find_only_source(const wire::StoredOutcome& outcome) const;

  // The state of the write to `key` by the committed transaction with `outcome`. Without `is_delete`, the
  // write may be of any kind that the transaction has.
  [[nodiscard]] WriteState get_write_state(const wire::StoredOutcome& outcome, std::string_view key,
                                           std::optional<bool> is_delete) const;
  // Whether the committed transaction with `outcome` is reverted whichever keys it wrote.
  [[nodiscard]] bool is_reverted_for_all_keys(const wire::StoredOutcome& outcome) const {
    return has_state_for_all_keys(outcome, WriteState::kReverted);
  }
  // If `is_selected` is set, only the keyspaces whose keys it accepts count.
  [[nodiscard]] bool has_state_for_all_keys(
      const wire::StoredOutcome& outcome, WriteState state,
      const std::function<bool(std::string_view key)>& is_selected = nullptr) const;

  // These return a restore in this cluster, or null.
  [[nodiscard]] const v1::Restore* find_latest_restore(std::string_view key) const;
  [[nodiscard]] const v1::Restore* find_transaction_restore(std::string_view transaction_id) const;
  // Whether a summarized restore of `key` in this cluster may have begun after `version`.
  [[nodiscard]] bool has_later_summary(std::string_view key, Timestamp version) const;

 private:
  ClusterIdentity cluster_;
  // In order of begin_version.
  std::vector<RestoreEntry> entries_;
  // Of the restores that were not discarded.
  Timestamp latest_begin_version_;
  std::vector<KeyRange> keyspace_ranges_;
};

}  // namespace twinstore
