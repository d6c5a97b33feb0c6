#include "admission/counter_limit.h"

#include <algorithm>

#include "common/moving_average.h"

namespace twinstore {
namespace {

// The cluster is saturated while some queue's delay has lately exceeded this for most of the time.
constexpr Duration kSaturationDelay = 20ms;
// A read and its commit can each wait this long within the default timeout.
// The limit starts from this much work, and falls slower than the backlog of a pause drains.
constexpr Duration kMaxBacklog = 800ms;
// A backlog of counters that pauses, large writes and failovers explain for longer than this is an overload.
constexpr Duration kMaxExemptDuration = 2s;
// The requests that wait out a failover all fit in the highest limit.
constexpr double kMaxLimit = 4096;
constexpr double kMinLimit = 32;
// Commits get this multiple of the limit, since refusing one wastes its reads.
constexpr double kHeadroom = 2;
// Congestion is a queue with this delay, while counters take longer than kSaturationDelay.
constexpr Duration kCongestionDelay = 1ms;

}  // namespace

CounterLimit::CounterLimit(const Runtime& runtime, LoadMonitor& load)
    : runtime_(runtime), load_(load), limit_(kMaxLimit) {}

bool CounterLimit::try_add_request(const std::string& office, bool is_commit) {
  const double limit = is_commit ? kHeadroom * limit_ : limit_;
  if (active_count_ >= limit &&
      (count_competing_requests(office) >= limit || active_count_ >= kHeadroom * kHeadroom * kMaxLimit)) {
    refusal_time_ = runtime_.now();
    return false;
  }
  ++active_count_;
  ++active_by_office_[office];
  return true;
}

double CounterLimit::count_competing_requests(const std::string& office) const {
  const auto entry = active_by_office_.find(office);
  const size_t max_count = 1 + (entry == active_by_office_.end() ? 0 : entry->second);
  size_t total_count = 0;
  for (const auto& [name, count] : active_by_office_) total_count += std::min(count, max_count);
  return static_cast<double>(total_count);
}

void CounterLimit::remove_request(const std::string& office) {
  ++finished_count_;
  cancel_request(office);
}

void CounterLimit::cancel_request(const std::string& office) {
  --active_count_;
  const auto entry = active_by_office_.find(office);
  if (--entry->second == 0) active_by_office_.erase(entry);
}

double CounterLimit::count_finished(Duration period) const {
  return finished_per_second_ * divide_durations(period, 1s);
}

CounterLimit::BacklogCause CounterLimit::detect_backlog_cause(double rate, double target) const {
  if (load_.has_disk_stall() || (rate == 0 && active_count_ > kMinLimit)) return BacklogCause::kPause;
  const bool is_saturated = saturation_ > 0.5 || runtime_.get_load().queueing_delay > kSaturationDelay;
  return is_saturated && active_count_ > target ? BacklogCause::kOverload : BacklogCause::kUnknown;
}

void CounterLimit::adjust(Duration elapsed) {
  const double rate = std::exchange(finished_count_, 0) * divide_durations(1s, elapsed);
  update_average(finished_per_second_, rate, elapsed, kFastTimeConstant);
  load_.get_own_load().set_is_refusing_counters(is_refusing());

  const double target = std::max(kMinLimit, count_finished(kTargetLatency));
  if (active_count_ <= target && !is_refusing()) {
    exempt_duration_ = {};
    backlog_cause_ = BacklogCause::kUnknown;
  }
  if (backlog_cause_ == BacklogCause::kUnknown) backlog_cause_ = detect_backlog_cause(rate, target);
  const bool has_long_queue = load_.get_cluster_delay() > kSaturationDelay;
  // Such a backlog ends by itself, and the rate during it is not the capacity.
  const bool is_exempt =
      has_long_queue && exempt_duration_ < kMaxExemptDuration &&
      (backlog_cause_ == BacklogCause::kPause || load_.is_turn_claimed() || load_.has_failover_backlog());
  if (is_exempt) exempt_duration_ += elapsed;
  update_average(saturation_, has_long_queue && !is_exempt ? 1 : 0, elapsed, kFastTimeConstant);
  const double factor = std::exp(divide_durations(elapsed, kSlowTimeConstant));
  peak_per_second_ = std::max(peak_per_second_ / (is_exempt ? 1 : factor), finished_per_second_);
  if (!is_exempt && saturation_ > 0.5 && active_count_ > target) {
    limit_ = std::min(limit_ / factor, peak_per_second_ * divide_durations(kMaxBacklog, 1s));
  } else {
    limit_ *= factor;
  }
  limit_ = std::min(std::max(limit_, target), kMaxLimit);
}

bool CounterLimit::is_congested() const {
  return load_.get_cluster_delay() > kCongestionDelay &&
         active_count_ > std::max(kMinLimit / 2, count_finished(kSaturationDelay));
}

bool CounterLimit::is_refusing() const {
  return refusal_time_ && runtime_.now() - *refusal_time_ < kSlowTimeConstant;
}

}  // namespace twinstore
