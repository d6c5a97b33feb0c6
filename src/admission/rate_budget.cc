#include "admission/rate_budget.h"

#include <algorithm>
#include <utility>

namespace twinstore {
namespace {

constexpr double kBurstSeconds = 0.05;
constexpr double kDecrease = 0.08;
constexpr double kMaxDecrease = 0.5;
constexpr double kIdleDrift = 0.02;

using Seconds = std::chrono::duration<double>;

}  // namespace

Duration RateBudget::get_wait(Time now) {
  balance_ = std::min(balance_ + rate_ * Seconds(now - std::exchange(refill_time_, now)).count(),
                      rate_ * kBurstSeconds);
  if (balance_ >= 0) return 0ns;
  was_exhausted_ = true;
  return std::chrono::ceil<Duration>(Seconds(-balance_ / rate_));
}

void RateBudget::charge(double cost) {
  balance_ -= cost;
  was_exhausted_ |= balance_ < 0;
}

void RateBudget::adjust(Duration delay, Duration target, double increase) {
  if (delay > target) {
    rate_ *= 1 - std::min(kMaxDecrease, kDecrease * (Seconds(delay) / target));
  } else if (was_exhausted_) {
    rate_ *= 1 + increase;
  } else {
    rate_ += kIdleDrift * (initial_rate_ - rate_);
  }
  rate_ = std::max(rate_, minimum_rate_);
  was_exhausted_ = balance_ < 0;
}

}  // namespace twinstore
