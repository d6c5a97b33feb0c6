#pragma once

#include "cluster/outcome_restorer.h"
#include "import/importer.h"
#include "twinstore/wire/backup_task.pb.h"

namespace twinstore {

Result<v1::ListRestoresResponse> fetch_restores(BlockingClient& client, CallOptions options);

// Returns the identity of the cluster of `client`, and completes that of the source of `restore`.
Result<ClusterIdentity> identify_clusters(BlockingClient& client, CallOptions options, v1::Restore& restore);

// Tells the cluster about one run of a restore, so that it answers resends truthfully and keeps an audit
// event.
class RestoreSession {
 public:
  // Begins one session for the prefix, start_key and end_key of each of `ranges`, in one map revision. They
  // lie within `restore`, which needs no id, begin_version and end_version. From then until its
  // finish_restore(), only a session writes its range. `has_outcomes` is false for a backup format without
  // outcomes.
  static Result<std::vector<RestoreSession>> begin_sessions(BlockingClient& client, CallOptions options,
                                                            v1::Restore restore, bool has_outcomes,
                                                            const std::vector<v1::Restore>& ranges);

  // See OutcomeRestorer.
  void record_difference(std::string_view key, bool is_kept) { restorer_->record_difference(key, is_kept); }
  // A task of `phase`, without a part and a range.
  [[nodiscard]] wire::RestoreTask make_outcome_task(RestorePhase phase) const;
  // Between the last record and RestorePhase::kCopy.
  Result<> finish_records(const ImportCounts& counts);
  Result<> finish_restore(const ImportCounts& counts);

  [[nodiscard]] const v1::Restore& get_restore() const { return restore_; }
  [[nodiscard]] const OutcomeRestorer& get_restorer() const { return *restorer_; }

 private:
  RestoreSession(BlockingClient& client, CallOptions options, v1::Restore restore)
      : client_(client), options_(options), restore_(std::move(restore)) {}

  // Opens a snapshot of the range, and releases it. The response has its version and partition
  // token.
  Result<v1::ScanResponse> probe_snapshot();
  Result<> announce_restores(std::span<const RestoreSession> sessions);
  // Returns once every running node, and every owner in the range's keyspaces, knows the change.
  Result<> change_map(std::string_view method, const google::protobuf::Message& request);

  BlockingClient& client_;
  CallOptions options_;
  v1::Restore restore_;
  std::unique_ptr<OutcomeRestorer> restorer_;
  std::shared_ptr<const wire::OutcomeTask> outcome_task_;
};

}  // namespace twinstore
