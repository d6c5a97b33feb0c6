#pragma once

#include <algorithm>
#include <utility>

#include "common/runtime.h"

namespace twinstore {

// The lowest delay of the last one to two periods: what a link or disk takes when nothing is queued.
class RollingMinimum {
 public:
  RollingMinimum() = default;
  explicit RollingMinimum(Duration period) : period_(period) {}

  // Returns by how much `sample` exceeds the minimum.
  Duration add_sample(Duration sample, Time now) {
    if (now >= rotation_time_) {
      rotation_time_ = now + period_;
      previous_ = std::exchange(current_, sample);
    }
    current_ = std::min(current_, sample);
    return sample - get_minimum();
  }

  [[nodiscard]] Duration get_minimum() const { return std::min(current_, previous_); }

 private:
  Duration period_ = 5min;
  Duration current_ = Duration::max();
  Duration previous_ = Duration::max();
  Time rotation_time_{};
};

}  // namespace twinstore
