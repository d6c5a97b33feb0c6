#include "admission/counter_window.h"

#include <algorithm>

#include "common/admission_times.h"
#include "common/check.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// A backlog that holds as many requests as the limit and as this count is an overload once it has not shrunk
// during this much usual service and one latency, or sooner if another node is overloaded.
constexpr Duration kOverloadDuration = 5 * kLoadSampleInterval / 2;
constexpr double kMinOverloadCount = 8;
// Background work that is about to yield may be the cause, until a request has waited this long.
constexpr Duration kMaxBackgroundWait = 2 * kTargetLatency;
// Service is usual from this fraction of its average rate.
constexpr double kUsualRateFraction = 0.75;
constexpr Duration kRecentRateTimeConstant = kFastTimeConstant / 2;
constexpr Duration kUsualRateTimeConstant = 2 * kSlowTimeConstant;
constexpr size_t kMaxWaitingCount = 8192;
// A request starts with at least its timeout divided by this left.
constexpr int kMarginDivisor = 4;

}  // namespace

bool CounterWindow::is_refusing() const {
  return refusal_time_ && runtime_.now() - *refusal_time_ < kSlowTimeConstant;
}

bool CounterWindow::is_overloaded() const {
  if (is_refusing()) return true;
  if (static_cast<double>(entries_.size()) < std::max(limit_.get_limit(), kMinOverloadCount)) return false;
  if (cluster_.is_overloaded) return get_longest_wait() >= kLoadSampleInterval;
  return backlog_duration_ >= std::max(kOverloadDuration, limit_.get_mean_latency()) &&
         (!cluster_.has_background_work || get_longest_wait() > kMaxBackgroundWait);
}

Duration CounterWindow::get_longest_wait() const {
  return entries_.empty() ? 0ns : runtime_.now() - entries_.front().arrival_time;
}

size_t CounterWindow::count_competing_requests(std::string_view office) const {
  const auto own = counts_by_office_.find(absl::string_view(office.data(), office.size()));
  if (own == counts_by_office_.end()) return counts_by_office_.size();
  size_t total_count = 0;
  for (const auto& [name, count] : counts_by_office_) total_count += std::min(count, own->second + 1);
  return total_count;
}

bool CounterWindow::check_overload(std::string_view office, double window_count, double expected_count) {
  const auto count = static_cast<double>(active_count_ + entries_.size());
  if (count == 0 || !is_overloaded()) return false;
  // Refusals use the CPU too, and lower the limit. The queue's bound must not follow, or more would be
  // refused.
  const double usual_count =
      std::max(limit_.get_limit(), usual_per_second_ * divide_durations(limit_.get_target(), 1s));
  // The expected requests are taken to come from the same offices as the present ones.
  const double max_count =
      (limit_.get_limit() + window_count * usual_count) * count / (count + expected_count);
  if (count < max_count || static_cast<double>(count_competing_requests(office)) < max_count) return false;
  refusal_time_ = runtime_.now();
  return true;
}

void CounterWindow::push_request(std::string_view office, Time deadline, StartTask task) {
  const Time now = runtime_.now();
  // In an overload, a refusal is better than an unknown outcome.
  const Duration margin =
      std::max((deadline - now) / kMarginDivisor, is_refusing() ? 2 * limit_.get_target() : 0ns);
  const Time expiry = deadline - margin;
  if (entries_.size() >= kMaxWaitingCount) refusal_time_ = now;
  if (entries_.size() >= kMaxWaitingCount || (expiry < now && is_refusing())) return task(std::nullopt);
  ++counts_by_office_[absl::string_view(office.data(), office.size())];
  if (entries_.empty() && has_room()) return start_request(task);
  TWINSTORE_PROBE("admission.queue_counter");
  entries_.push_back({office, now, expiry, std::move(task)});
  // The next adjustment may come after such a deadline.
  if (margin < 2 * kLoadSampleInterval)
    runtime_.schedule(std::max(expiry - now, 0ns), lifetime_.bind([this] { refuse_expired_requests(); }));
  start_waiting_requests();
}

void CounterWindow::start_request(const StartTask& task) {
  latest_start_time_ = runtime_.now();
  const bool was_starting = std::exchange(is_starting_, true);
  task(Grant{latest_start_time_, ++active_count_});
  is_starting_ = was_starting;
}

void CounterWindow::remove_request(std::string_view office) {
  const auto entry = counts_by_office_.find(absl::string_view(office.data(), office.size()));
  if (--entry->second == 0) counts_by_office_.erase(entry);
}

void CounterWindow::start_waiting_requests() {
  while (!entries_.empty() && has_room()) {
    const StartTask task = std::move(entries_.front().task);
    entries_.pop_front();
    start_request(task);
  }
}

void CounterWindow::refuse_expired_requests() {
  const Time now = runtime_.now();
  std::vector<StartTask> tasks;
  for (Entry& entry : entries_) {
    if (now < entry.expiry) continue;
    // The expiry of a short timeout shows no overload.
    if (now - entry.arrival_time > kTargetLatency) refusal_time_ = now;
    remove_request(entry.office);
    tasks.push_back(std::exchange(entry.task, nullptr));
  }
  if (tasks.empty()) return;
  std::erase_if(entries_, [](const Entry& entry) { return !entry.task; });
  for (const StartTask& task : tasks) task(std::nullopt);
}

void CounterWindow::finish_request(std::string_view office, const Grant& grant, bool has_succeeded) {
  TWINSTORE_CHECK(active_count_ > 0);
  --active_count_;
  remove_request(office);
  ++finished_count_;
  if (is_starting_) return;
  const Duration latency = runtime_.now() - grant.start_time;
  // A failed request that a later one has passed waited for a fault, not in a backlog.
  if (has_succeeded || (latency > limit_.get_target() && grant.start_time >= latest_succeeded_start_time_))
    limit_.add_sample(grant, runtime_.now());
  if (has_succeeded) latest_succeeded_start_time_ = std::max(latest_succeeded_start_time_, grant.start_time);
  if (entries_.empty() || std::exchange(is_start_posted_, true)) return;
  runtime_.post(lifetime_.bind([this] {
    is_start_posted_ = false;
    start_waiting_requests();
  }));
}

void CounterWindow::sample_backlog(Duration elapsed) {
  const double rate = std::exchange(finished_count_, 0) * divide_durations(1s, elapsed);
  // Requests finish in bursts, above all when they are slow.
  update_average(recent_per_second_, rate, elapsed, kRecentRateTimeConstant);
  if (entries_.empty() || entries_.size() < backlog_count_ ||
      recent_per_second_ <= kUsualRateFraction * usual_per_second_) {
    backlog_count_ = entries_.size();
    backlog_duration_ = {};
  } else if (rate > 0) {
    backlog_duration_ += std::min(elapsed, 2 * kLoadSampleInterval);
  }
  // It rises faster than it falls, so that it soon follows a growing load and outlasts a pause.
  update_average(usual_per_second_, recent_per_second_, elapsed,
                 recent_per_second_ > usual_per_second_ && entries_.empty() ? kSlowTimeConstant
                                                                            : kUsualRateTimeConstant);
}

void CounterWindow::adjust(Duration elapsed, const ClusterState& cluster) {
  cluster_ = cluster;
  limit_.adjust({.elapsed = elapsed,
                 .has_waiting_requests = !entries_.empty(),
                 .is_overloaded = is_overloaded(),
                 .is_any_node_overloaded = cluster.is_overloaded,
                 .usual_rate = usual_per_second_,
                 .shared_latency = cluster.unloaded_latency,
                 .wall_micros = runtime_.get_wall_micros()},
                runtime_.now());
  start_waiting_requests();
  sample_backlog(elapsed);
  refuse_expired_requests();
  // The requests in progress may all wait for a fault that others would not meet. If this one finishes soon,
  // it raises the limit.
  if (entries_.empty() || is_overloaded() || runtime_.now() - latest_start_time_ < limit_.get_target())
    return;
  TWINSTORE_PROBE("admission.probe_stalled_window");
  const StartTask task = std::move(entries_.back().task);
  entries_.pop_back();
  start_request(task);
}

}  // namespace twinstore
