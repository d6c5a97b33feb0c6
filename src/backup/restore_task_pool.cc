#include "backup/restore_task_pool.h"

#include <semaphore>

#include "backup/parallel_jobs.h"
#include "backup/restore_part.h"
#include "backup/task_dispatcher.h"
#include "common/keys.h"

namespace twinstore {
namespace {

// Each takes about 200 MB of memory.
constexpr size_t kMaxLocalTaskCount = 8;
constexpr size_t kTaskCountPerNode = 2;

// The end of the task's keys in the repository.
std::string get_end_key(const wire::RestoreTask& task) {
  const wire::OutcomeRange& range = task.outcomes().range();
  return task.has_outcomes()
             ? qualify_outcome_range(range.keyspace(), {range.start_key(), range.end_key()}).end
             : KeyRange::from_bounds(task.restore()).end;
}

}  // namespace

RestoreTaskContext RestoreTaskPool::make_context(uint64_t& reported_count) {
  return {.client = client_,
          .options = options_,
          .stop = stop_.get_token(),
          .report_progress =
              [this, &reported_count](uint64_t count) {
                const std::scoped_lock lock(mutex_);
                record_count_ += count - std::exchange(reported_count, count);
                if (record_count_ != 0)
                  observer_.report_progress(fmt::format("{} {} {}", verb_, record_count_, noun_));
              },
          .report_wait =
              [this](const std::string& message) {
                const std::scoped_lock lock(mutex_);
                observer_.report_progress(message);
              }};
}

Result<RestoreCounts> RestoreTaskPool::run_jobs(size_t job_count,
                                                const std::function<Job(size_t)>& make_job) {
  std::counting_semaphore<> local_slots(kMaxLocalTaskCount);
  const auto run_task = [&](Job job, const std::stop_token& jobs_stop) -> Result<RestoreCounts> {
    std::stop_source stop;
    const auto stop_task = [&] { stop.request_stop(); };
    const std::stop_callback forward_jobs_stop(jobs_stop, stop_task);
    const std::stop_callback forward_pool_stop(stop_.get_token(), stop_task);
    wire::Task remote;
    const wire::RestoreTask& task = *remote.mutable_restore() = std::move(job.task);
    uint64_t reported_count = 0;
    RestoreTaskContext context = make_context(reported_count);
    context.stop = stop.get_token();
    context.restorer = job.restorer;
    const ChangePageReader read_page = [&, end_key = get_end_key(task)](const std::string& cursor) {
      return source_.read_changes(job.change_group, cursor, end_key);
    };
    if (nodes_ != nullptr) {
      const auto status = nodes_->try_run_task(
          remote, job.preferred_node, {.report_progress = context.report_progress, .read_changes = read_page},
          context.stop);
      if (status) return status->counts();
    }
    context.read_range =
        std::bind_front(read_task_records, std::cref(*source_.repository), std::cref(task), read_page);
    local_slots.acquire();
    Result<RestoreCounts> counts = run_restore_task(task, context);
    local_slots.release();
    return counts;
  };
  RestoreCounts total;
  const auto run_job = [&](size_t index, const std::stop_token& stop) {
    return run_task(make_job(index), stop).and_then([&](const RestoreCounts& counts) -> Result<> {
      const std::scoped_lock lock(mutex_);
      add_restore_counts(total, counts);
      if (counts.part_error().empty()) return {};
      if (!stop.stop_requested()) total.set_part_error(counts.part_error());
      return tl::unexpected(Error{ErrorCode::kAborted, counts.part_error()});
    });
  };
  const size_t node_count = nodes_ == nullptr ? 0 : nodes_->get_node_count();
  const Result<> status =
      run_parallel_jobs(job_count, std::max(kMaxLocalTaskCount, kTaskCountPerNode * node_count), run_job);
  if (status || !total.part_error().empty()) return total;
  return tl::unexpected(status.error());
}

}  // namespace twinstore
