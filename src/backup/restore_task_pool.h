#pragma once

#include <mutex>

#include "backup/restore_task.h"

namespace twinstore {

// Runs the tasks of one pass of a restore, on the nodes or on threads of this process. Thread-safe.
class RestoreTaskPool {
 public:
  struct Job {
    // It has a part.
    wire::RestoreTask task;
    // See ChangeIndex.
    uint8_t change_group = 0;
    v1::GetRoutesResponse::Node preferred_node = {};
    // As in RestoreTaskContext.
    const OutcomeRestorer* restorer = nullptr;
  };

  // If `nodes` is null, this process runs all tasks. A progress message is `verb`, a count and `noun`.
  RestoreTaskPool(BlockingClient& client, CallOptions options, const RestoreSource& source,
                  const BackupObserver& observer, TaskDispatcher* nodes, std::string verb, std::string noun)
      : client_(client),
        options_(options),
        source_(source),
        observer_(observer),
        nodes_(nodes),
        verb_(std::move(verb)),
        noun_(std::move(noun)) {}

  // For a task that the caller runs, which must set `read_range`. `reported_count` starts at 0.
  RestoreTaskContext make_context(uint64_t& reported_count);
  // Returns the sum of the counts, or the first failure or `part_error`. `make_job` runs on any thread.
  Result<RestoreCounts> run_jobs(size_t job_count, const std::function<Job(size_t)>& make_job);
  // Makes the running and all later tasks fail.
  void request_stop() { stop_.request_stop(); }

 private:
  BlockingClient& client_;
  const CallOptions options_;
  const RestoreSource& source_;
  const BackupObserver& observer_;
  TaskDispatcher* const nodes_;
  const std::string verb_;
  const std::string noun_;
  std::stop_source stop_;
  // Guards `record_count_` and the calls of `observer_`.
  std::mutex mutex_;
  uint64_t record_count_ = 0;
};

}  // namespace twinstore
