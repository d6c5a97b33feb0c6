#pragma once

#include <algorithm>
#include <cmath>

#include "common/runtime.h"

namespace twinstore {

// The recent throughput of transfers that may overlap. Long idle periods do not count.
class RateMeter {
 public:
  void add_bytes(size_t bytes, Time start, Time end) {
    constexpr Duration kMaxPause = 2s;
    constexpr double kTimeConstantSeconds = 10;
    const Time origin = seconds_ > 0 && start - last_end_ < kMaxPause ? last_end_ : start;
    const double seconds = std::chrono::duration<double>(end - origin).count();
    const double decay = std::exp(-seconds / kTimeConstantSeconds);
    bytes_ = bytes_ * decay + static_cast<double>(bytes);
    seconds_ = seconds_ * decay + seconds;
    last_end_ = end;
  }

  // In bytes per second; 0 until enough has been measured. Call only while a transfer is due.
  [[nodiscard]] double get_rate(Time now) const {
    constexpr double kMinBytes = 64 << 10;
    const double seconds = seconds_ + std::chrono::duration<double>(now - last_end_).count();
    return bytes_ >= kMinBytes && seconds > 0 ? bytes_ / seconds : 0;
  }

 private:
  double bytes_ = 0;
  double seconds_ = 0;
  Time last_end_{};
};

}  // namespace twinstore
