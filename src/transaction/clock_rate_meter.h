#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace twinstore {

// Measures how much faster a peer's monotonic clock runs than this node's. It reports only the part that no
// delay of messages explains, so clocks of equal rates give 0 on any network.
class ClockRateMeter {
 public:
  // A heartbeat that left at `send_time` on the clock of the peer's process arrived at `now`, at most
  // `max_delay` later.
  void add_sample(uint64_t process_id, Time send_time, Time now, Duration max_delay) {
    const Sample sample{process_id, now, send_time - now, send_time - now + max_delay};
    // The clock of a restarted machine has a new origin.
    if (process_id != first_.process_id) first_ = sample;
    if (now - first_.time < kPeriod) return;
    const Duration gain = std::clamp<Duration>(0ns, sample.min_offset - first_.max_offset,
                                               sample.max_offset - first_.min_offset);
    difference_ =
        std::clamp(gain / std::chrono::duration<double>(now - first_.time), -kMaxDifference, kMaxDifference);
    first_ = sample;
  }

  // As a fraction; negative if the peer's clock is slower, and 0 without a recent measurement.
  [[nodiscard]] double get_difference(Time now) const {
    return now - first_.time < 2 * kPeriod ? difference_ : 0;
  }

 private:
  static constexpr Duration kPeriod = 1s;
  // What leases assume.
  static constexpr double kMaxDifference = 0.1;

  struct Sample {
    uint64_t process_id = 0;
    Time time{};
    // Bounds of the peer's clock minus this node's.
    Duration min_offset{};
    Duration max_offset{};
  };

  // The start of the current period.
  Sample first_;
  double difference_ = 0;
};

}  // namespace twinstore
