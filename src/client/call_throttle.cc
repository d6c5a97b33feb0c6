#include "client/call_throttle.h"

#include <algorithm>
#include <vector>

#include "common/check.h"

namespace twinstore {
namespace {

// For each success. A refusal lowers the limit by 1, so an overloaded node refuses this many attempts per
// success.
constexpr double kOverloadIncrease = 0.1;
// From this long after the last retry delay.
constexpr double kRecoveryIncrease = 0.5;
constexpr Duration kRecoveryDelay = 200ms;
// The limit ends this long after the last retry delay, if no call waits.
constexpr Duration kLimitDuration = 1s;
// Calls wait through a short overload. In a longer one, most would only fail later.
constexpr Duration kShortOverloadDuration = 1500ms;
constexpr Duration kMaxWaitInLongOverload = 250ms;
constexpr Duration kSweepInterval = 50ms;
static_assert(kSweepInterval < kMaxWaitInLongOverload && kMaxWaitInLongOverload < kShortOverloadDuration);

}  // namespace

bool CallThrottle::can_start_attempt() {
  if (limit_ && queue_.empty() && runtime_.now() > retry_time_ + kLimitDuration) limit_.reset();
  return endpoint_.is_suspect || (queue_.empty() && has_room());
}

void CallThrottle::wait_for_start(Time expiry, WaitHandler handler) {
  TWINSTORE_PROBE("client.throttle_call");
  queue_.push_back({runtime_.now(), expiry, std::move(handler)});
  schedule_sweep();
}

void CallThrottle::record_reply(bool has_succeeded) {
  --attempt_count_;
  if (limit_ && has_succeeded)
    *limit_ += runtime_.now() < retry_time_ + kRecoveryDelay ? kOverloadIncrease : kRecoveryIncrease;
  start_waiting_calls();
}

void CallThrottle::start_waiting_calls() {
  // The sweep fails an expired call, since its completion may destroy the client.
  for (auto entry = queue_.begin(); entry != queue_.end() && has_room();) {
    if (entry->expiry < runtime_.now()) {
      ++entry;
      continue;
    }
    const WaitHandler handler = std::move(entry->handler);
    entry = queue_.erase(entry);
    handler(WaitResult::kMayStart);
  }
}

void CallThrottle::record_overload(Duration retry_delay) {
  if (!limit_) limit_start_time_ = runtime_.now();
  limit_ = std::max(std::min<double>(limit_.value_or(attempt_count_), attempt_count_) - 1, 1.0);
  retry_time_ = runtime_.now() + retry_delay;
  retry_delay_ = retry_delay;
  runtime_.schedule(retry_delay, lifetime_.bind([this] { record_reply(false); }));
}

void CallThrottle::schedule_sweep() {
  if (queue_.empty() || std::exchange(is_sweep_scheduled_, true)) return;
  runtime_.schedule(kSweepInterval, lifetime_.bind([this] { sweep_queue(); }));
}

void CallThrottle::sweep_queue() {
  const Time now = runtime_.now();
  const bool is_long_overload =
      now - limit_start_time_ > kShortOverloadDuration && now < retry_time_ + kLimitDuration;
  const WaitResult result = endpoint_.is_suspect ? WaitResult::kEndpointIsSuspect : WaitResult::kExpired;
  std::vector<WaitHandler> handlers;
  for (Entry& entry : queue_) {
    if (endpoint_.is_suspect || entry.expiry < now ||
        (is_long_overload && now - entry.arrival_time > kMaxWaitInLongOverload))
      handlers.push_back(std::exchange(entry.handler, nullptr));
  }
  std::erase_if(queue_, [](const Entry& entry) { return !entry.handler; });
  is_sweep_scheduled_ = false;
  start_waiting_calls();
  schedule_sweep();
  // A handler may destroy the client.
  const CancellationToken token = lifetime_.make_token();
  for (const WaitHandler& handler : handlers) {
    if (!token.is_cancelled()) handler(result);
  }
}

}  // namespace twinstore
