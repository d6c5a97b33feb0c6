#include "admission/work_window.h"

#include <algorithm>

#include "common/moving_average.h"

namespace twinstore {
namespace {

// At the lowest limit, a request is in progress for this fraction of the time.
constexpr double kMinimumShare = 0.05;
// See set_minimum_enabled(): about four commits of 1 MiB.
constexpr double kMinimumCost = 5 * WorkWindow::kLargeCost;
// The limit doubles in this time at pressure 0, and halves in it at pressure 2 or more.
constexpr Duration kDoublingTime = 100ms;
// The weight of the latest request in the means.
constexpr double kSampleWeight = 0.125;
constexpr size_t kMaxWaitingCount = 256;
// A request waits for at most its timeout divided by this, which leaves time for the requests that follow it.
constexpr int kTimeoutDivisor = 4;

}  // namespace

// The initial latency keeps one quick request, such as a resend, from raising the latency limit above its
// cost.
WorkWindow::WorkWindow(const Runtime& runtime, WriteTurn* turn)
    : runtime_(runtime),
      turn_(turn),
      mean_latency_(2 * kSampleWeight * divide_durations(kTargetLatency, 1s)) {}

bool WorkWindow::is_queue_full(std::string_view office) const {
  if (waiting_count_ < kMaxWaitingCount) return false;
  const auto queue = std::ranges::find(queues_, office, &Queue::get_office);
  return (queue == queues_.end() ? 0 : queue->get_length()) + 1 >=
         std::ranges::max_element(queues_, {}, &Queue::get_length)->get_length();
}

double WorkWindow::get_queue_pressure() const {
  Duration longest_wait{};
  for (const Queue& queue : queues_) {
    if (!queue.entries.back().request.is_flooding)
      longest_wait = std::max(longest_wait, runtime_.now() - queue.entries.front().arrival_time);
  }
  return divide_durations(longest_wait, kTargetLatency);
}

bool WorkWindow::is_near_minimum() const { return pressure_limit_ <= 4 * kMinimumShare * mean_cost_; }

bool WorkWindow::is_within_minimum(double cost) const {
  return active_count_ == 0 || (has_minimum_ && active_cost_ + cost <= kMinimumCost);
}

WorkWindow::StartTask WorkWindow::take_entry(std::list<Queue>::iterator queue,
                                             const std::deque<Entry>::iterator& entry) {
  StartTask task = std::move(entry->task);
  queue->entries.erase(entry);
  --waiting_count_;
  if (queue->entries.empty()) queues_.erase(queue);
  return task;
}

Duration WorkWindow::push_request(const Request& request, StartTask task) {
  const Time now = runtime_.now();
  const Duration max_wait = (request.deadline - now) / kTimeoutDivisor;
  // A refusal is better than an unknown outcome. A request that would run alone refreshes the estimate.
  const bool is_too_late = divide_durations(max_wait, 1s) < mean_latency_ && !is_within_minimum(request.cost);
  if (is_too_late || is_queue_full(request.office)) {
    task(std::nullopt);
    return max_wait;
  }
  const auto queue = std::ranges::find(queues_, request.office, &Queue::get_office);
  (queue == queues_.end() ? queues_.emplace_back(start_tag_) : *queue)
      .entries.push_back({request, now, now + max_wait, std::move(task)});
  if (++waiting_count_ > kMaxWaitingCount) {
    const auto longest = std::ranges::max_element(queues_, {}, &Queue::get_length);
    take_entry(longest, std::prev(longest->entries.end()))(std::nullopt);
  }
  return max_wait;
}

void WorkWindow::start_requests(bool is_paused) {
  // A task may answer its request inline, and the next request may arrive before it returns.
  while (!is_paused && !queues_.empty()) {
    const auto queue = std::ranges::min_element(queues_, {}, &Queue::start_tag);
    // When few can start, the newest have the most time left for the requests that follow them.
    const auto entry = is_near_minimum() ? std::prev(queue->entries.end()) : queue->entries.begin();
    const std::optional<Grant> grant = try_grant(entry->request.cost);
    if (!grant) break;
    // An office that arrives next shares this request's time, and so precedes this office's next one.
    start_tag_ =
        std::max(start_tag_, queue->start_tag) + grant->cost / static_cast<double>(queues_.size() + 1);
    queue->start_tag += grant->cost;
    take_entry(queue, entry)(grant);
  }
  refuse_expired_requests();
}

void WorkWindow::refuse_expired_requests() {
  const Time now = runtime_.now();
  std::vector<StartTask> expired_tasks;
  for (Queue& queue : queues_) {
    for (Entry& entry : queue.entries) {
      if (now >= entry.expiry) expired_tasks.push_back(std::exchange(entry.task, nullptr));
    }
    waiting_count_ -= std::erase_if(queue.entries, [](const Entry& entry) { return !entry.task; });
  }
  queues_.remove_if([](const Queue& queue) { return queue.entries.empty(); });
  for (const StartTask& task : expired_tasks) task(std::nullopt);
}

std::optional<WorkWindow::Grant> WorkWindow::try_grant(double cost) {
  update_debt();
  const bool is_beyond_latency_limit =
      (active_cost_ + cost) * mean_latency_ >= mean_concurrent_cost_ * divide_durations(kTargetLatency, 1s);
  if (!is_within_minimum(cost) && is_beyond_latency_limit) return std::nullopt;
  if (debt_ > 0 || (!is_within_minimum(cost) && active_cost_ + cost > pressure_limit_)) {
    has_reached_limit_ = true;
    return std::nullopt;
  }
  const bool needs_turn = turn_ != nullptr && is_beyond_latency_limit && cost >= kLargeCost;
  if (needs_turn && !turn_->try_acquire()) return std::nullopt;
  ++active_count_;
  active_cost_ += cost;
  return Grant{runtime_.now(), cost, active_cost_, needs_turn};
}

void WorkWindow::refuse_requests(const std::set<VolumeId>& volumes) {
  for (Queue& queue : queues_) {
    for (Entry& entry : queue.entries) {
      if (std::ranges::any_of(entry.request.volumes, [&](VolumeId id) { return volumes.contains(id); }))
        entry.expiry = runtime_.now();
    }
  }
  refuse_expired_requests();
}

void WorkWindow::release_grant(const Grant& grant, Duration turn_delay) {
  update_debt();
  active_cost_ = --active_count_ == 0 ? 0 : active_cost_ - grant.cost;
  if (grant.holds_turn) turn_->release_after(turn_delay);
}

void WorkWindow::finish_request(const Grant& grant, double real_cost) {
  const Duration latency = runtime_.now() - grant.start_time;
  mean_concurrent_cost_ =
      std::lerp(mean_concurrent_cost_, grant.concurrent_cost - grant.cost + real_cost, kSampleWeight);
  mean_cost_ = std::lerp(mean_cost_, real_cost, kSampleWeight);
  mean_latency_ = std::lerp(mean_latency_, divide_durations(latency, 1s), kSampleWeight);
  has_finished_request_ = true;
  // A write's volumes receive it after the reply, which takes a slow link about as long again.
  release_grant(grant, latency > kTargetLatency ? latency : 0ns);
}

void WorkWindow::update_debt() {
  const Time now = runtime_.now();
  const double seconds = divide_durations(now - std::exchange(debt_time_, now), 1s);
  debt_ = has_minimum_ ? 0 : std::max(0.0, debt_ + (active_cost_ - pressure_limit_) * seconds);
}

void WorkWindow::adjust(double pressure, Duration elapsed) {
  update_debt();
  // A limit that is not reached has not been tested, and grows only to its initial value.
  const bool is_reached = std::exchange(has_reached_limit_, false) || debt_ > 0;
  const double doubling_count = std::max(1 - pressure, -1.0) * divide_durations(elapsed, kDoublingTime);
  // One late sample, as after a pause of the process, at most doubles it.
  double limit = pressure_limit_ * std::exp2(std::min(doubling_count, 1.0));
  if (!is_reached) limit = std::min(limit, std::max(pressure_limit_, kLargeCost));
  pressure_limit_ = std::max(limit, kMinimumShare * mean_cost_);
}

bool WorkWindow::take_excess_flag() {
  const bool was_active = std::exchange(has_finished_request_, false) || active_count_ > 0;
  return was_active && !is_near_minimum();
}

}  // namespace twinstore
