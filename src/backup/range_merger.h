#pragma once

#include "backup/restore_task_pool.h"

namespace twinstore {

VolumeCounts get_initial_volume_counts(const v1::ListRestoresResponse& listing);

// The number of compared records that lack the result of a restore with `existing`.
uint64_t count_record_changes(const RestoreCounts& comparison, ExistingRecords existing);

// One pass of a restore over the backup's records. It divides key ranges into tasks, and runs those on the
// nodes or on threads of this process. Thread-safe if its observer is.
class RangeMerger {
 public:
  using DifferenceObserver = decltype(RestoreTaskContext::observe_difference);

  // `volume_counts` are the cluster's, before any split. The progress messages start with `verb`.
  RangeMerger(BlockingClient& client, CallOptions options, const RestoreSource& source,
              const BackupObserver& observer, const RestoreOptions& restore_options,
              VolumeCounts volume_counts, std::string verb)
      : client_(client),
        options_(options),
        source_(source),
        observer_(observer),
        restore_options_(restore_options),
        volume_counts_(std::move(volume_counts)),
        pool_(client, options, source, observer, restore_options.nodes, std::move(verb), "records") {}

  // Merges the range of `restore`; see run_restore_task(). `comparison` is the
  // result of an earlier pass, or empty. With `observe_difference`, one thread reads the keys in order.
  Result<RestoreCounts> merge_range(const v1::Restore& restore, const RestoreCounts& comparison,
                                    const DifferenceObserver& observe_difference = nullptr);
  // Like merge_range(), for tasks with RestoreTask.frees_space.
  Result<RestoreCounts> free_space(const v1::Restore& restore, const RestoreCounts& comparison);
  // Makes the running and all later merges fail.
  void request_stop() { pool_.request_stop(); }

 private:
  Result<RestoreCounts> merge_keyspaces(wire::RestoreTask task, const RestoreCounts& comparison,
                                        const DifferenceObserver& observe_difference);
  Result<> check_keyspace(std::string_view name) const;
  Result<RestoreCounts> merge_keyspace(wire::RestoreTask task, const std::string& keyspace);
  Result<RestoreCounts> merge_undivided(const wire::RestoreTask& task,
                                        const DifferenceObserver& observe_difference);

  BlockingClient& client_;
  const CallOptions options_;
  const RestoreSource& source_;
  const BackupObserver& observer_;
  const RestoreOptions& restore_options_;
  const VolumeCounts volume_counts_;
  RestoreTaskPool pool_;
};

}  // namespace twinstore
