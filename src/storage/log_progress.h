#pragma once

#include <atomic>

#include "disk/work_class.h"

namespace twinstore {

// The state of a log's writes and probes, which run one at a time. Their thread records it, because a
// completion may wait in a busy event loop for longer than a disk may hang. Thread-safe, and never blocks.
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
    stall_start_ = SteadyClock::now();
    auto result = operation();
    if (result) evidence_time_ = submission_time;
    stall_start_ = kIdle;
    return result;
  }

  [[nodiscard]] Duration get_stall() const {
    const auto now = SteadyClock::now();
    return now - std::min(now, stall_start_.load());
  }
  // The submission time of the last operation that succeeded.
  [[nodiscard]] Time get_evidence_time() const { return evidence_time_; }

 private:
  static constexpr SteadyClock::time_point kIdle = SteadyClock::time_point::max();

  std::atomic<SteadyClock::time_point> stall_start_ = kIdle;
  std::atomic<Time> evidence_time_;
};

}  // namespace twinstore
