#pragma once

#include <algorithm>

#include "replication/context.h"

namespace twinstore {

// The longest pause of the event loop in the last 5 to 10 s. What stops the loop, such as stolen processor
// time, also stops the threads that wait for the disks, so it must not count against the disks.
class PauseTracker {
 public:
  explicit PauseTracker(Time now) : progress_time_(now), window_start_(now) {}

  // Call at least once per kTickInterval.
  void record_progress(Time now) {
    if (now - window_start_ >= kWindow) {
      window_start_ = now;
      previous_max_ = std::exchange(current_max_, 0ns);
    }
    current_max_ = std::max(current_max_, now - std::exchange(progress_time_, now) - kTickInterval);
  }

  [[nodiscard]] Duration get_max_pause() const { return std::max(previous_max_, current_max_); }

 private:
  static constexpr Duration kWindow = 5s;

  Time progress_time_;
  Time window_start_;
  Duration previous_max_{};
  Duration current_max_{};
};

}  // namespace twinstore
