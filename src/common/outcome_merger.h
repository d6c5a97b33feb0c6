#pragma once

// After a rollback or an accepted loss, a cluster's later backups lack some of its earlier commits, and their
// versions do not show it. The outcomes do: each backup that brought records of a keyspace either brought a
// commit's outcome too, or is in that outcome's uncertain_backups.
//
// A backup counts as stored once its restore is in the map without lacks_outcomes. Of a backup that is stored
// and an outcome that is written, whichever comes second is responsible for the mark:
// - A restore compares all outcomes after its backup is stored, and before it writes a record.
// - An outcome is written only while the stored backups are those that were listed before it was found
// absent.

#include "common/restore_history.h"

namespace twinstore {

// Adds those of `backups` that follow the commit of `outcome` in its cluster to its uncertain_backups, except
// the finished ones of `compared_backups`. `outcome` is stored in `cluster`. Returns whether it changed.
bool add_uncertain_backups(wire::StoredOutcome& outcome, const ClusterIdentity& cluster,
                           const SourceBackups& backups, const SourceBackups& compared_backups);
// Adds the absences and uncertain_backups of `other`, a copy of `outcome`. Returns whether `outcome` changed.
bool merge_absences(wire::StoredOutcome& outcome, const wire::StoredOutcome& other);
// For PutOutcomesRequest.stored_backups_hash. Never 0.
uint64_t hash_stored_backups(const RestoreHistory& history, const std::string& keyspace);

// Compares a cluster's outcomes in one keyspace with those of the backup that it restores.
class OutcomeMerger {
 public:
  // By slot id.
  using Outcomes = std::map<std::string, wire::StoredOutcome>;

  // `restore` has begun in the cluster of `history`, has its source_restores, and must outlive the merger.
  // `history` must have been read before the cluster's outcomes.
  OutcomeMerger(const RestoreHistory& history, const v1::Restore& restore, const std::string& keyspace);

  // `stored`, the cluster's, and `restored`, the backup's, each have all slots of the same transaction ids.
  // Returns the outcomes that the cluster must store or update, in order of slot id. Two may have one id.
  [[nodiscard]] std::vector<v1::PutOutcomesRequest::Outcome> merge_outcomes(const Outcomes& stored,
                                                                            Outcomes restored) const;
  // A request for the results of merge_outcomes(), without outcomes.
  [[nodiscard]] const v1::PutOutcomesRequest& get_empty_batch() const { return empty_batch_; }

 private:
  // Whether the one backup that the stored `outcome` could be marked for is known to have it. A moment within
  // a restore of release 0.2.0 may bring that backup without its outcomes.
  [[nodiscard]] bool is_in_only_source(const wire::StoredOutcome& outcome) const;

  const RestoreHistory history_;
  const v1::Restore& restore_;
  const ClusterIdentity cluster_;
  const ClusterIdentity source_;
  // Those from which the cluster's records derive without `restore_`, and those that `restore_` brings.
  const SourceBackups stored_backups_;
  const SourceBackups restored_backups_;
  // Has in `finished` those of `stored_backups_` for which the cluster's outcomes are already marked.
  const SourceBackups compared_backups_;
  // Has the backup of `restore_` in `finished`, so that no outcome is marked for the backup that brings it.
  const SourceBackups own_backup_;
  v1::PutOutcomesRequest empty_batch_;
};

}  // namespace twinstore
