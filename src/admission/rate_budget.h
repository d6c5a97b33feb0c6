#pragma once

#include "common/runtime.h"

namespace twinstore {

// A token bucket whose rate follows a queueing delay: it grows while the budget is used up and the delay
// is below its target, and shrinks while the delay is above. Work is charged after it is allowed, so the
// balance can be negative, and a request of any size eventually runs.
class RateBudget {
 public:
  // Rates are in units per second. An unused budget returns to `initial_rate`.
  RateBudget(double minimum_rate, double initial_rate)
      : minimum_rate_(minimum_rate), initial_rate_(initial_rate), rate_(initial_rate) {}

  // Returns how long to wait; zero allows work now.
  Duration get_wait(Time now);
  void charge(double cost);
  // Call once per heartbeat interval. `increase` is the fraction by which the rate may grow.
  void adjust(Duration delay, Duration target, double increase = 0.08);

  [[nodiscard]] double get_rate() const { return rate_; }

 private:
  const double minimum_rate_;
  const double initial_rate_;
  double rate_;
  double balance_ = 0;
  Time refill_time_{};
  // Since the last adjustment.
  bool was_exhausted_ = false;
};

}  // namespace twinstore
