#pragma once

// A job is all runs of one restore command; their restores have one job_id. Its first run blocks all of its
// keys in one map revision. A later run may begin only on keys that have been blocked ever since, so it never
// reverts a client's write.

#include "cluster/restore_history.h"

namespace twinstore {

enum class RestoreJobState : uint8_t {
  kNew,
  // It is running, or was interrupted.
  kUnfinished,
  // It has finished, or other jobs have taken over its remaining keys.
  kEnded,
};

struct RestoreJob {
  RestoreJobState state = RestoreJobState::kNew;
  uint64_t source_version = 0;
  // It has finished some keys with keeps_existing.
  bool has_kept_records = false;
  // The keys that a further run may write, as disjoint values of prefix, start_key and end_key.
  std::vector<v1::Restore> remaining_ranges;
};

RestoreJob find_restore_job(const RestoreList& restores, const std::string& job_id);

// Whether two of the job's restores have a common key, which those of one run never have.
bool has_several_runs(const RestoreList& restores, const std::string& job_id);

// The keys of `run` that its job may not write any more, and that no listed restore has given the job's
// result, in the form of remaining_ranges. Empty for a new job.
std::vector<v1::Restore> find_omitted_ranges(const RestoreList& restores, const v1::Restore& run);

// Fails with kAlreadyExists unless `run` may begin. `job` is from find_restore_job().
Result<> check_job_allows_run(const RestoreJob& job, const v1::Restore& run);

}  // namespace twinstore
