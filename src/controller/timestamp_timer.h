#pragma once

#include <algorithm>
#include <vector>

#include "common/ids.h"
#include "common/runtime.h"

namespace twinstore {

// How long ago this process saw the cluster pass a timestamp. After the wall clocks were ahead, timestamps
// advance slowly, so their difference understates that time.
class TimestampTimer {
 public:
  void observe_timestamp(Timestamp timestamp, Time now) {
    if (!samples_.empty() &&
        (now < samples_.back().time + kInterval || timestamp <= samples_.back().timestamp))
      return;
    // The older half of the samples is thinned out, which only lowers the ages that depend on them.
    if (samples_.size() == kMaxSampleCount) {
      for (size_t index = 1; index <= kMaxSampleCount / 4; ++index)
        samples_.erase(samples_.begin() + static_cast<ptrdiff_t>(index));
    }
    samples_.push_back({timestamp, now});
  }

  // Never above the true age.
  [[nodiscard]] Duration get_min_age(Timestamp timestamp, Time now) const {
    const auto later = std::ranges::upper_bound(samples_, timestamp, {}, &Sample::timestamp);
    return later == samples_.end() ? Duration() : now - later->time;
  }

 private:
  static constexpr Duration kInterval = 5s;
  static constexpr size_t kMaxSampleCount = 1024;

  struct Sample {
    Timestamp timestamp = 0;
    Time time{};
  };
  std::vector<Sample> samples_;
};

}  // namespace twinstore
