#pragma once

#include "client/importer.h"
#include "common/restore_identity.h"

namespace twinstore {

class OutcomeMerger;
class StoredRecordReader;

// Returns the identity of the cluster of `client`, and completes that of the source of `restore`.
Result<ClusterIdentity> identify_clusters(BlockingClient& client, CallOptions options, v1::Restore& restore);

// Tells the cluster about one run of a restore, so that it answers resends truthfully and keeps an audit
// event.
class RestoreSession {
 public:
  // Passes outcomes to its argument in key order.
  using OutcomeSource = std::function<Result<>(const std::function<Result<>(v1::Record&)>&)>;

  // `restore` needs no id, begin_version and end_version.
  RestoreSession(BlockingClient& client, CallOptions options, v1::Restore restore)
      : client_(client), options_(options), restore_(std::move(restore)) {}

  // Call these in this order. Compare and write records only between begin_records() and finish_restore().
  Result<> begin_restore();
  // Stores the outcomes that the cluster lacks, and marks those that the backup lacks. Call it for each
  // keyspace in the range. `has_outcomes` is false for a backup format without outcomes.
  Result<> restore_outcomes(const std::string& keyspace, const OutcomeSource& read_outcomes,
                            bool has_outcomes);
  // `restore_all_outcomes` repeats the calls of restore_outcomes(). Until now, concurrent restores have
  // stored outcomes without comparing them with this backup.
  Result<> begin_records(const std::function<Result<>()>& restore_all_outcomes);
  // With keeps_existing: notes a key whose record differs from the backup's, and is either written or kept.
  void record_difference(std::string_view key, bool is_kept);
  Result<> finish_restore(const ImportCounts& counts);

  // Starts the id of each transaction that writes the restore's records.
  [[nodiscard]] std::string get_id_prefix() const { return make_restore_id_prefix(restore_.id()); }

 private:
  // Opens a snapshot of the range of `scan`, and releases it. The response has its version and partition
  // token.
  Result<v1::ScanResponse> probe_snapshot(v1::ScanRequest scan);
  // Sets `compared_version_` to that of a new snapshot of all volumes of the range's keyspaces.
  Result<> update_compared_version();
  Result<> announce_restore();
  // Sets `is_stale` if it fails because the keyspace's stored backups are not those that `merger` knows.
  Result<> merge_outcomes(const OutcomeMerger& merger, StoredRecordReader& stored,
                          const OutcomeSource& read_outcomes, bool& is_stale);
  // Returns once every running node, and every owner in the range's keyspaces, knows the change.
  Result<> change_map(std::string_view method, const google::protobuf::Message& request);

  BlockingClient& client_;
  CallOptions options_;
  v1::Restore restore_;
  ClusterIdentity cluster_;
  ClusterIdentity source_;
  // At least the version of every outcome that a completed comparison has read or written.
  uint64_t compared_version_ = 0;
  // Each stops growing once it exceeds kMaxKeyHashCount.
  v1::KeyHashes written_keys_;
  v1::KeyHashes kept_keys_;
};

}  // namespace twinstore
