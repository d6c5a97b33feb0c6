#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace twinstore {

// The least time between two log entries of a volume, or two syncs of a disk. A busy event loop thus trades
// latency for fewer messages, syncs and wake-ups (journal/decisions/storage-throughput.md).
inline Duration get_batching_interval(const Runtime& runtime) {
  constexpr double kStartFraction = 0.6;
  constexpr double kFullFraction = 0.8;
  constexpr Duration kMaxInterval = 4ms;
  const double weight =
      (runtime.get_load().busy_fraction - kStartFraction) / (kFullFraction - kStartFraction);
  return std::chrono::duration_cast<Duration>(std::clamp(weight, 0.0, 1.0) * kMaxInterval);
}

}  // namespace twinstore
