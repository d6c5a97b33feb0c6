#pragma once

#include <algorithm>
#include <array>
#include <utility>

#include "common/runtime.h"

namespace twinstore {

// Splits a path's round trips, one for each heartbeat interval, into their recent minimum and a queue.
class PathDelay {
 public:
  // Differences between samples count toward the variation with at most `max_difference`, or not at all if
  // that is 0.
  void add_sample(Duration round_trip_time, Duration max_difference) {
    auto& [current, previous] = minimums_;
    if (++sample_count_ % kPeriodSampleCount == 0) previous = std::exchange(current, Duration::max());
    current = std::min(current, round_trip_time);
    previous_queue_ = std::exchange(queue_, round_trip_time - get_minimum());
    if (max_difference == 0ns) return;
    const Duration difference = std::min(std::chrono::abs(queue_ - previous_queue_), max_difference);
    variation_ += (difference - variation_) / (kPeriodSampleCount / 10);
  }

  // Takes the latest sample for the path's own delay, as after a change of route.
  void reset_minimum() { minimums_.fill(get_minimum() + queue_); }

  // Duration::max() before the first sample.
  [[nodiscard]] Duration get_minimum() const { return std::ranges::min(minimums_); }
  [[nodiscard]] Duration get_queue() const { return queue_; }
  [[nodiscard]] Duration get_previous_queue() const { return previous_queue_; }
  // The typical difference between consecutive samples.
  [[nodiscard]] Duration get_variation() const { return variation_; }
  // The samples that pass before one shows a change of the sender's rate.
  [[nodiscard]] int count_feedback_samples(Duration interval) const {
    return 1 + static_cast<int>(get_minimum() / interval);
  }

 private:
  // The minimum covers one to two periods of this many samples, and the variation a tenth of one.
  static constexpr int kPeriodSampleCount = 200;

  // Of the current and the previous period.
  std::array<Duration, 2> minimums_{Duration::max(), Duration::max()};
  int sample_count_ = 0;
  Duration queue_{};
  Duration previous_queue_{};
  Duration variation_{};
};

}  // namespace twinstore
