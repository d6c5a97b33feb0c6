#pragma once

#include <algorithm>
#include <array>

#include "common/runtime.h"

namespace twinstore {

// The latest samples of one queue's delay. Their minimum is the standing delay: a burst or a stall raises
// some samples, but only a queue that never drains raises all of them.
class DelayWindow {
 public:
  // Returns the standing delay.
  Duration add_sample(Duration delay) {
    std::shift_right(samples_.begin(), samples_.end(), 1);
    samples_.front() = delay;
    return std::ranges::min(samples_);
  }

 private:
  std::array<Duration, 3> samples_{};
};

}  // namespace twinstore
