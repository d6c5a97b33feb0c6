#pragma once

#include <algorithm>
#include <array>

#include "common/runtime.h"

namespace twinstore {

// A histogram of request latencies since the node started.
struct LatencyCounts {
  static constexpr std::array<double, 18> kBoundsMs{0.5, 1,  2,  3,   4,   6,   8,    12,   16,
                                                    24,  32, 50, 100, 200, 500, 1000, 2000, 3000};

  void add_sample(Duration latency) {
    const double milliseconds = std::chrono::duration<double, std::milli>(latency).count();
    ++counts[std::ranges::lower_bound(kBoundsMs, milliseconds) - kBoundsMs.begin()];
    sum_ms += milliseconds;
  }

  // The last holds the samples above every bound.
  std::array<uint64_t, kBoundsMs.size() + 1> counts{};
  double sum_ms = 0;
};

}  // namespace twinstore
