#pragma once

#include <utility>

#include "common/runtime.h"

namespace twinstore {

// The values of the current and the previous period, which together cover one to two periods.
template <typename Value>
class RecentWindow {
 public:
  explicit RecentWindow(Duration period) : period_(period) {}

  // Starts a new period if one is due. A period with no call leaves its values for the next one.
  Value& advance_to(Time now) {
    if (start_time_ <= now - period_) {
      start_time_ = now;
      previous_ = std::exchange(current_, Value{});
    }
    return current_;
  }

  void add_sample(Value value, Time now) {
    Value& maximum = advance_to(now);
    if (maximum < value) maximum = value;
  }

  [[nodiscard]] Value get_maximum() const { return previous_ < current_ ? current_ : previous_; }
  [[nodiscard]] Value get_sum() const { return previous_ + current_; }

 private:
  Duration period_;
  Time start_time_ = Time::min();
  Value current_{};
  Value previous_{};
};

}  // namespace twinstore
