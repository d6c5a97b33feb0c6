#pragma once

#include <functional>
#include <stop_token>

#include "common/result.h"

namespace twinstore {

// Calls `run_job` with each index below `job_count`, on up to `thread_count` threads. Returns the first
// failure, after which no job starts, and the running ones get a stop request.
Result<> run_parallel_jobs(size_t job_count, size_t thread_count,
                           const std::function<Result<>(size_t, const std::stop_token&)>& run_job);

}  // namespace twinstore
