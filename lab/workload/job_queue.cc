#include "lab/workload/job_queue.h"

#include <atomic>
#include <mutex>

namespace twinstore {
namespace {

constexpr Duration kRetryDelay = 100ms;

bool is_transient(ErrorCode code) {
  return code == ErrorCode::kUnavailable || code == ErrorCode::kResourceExhausted ||
         code == ErrorCode::kDeadlineExceeded || code == ErrorCode::kUnknown;
}

struct JobQueue {
  std::deque<LoopThread>& threads;
  size_t job_count;
  Duration timeout;
  const JobStarter& start_job;
  std::atomic<Time> last_success;
  std::atomic<size_t> next_index = 0;
  std::mutex mutex;
  // Guarded by `mutex`.
  Result<> result;

  // Runs job `job_index`, then further jobs until none is left, then `done`.
  void run_job(size_t thread_index, size_t job_index, const Task& done) {
    if (job_index >= job_count) return done();
    start_job(thread_index, job_index, [=, this](Result<> outcome) {
      EventLoop& loop = threads[thread_index].get_loop();
      if (outcome) {
        last_success = loop.now();
      } else if (is_transient(outcome.error().code) && loop.now() < last_success.load() + timeout) {
        return loop.schedule(kRetryDelay, [=, this] { run_job(thread_index, job_index, done); });
      } else {
        next_index = job_count;
        const std::lock_guard lock(mutex);
        result = std::move(outcome);
      }
      run_job(thread_index, next_index++, done);
    });
  }
};

}  // namespace

Result<> run_jobs(std::deque<LoopThread>& threads, size_t job_count, size_t concurrency, Duration timeout,
                  const JobStarter& start_job) {
  JobQueue queue{.threads = threads,
                 .job_count = job_count,
                 .timeout = timeout,
                 .start_job = start_job,
                 .last_success = threads[0].get_loop().now()};
  std::vector<std::future<void>> chains;
  for (size_t index = 0; index < concurrency; ++index) {
    const size_t thread_index = index % threads.size();
    chains.push_back(threads[thread_index].start_task(
        [&queue, thread_index](const Task& done) { queue.run_job(thread_index, queue.next_index++, done); }));
  }
  for (auto& chain : chains) chain.wait();
  return queue.result;
}

}  // namespace twinstore
