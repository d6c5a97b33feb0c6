#pragma once

#include <algorithm>
#include <optional>
#include <utility>

#include "common/timing.h"

namespace twinstore {

// The time for which a condition has held in every sample.
class ConditionTimer {
 public:
  // Returns whether that time has reached `period`.
  bool add_sample(bool holds, Time now, Duration period) {
    start_time_ = holds ? std::optional(start_time_.value_or(now)) : std::nullopt;
    return start_time_ && now - *start_time_ >= period;
  }
  [[nodiscard]] bool is_running() const { return start_time_.has_value(); }

 private:
  std::optional<Time> start_time_;
};

// The time for which a condition has held, less the time for which it has not. Unlike an unbroken period, it
// is neither reset by one good sample nor filled by occasional bad ones.
class EvidenceTimer {
 public:
  // Returns whether the condition holds, and that time has reached `period`. Time in which it does not hold
  // counts divided by `memory_factor`.
  bool add_sample(bool holds, Time now, Duration period, int memory_factor = 1) {
    // A longer gap between samples is a pause of a process, and no evidence.
    const Duration elapsed = std::min(now - std::exchange(sample_time_, now).value_or(now), 2 * kDelayWindow);
    total_ = std::clamp(total_ + (holds ? elapsed : -elapsed / memory_factor), 0ns, period);
    return holds && total_ == period;
  }

 private:
  std::optional<Time> sample_time_;
  Duration total_{};
};

}  // namespace twinstore
