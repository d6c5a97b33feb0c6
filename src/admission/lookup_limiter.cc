#include "admission/lookup_limiter.h"

#include <algorithm>

#include "common/admission_times.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// Lookups per request of a transaction. That is four per transaction, which cost about a fifth as much as it.
constexpr double kGuaranteedShare = 2;
// Below this many requests a second, there is no transaction to protect.
constexpr double kMinTransactionRate = 0.5;
// The limit changes by a factor of e in these times.
constexpr Duration kDecreaseTime = 250ms;
constexpr Duration kIncreaseTime = 2s;
// A backlog outlasts its cause, so the limit falls too far. It resumes at this share of the rate before.
constexpr double kResumeFactor = 0.6;
// Unused credit lasts this long, so that random arrivals below the limit are not refused.
constexpr Duration kBurstTime = 250ms;
constexpr double kMinBurstCount = 4;

}  // namespace

bool LookupLimiter::try_admit_lookup() {
  ++offered_count_;
  if (credit_ < 1) return false;
  --credit_;
  return true;
}

void LookupLimiter::adjust(Duration elapsed, bool is_congested) {
  const double seconds = divide_durations(elapsed, 1s);
  update_average(transaction_rate_, std::exchange(transaction_count_, 0) / seconds, elapsed,
                 kSlowTimeConstant);
  update_average(offered_rate_, std::exchange(offered_count_, 0) / seconds, elapsed, kFastTimeConstant);
  if (is_congested) {
    if (!was_congested_) resume_rate_ = kResumeFactor * std::min(max_rate_, offered_rate_);
    max_rate_ = std::min(max_rate_, offered_rate_) * std::exp(-divide_durations(elapsed, kDecreaseTime));
  } else {
    max_rate_ = std::max(max_rate_, resume_rate_) * std::exp(divide_durations(elapsed, kIncreaseTime));
  }
  was_congested_ = is_congested;
  max_rate_ = std::max(max_rate_, kGuaranteedShare * transaction_rate_);
  if (transaction_rate_ < kMinTransactionRate || (!is_congested && max_rate_ > 2 * offered_rate_))
    max_rate_ = kNoLimit;
  credit_ = std::min(credit_ + (max_rate_ * seconds),
                     std::max(max_rate_ * divide_durations(kBurstTime, 1s), kMinBurstCount));
}

}  // namespace twinstore
