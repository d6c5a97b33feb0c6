#pragma once

#include <algorithm>
#include <cmath>

#include "common/runtime.h"

namespace twinstore {

// The recent throughput of transfers that may overlap. It averages over the last eighth of the time since the
// last idle period, so it forgets a slow start soon, and is steady in a long run.
class RateMeter {
 public:
  // Call when a transfer starts while no other is running, so that an idle period does not lower the rate.
  void start_transfer(Time start) {
    constexpr Duration kMaxPause = 2s;
    if (start - kMaxPause <= last_end_) return;
    first_start_ = last_end_ = start;
    sampled_bytes_ = 0;
  }

  // `bytes` is negative when an estimate was corrected upwards.
  void add_bytes(int64_t bytes, Time start, Time end) {
    constexpr Duration kMinTimeConstant = 1s;
    constexpr Duration kMaxTimeConstant = 60s;
    start_transfer(start);
    sampled_bytes_ += std::max<int64_t>(bytes, 0);
    const Seconds elapsed = end - last_end_;
    const double decay =
        std::exp(-elapsed / std::clamp((end - first_start_) / 8, kMinTimeConstant, kMaxTimeConstant));
    bytes_ = bytes_ * decay + static_cast<double>(bytes);
    duration_ = duration_ * decay + elapsed;
    last_end_ = end;
  }

  // In bytes per second; 0 until something has been measured. Call only while a transfer is due.
  [[nodiscard]] double get_rate(Time now) const {
    return bytes_ > 0 && duration_ > 0s ? bytes_ / (duration_ + Seconds(now - last_end_)).count() : 0;
  }
  // The bytes added since the last idle period.
  [[nodiscard]] uint64_t get_sampled_bytes() const { return sampled_bytes_; }

 private:
  using Seconds = std::chrono::duration<double>;

  double bytes_ = 0;
  uint64_t sampled_bytes_ = 0;
  Seconds duration_{};
  Time first_start_{};
  Time last_end_ = Time::min();
};

}  // namespace twinstore
