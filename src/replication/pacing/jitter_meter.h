#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace twinstore {

// The typical difference between consecutive round trips. A standing queue does not raise it. Its steps are
// bounded, which makes it a median, so bursts of live data hardly do.
class JitterMeter {
 public:
  void add_sample(Duration round_trip) {
    constexpr int kWeightDivisor = 8;
    // From 0, it starts with steps of this share of the round trip.
    constexpr int kMinStepDivisor = 16;
    const Duration previous = std::exchange(previous_, round_trip).value_or(round_trip);
    const Duration step = std::max(jitter_, std::min(round_trip, previous) / kMinStepDivisor);
    jitter_ += std::clamp(std::chrono::abs(round_trip - previous) - jitter_, -step, step) / kWeightDivisor;
  }

  [[nodiscard]] Duration get_jitter() const { return jitter_; }

 private:
  std::optional<Duration> previous_;
  Duration jitter_{};
};

}  // namespace twinstore
