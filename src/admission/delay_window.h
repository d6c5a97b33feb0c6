#pragma once

#include <algorithm>
#include <array>

#include "common/runtime.h"

namespace twinstore {

// The latest samples of one queue's delay. Their minimum is the standing delay: a burst or a stall raises
// some samples, but only a queue that never drains raises all of them.
class DelayWindow {
 public:
  static constexpr size_t kMaxSampleCount = 20;

  void add_sample(Duration delay) {
    std::shift_right(samples_.begin(), samples_.end(), 1);
    samples_.front() = delay;
  }

  // Over the latest `sample_count` samples, from 1 to kMaxSampleCount.
  [[nodiscard]] Duration get_minimum(size_t sample_count) const {
    return *std::min_element(samples_.begin(), samples_.begin() + sample_count);
  }

 private:
  std::array<Duration, kMaxSampleCount> samples_{};
};

}  // namespace twinstore
