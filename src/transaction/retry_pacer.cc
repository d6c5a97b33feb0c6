#include "transaction/retry_pacer.h"

#include <algorithm>

namespace twinstore {
namespace {

// The mean covers about this many commits.
constexpr int kSampleCount = 8;
// A longer period is a stall, which says nothing about the next one.
constexpr Duration kMaxLockPeriod = 50ms;
// With one, the key is often idle while a retry is on its way.
constexpr int kRetriesPerLockPeriod = 2;

}  // namespace

void RetryPacer::record_lock_period(Duration period) {
  mean_lock_period_ += (std::min(period, kMaxLockPeriod) - mean_lock_period_) / kSampleCount;
}

Duration RetryPacer::reserve_retry(const std::string& key, Duration max_delay, Time now) {
  Time& next_time = next_retry_times_.try_emplace(key, now).first->second;
  const Duration delay = std::max(next_time - now, 0ns);
  if (delay > max_delay) return max_delay;
  next_time = now + delay + mean_lock_period_ / kRetriesPerLockPeriod;
  return delay;
}

void RetryPacer::remove_expired(Time now) {
  std::erase_if(next_retry_times_, [now](const auto& entry) { return entry.second <= now; });
}

}  // namespace twinstore
