#include "admission/counter_limit.h"

#include <algorithm>

#include "common/moving_average.h"

namespace twinstore {
namespace {

// The cluster is saturated while some queue's delay has lately exceeded this for most of the time.
constexpr Duration kSaturationDelay = 20ms;
// A read and its commit can each wait this long within the default timeout.
// The limit starts from this much work, and falls slower than the backlog of a pause drains.
// A backlog of counters that pauses, large writes and failovers explain for longer than this is an overload.
constexpr Duration kMaxExemptDuration = 2s;
// The requests that wait out a failover all fit in the highest limit.
constexpr double kMaxLimit = 4096;
constexpr double kMinLimit = 32;
// Commits get this multiple of the limit, since refusing one wastes its reads.
constexpr double kHeadroom = 2;
// Congestion is a queue with this delay, while counters take longer than kSaturationDelay.
constexpr Duration kCongestionDelay = 1ms;

// Behind a long queue, the window holds the requests that finish in this time.
constexpr Duration kWindowLatency = 100ms;
constexpr Duration kWindowDoublingTime = 200ms;
// The work that may wait for the window: at first, and once a backlog has lasted for kMaxExemptDuration.
constexpr Duration kBurstBacklog = 1500ms;
constexpr Duration kStandingBacklog = 100ms;

}  // namespace

CounterLimit::CounterLimit(const Runtime& runtime, LoadMonitor& load)
    : runtime_(runtime), load_(load), limit_(kMaxLimit) {
  window_.set_size(kMaxLimit);
}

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

void CounterLimit::adjust(Duration elapsed) {
  const double rate = std::exchange(finished_count_, 0) * divide_durations(1s, elapsed);
  update_average(finished_per_second_, rate, elapsed, kFastTimeConstant);
  load_.get_own_load().set_is_refusing_counters(is_refusing());

  const double min_size = std::max(kMinLimit, count_finished(kWindowLatency));
  const double grown_size = window_.get_size() * std::exp2(divide_durations(elapsed, kWindowDoublingTime));
  const bool has_long_queue = load_.get_cluster_delay() > kSaturationDelay;
  window_.set_size(std::min(has_long_queue ? min_size : std::max(min_size, grown_size), kMaxLimit));

  backlog_duration_ = window_.has_waiting_request() || is_refusing() ? backlog_duration_ + elapsed : 0ns;
  const bool is_overloaded = backlog_duration_ > kMaxExemptDuration;
  const bool keeps_peak = backlog_duration_ > 0ns && !is_overloaded;
  const double decay = keeps_peak ? 1 : std::exp(-divide_durations(elapsed, kSlowTimeConstant));
  peak_per_second_ = std::max(peak_per_second_ * decay, finished_per_second_);
  limit_ =
      std::min(window_.get_size() +
                   peak_per_second_ * divide_durations(is_overloaded ? kStandingBacklog : kBurstBacklog, 1s),
               kMaxLimit);
  window_.refuse_expired_requests();
  window_.start_requests();
}

bool CounterLimit::is_congested() const {
  return load_.get_cluster_delay() > kCongestionDelay &&
         active_count_ > std::max(kMinLimit / 2, count_finished(kSaturationDelay));
}

bool CounterLimit::is_refusing() const {
  return refusal_time_ && runtime_.now() - *refusal_time_ < kSlowTimeConstant;
}

}  // namespace twinstore
