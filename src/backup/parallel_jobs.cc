#include "backup/parallel_jobs.h"

#include <atomic>
#include <future>
#include <vector>

namespace twinstore {

Result<> run_parallel_jobs(size_t job_count, size_t thread_count,
                           const std::function<Result<>(size_t, const std::stop_token&)>& run_job) {
  std::atomic<size_t> next_index = 0;
  std::stop_source stop;
  Result<> status;
  const auto run_thread = [&] {
    for (size_t index = next_index++; index < job_count && !stop.stop_requested(); index = next_index++) {
      // Only the first request_stop() returns true.
      if (Result<> result = run_job(index, stop.get_token()); !result && stop.request_stop())
        status = std::move(result);
    }
  };
  std::vector<std::future<void>> threads(std::min(job_count, thread_count));
  for (auto& thread : threads) thread = std::async(std::launch::async, run_thread);
  for (auto& thread : threads) thread.get();
  return status;
}

}  // namespace twinstore
