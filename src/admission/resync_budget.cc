#include "admission/resync_budget.h"

#include <utility>

namespace twinstore {
namespace {

constexpr double kMinimumRate = 256 << 10;
constexpr double kInitialRate = 8 << 20;
// The rate follows the minimum of this many delay samples, so that a single stall does not shrink it.
constexpr size_t kStandingSampleCount = 3;
constexpr int kMaxSourceDelayAge = 20;

}  // namespace

ResyncBudget::ResyncBudget() : rate_(kMinimumRate, kInitialRate) {}

Duration ResyncBudget::get_wait(Time now) {
  const Duration wait = rate_.get_wait(now);
  return active_count_ > 0 ? wait : std::clamp(pause_end_time_ - now, 0ns, wait);
}

bool ResyncBudget::begin_fetch(Time now) {
  ++active_count_;
  return rate_.get_wait(now) == 0ns;
}

void ResyncBudget::end_fetch(Time pause_end_time) {
  --active_count_;
  pause_end_time_ = pause_end_time;
}

void ResyncBudget::add_source_delay(Duration delay) {
  source_delay_ = std::exchange(source_delay_age_, 0) == 0 ? std::max(source_delay_, delay) : delay;
}

void ResyncBudget::adjust(Duration local_delay, Duration target) {
  source_delay_age_ = std::min(source_delay_age_ + 1, kMaxSourceDelayAge);
  delays_.add_sample(std::max(local_delay, source_delay_age_ < kMaxSourceDelayAge ? source_delay_ : 0ns));
  rate_.adjust(delays_.get_minimum(kStandingSampleCount), target);
}

}  // namespace twinstore
