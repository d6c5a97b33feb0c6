#pragma once

#include <limits>

#include "common/runtime.h"

namespace twinstore {

// Limits the mean number of fetches in progress while they delay counters. Below a limit of 1, a fetch runs
// alone and a pause follows it, so the minimum is a share of the time on a machine of any speed.
class FetchWindow {
 public:
  static constexpr double kNoLimit = std::numeric_limits<double>::infinity();

  [[nodiscard]] bool has_room() const { return active_count_ < limit_ && debt_ <= 0; }
  [[nodiscard]] bool is_limiting() const { return limit_ != kNoLimit; }
  // `count` is 1 when a fetch starts, and -1 when it ends.
  void add_fetches(int count, Time now);
  // The limit shrinks while `pressure` exceeds 1, and grows while it is lower.
  void adjust(double pressure, Time now, double min_limit);

 private:
  void update_debt(Time now);

  double limit_ = kNoLimit;
  int active_count_ = 0;
  // The integral of the fetches in progress above a limit below 1, in seconds.
  double debt_ = 0;
  Time debt_time_{};
  Time adjustment_time_{};
};

}  // namespace twinstore
