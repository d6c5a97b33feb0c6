#pragma once

#include <atomic>

#include "disk/work_class.h"

namespace twinstore {

// The state of a log's writes and probes, which run one at a time. Their thread records it, because a
// completion may wait in a busy event loop for longer than a disk may hang. Thread-safe, and takes no lock.
class LogProgress {
 public:
  // A longer wait for a thread is a stall although the device is idle, since commits wait all the same.
  static constexpr Duration kMaxThreadWait = 1s;

  explicit LogProgress(Time evidence_time) : evidence_time_(evidence_time) {}

  // Call before an operation is queued.
  void record_submission() {
    SteadyClock::time_point idle = kIdle;
    stall_start_.compare_exchange_strong(idle, SteadyClock::now() + kMaxThreadWait);
  }

  // `operation` returns a Result, and was queued at `submission_time` of the event loop's clock.
  template <typename Operation>
  auto run_operation(Time submission_time, const Operation& operation) {
    record_start();
    auto result = operation();
    if (result) evidence_time_ = submission_time;
    stall_start_ = kIdle;
    return result;
  }

  // The age of the operation in progress. Below kMaxThreadWait, it counts from the last call that found the
  // thread running or waiting for a CPU, since the device is not at fault then.
  [[nodiscard]] Duration get_stall() const;
  // The submission time of the last operation that succeeded.
  [[nodiscard]] Time get_evidence_time() const { return evidence_time_; }

 private:
  static constexpr SteadyClock::time_point kIdle = SteadyClock::time_point::max();

  void record_start();

  std::atomic<SteadyClock::time_point> stall_start_ = kIdle;
  std::atomic<int> thread_id_ = 0;
  mutable std::atomic<SteadyClock::time_point> runnable_time_{};
  std::atomic<Time> evidence_time_;
};

}  // namespace twinstore
