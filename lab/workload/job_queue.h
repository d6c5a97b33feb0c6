#pragma once

#include <deque>

#include "common/result.h"
#include "lab/workload/loop_thread.h"

namespace twinstore {

// Starts job `job_index` on the loop of thread `thread_index`. It must not call `done` inline.
using JobStarter = std::function<void(size_t thread_index, size_t job_index, Completion<> done)>;

// Runs jobs 0 to `job_count` - 1 on `threads`, `concurrency` at a time, and blocks until they end. A job that
// is refused or has an unknown outcome is started again, so it must be idempotent. Fails on any other error,
// or when no job has succeeded for `timeout`.
Result<> run_jobs(std::deque<LoopThread>& threads, size_t job_count, size_t concurrency, Duration timeout,
                  const JobStarter& start_job);

}  // namespace twinstore
