#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace twinstore {

// The least time between two log entries of a volume, or two syncs of a disk. An event loop that is short of
// CPU time, because of its own work or that of other threads, thus trades latency for fewer messages, syncs
// and wake-ups (journal/decisions/storage-throughput.md).
inline Duration get_batching_interval(const Runtime& runtime) {
  constexpr double kStartFraction = 0.6;
  constexpr double kFullFraction = 0.8;
  constexpr Duration kMaxInterval = 4ms;
  const LoopLoad load = runtime.get_load();
  const double weight =
      (load.busy_fraction + load.run_queue_fraction - kStartFraction) / (kFullFraction - kStartFraction);
  return std::chrono::duration_cast<Duration>(std::clamp(weight, 0.0, 1.0) * kMaxInterval);
}

}  // namespace twinstore
