#pragma once

#include <algorithm>

#include "common/runtime.h"

namespace twinstore {

// How long a disk, node or site stays out of service. Each eviction doubles the delay, and each period in
// service as long as the highest delay undoes one doubling.
class Backoff {
 public:
  static constexpr int kMaxEvictionCount = 7;

  explicit Backoff(Duration first_delay) : first_delay_(first_delay) {}

  void record_eviction(Time now) {
    const int64_t forgiven_count =
        std::max(0ns, now - std::min(now, return_time_)) / get_delay(kMaxEvictionCount);
    eviction_count_ =
        static_cast<int>(std::clamp<int64_t>(eviction_count_ - forgiven_count + 1, 1, kMaxEvictionCount));
    return_time_ = Time::max();
  }
  void record_return(Time now) { return_time_ = now; }

  [[nodiscard]] Duration get_delay() const { return get_delay(std::max(1, eviction_count_)); }
  [[nodiscard]] bool is_repeated() const { return eviction_count_ > 1; }
  [[nodiscard]] bool has_returned_within(Duration period, Time now) const {
    return return_time_ <= now && now - return_time_ < period;
  }

 private:
  [[nodiscard]] Duration get_delay(int eviction_count) const {
    return first_delay_ * (1 << (eviction_count - 1));
  }

  Duration first_delay_;
  int eviction_count_ = 0;
  // Time::max() before the first return, and while out of service.
  Time return_time_ = Time::max();
};

}  // namespace twinstore
