#include "admission/deferrable_queue.h"

#include <algorithm>
#include <cmath>

namespace twinstore {
namespace {

// In cost units per second.
constexpr double kMinimumRate = 100;
constexpr double kInitialRate = 10000;
// Per interval, at zero delay and at the target. The first restores a budget soon after a stall. The second
// is small, because the standing delay shows the effect of a large request only 250 ms later.
constexpr double kMaxRateIncrease = 0.16;
constexpr double kMinRateIncrease = 0.01;
// A refused commit wastes the reads before it, so commits may overdraw the budget by this many requests.
constexpr double kCommitOverdraft = 2;

// No request starts while this much is in progress. A counter may have to wait for all of it.
constexpr double kMaxActiveCost = 500;
// Without counters there is no budget, and these only protect deadlines.
constexpr double kMaxIdleActiveCost = 16000;
constexpr Duration kIdleTarget = 100ms;
constexpr size_t kMaxActiveCount = 32;
constexpr size_t kMaxWaitingCount = 256;

// On a busy node, the request that follows one must still have time to hear a refusal.
constexpr Duration kDeadlineMargin = 300ms;
constexpr Duration kMaxExpectedLatency = 2s;

using Seconds = std::chrono::duration<double>;

}  // namespace

DeferrableQueue::DeferrableQueue(AdmissionLaw law, Duration target, Runtime& runtime, const LoadMonitor& load)
    : law_(law),
      target_(target),
      runtime_(runtime),
      load_(load),
      budget_(kMinimumRate, kInitialRate),
      idle_cost_limit_(kMaxIdleActiveCost) {}

Time DeferrableQueue::get_latest_start(Time deadline) const {
  const bool is_busy = load_.has_counter_load() || active_count_ > 0;
  return deadline - std::min(2 * peak_latency_, kMaxExpectedLatency) - (is_busy ? kDeadlineMargin : 0ns);
}

Duration DeferrableQueue::get_budget_wait(bool is_commit, double queued_cost) {
  if (law_ != AdmissionLaw::kRate || !load_.has_counter_load()) return 0ns;
  const double cost = is_commit ? -kCommitOverdraft * mean_cost_ : queued_cost;
  return budget_.get_wait(runtime_.now()) + std::chrono::floor<Duration>(Seconds(cost / budget_.get_rate()));
}

Duration DeferrableQueue::get_retry_delay(bool is_commit, Time deadline) {
  const Duration max_wait = std::min(kMaxWait, get_latest_start(deadline) - runtime_.now());
  if (load_.are_counters_refused() || entries_.size() >= kMaxWaitingCount || max_wait < 0ns) return kMaxWait;
  const Duration wait = get_budget_wait(is_commit, static_cast<double>(entries_.size()) * mean_cost_);
  return wait > max_wait ? wait : 0ns;
}

void DeferrableQueue::push_request(bool is_commit, Time deadline, StartTask task) {
  const Time expiry = std::min(runtime_.now() + kMaxWait, get_latest_start(deadline));
  entries_.emplace(!is_commit, Entry{expiry, std::move(task)});
}

bool DeferrableQueue::can_start(bool is_commit) {
  if (load_.are_counters_refused() || active_count_ >= kMaxActiveCount) return false;
  if (!load_.has_counter_load())
    return active_cost_ < idle_cost_limit_ && load_.get_cluster_delay() <= kIdleTarget;
  if (active_cost_ >= kMaxActiveCost || load_.has_compaction_backlog()) return false;
  return law_ == AdmissionLaw::kRate ? get_budget_wait(is_commit, 0) <= 0ns
                                     : load_.get_weighted_delay() <= target_;
}

void DeferrableQueue::start_requests(bool is_paused) {
  const Time now = runtime_.now();
  // A task may answer its request inline, and the next request may arrive before it returns.
  std::vector<StartTask> expired_tasks;
  for (auto next = entries_.begin(); next != entries_.end();) {
    if (const auto entry = next++; now > entry->second.expiry)
      expired_tasks.push_back(std::move(entries_.extract(entry).mapped().task));
  }
  for (const StartTask& task : expired_tasks) task(true);
  while (!is_paused && !entries_.empty() && can_start(!entries_.begin()->first)) {
    ++active_count_;
    entries_.extract(entries_.begin()).mapped().task(false);
  }
}

void DeferrableQueue::adjust() {
  // Without this refill, the debt of the last request would keep the rate growing until the next one.
  budget_.get_wait(runtime_.now());
  const Duration delay = load_.get_weighted_delay();
  budget_.adjust(delay, target_, std::lerp(kMaxRateIncrease, kMinRateIncrease, Seconds(delay) / target_));
  if (load_.has_counter_load()) idle_cost_limit_ = kMaxActiveCost;
  peak_latency_ -= peak_latency_ / 100;
}

void DeferrableQueue::charge(double cost) {
  active_cost_ += cost;
  if (load_.has_counter_load()) budget_.charge(cost);
}

void DeferrableQueue::finish_request(double charged_cost, double real_cost, Duration latency) {
  charge(real_cost - charged_cost);
  active_cost_ = --active_count_ == 0 ? 0 : active_cost_ - real_cost;
  idle_cost_limit_ = std::min(idle_cost_limit_ + real_cost, kMaxIdleActiveCost);
  mean_cost_ += (real_cost - mean_cost_) / 8;
  peak_latency_ = std::max(peak_latency_, latency);
}

}  // namespace twinstore
