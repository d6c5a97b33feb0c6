#include "admission/counter_window.h"

#include <algorithm>

#include "common/admission_times.h"
#include "common/check.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

constexpr size_t kMaxQueueLength = 8192;
constexpr size_t kMaxResourceQueueLength = 1024;
// A request starts with at least its timeout divided by this left.
constexpr int kMarginDivisor = 4;
// A request is overtaken by one that starts this much later and succeeds first.
constexpr Duration kOvertakingDelay = 100ms;
// The period of the ResourceLimits exceeds the unloaded latency by this much.
constexpr Duration kMaxResourceDelay = 500ms;
static_assert(kOvertakingDelay < kMaxResourceDelay);

}  // namespace

Duration CounterWindow::get_longest_wait() const {
  return queue_.empty() ? 0ns : runtime_.now() - queue_.front().arrival_time;
}

size_t CounterWindow::count_competing_requests(std::string_view office) const {
  const auto own = counts_by_office_.find(absl::string_view(office.data(), office.size()));
  if (own == counts_by_office_.end()) return counts_by_office_.size();
  size_t total_count = 0;
  for (const auto& [name, count] : counts_by_office_) total_count += std::min(count, own->second + 1);
  return total_count;
}

bool CounterWindow::check_overload(std::string_view office, double window_count, double expected_count) {
  backlog_.record_check();
  const auto count = static_cast<double>(active_count_ + queue_.size());
  if (count == 0 || backlog_.get_stage(runtime_.get_task_time()) != LoadStage::kOverloaded) return false;
  // Refusals use the CPU too, and lower the limit. The queue's bound must not follow, or more would be
  // refused.
  const double usual_count =
      std::max(limit_.get_limit(), backlog_.get_usual_rate() * divide_durations(limit_.get_target(), 1s));
  // The expected requests are taken to come from the same offices as the present ones.
  const double max_count =
      (limit_.get_limit() + window_count * usual_count) * count / (count + expected_count);
  if (count < max_count || static_cast<double>(count_competing_requests(office)) < max_count) return false;
  backlog_.record_refusal(runtime_.now());
  return true;
}

void CounterWindow::push_request(std::string_view office, Time deadline, ResourceList resources,
                                 StartTask task) {
  const Time now = runtime_.now();
  const bool is_overloaded = backlog_.get_stage(now) == LoadStage::kOverloaded;
  // In an overload, a refusal is better than an unknown outcome.
  const Duration margin =
      std::max((deadline - now) / kMarginDivisor, is_overloaded ? 2 * limit_.get_target() : 0ns);
  const Time expiry = deadline - margin;
  if (queue_.size() >= kMaxQueueLength) backlog_.record_refusal(now);
  if (queue_.size() >= kMaxQueueLength || (expiry < now && is_overloaded)) return task(std::nullopt);
  ++counts_by_office_[absl::string_view(office.data(), office.size())];
  Entry entry{office, now, expiry, std::move(resources), std::move(task)};
  const bool can_start = queue_.empty() && has_room();
  // The next adjustment may come after such a deadline.
  if (margin < 2 * kLoadSampleInterval && (!can_start || resources_.find_full_resource(entry.resources, now)))
    runtime_.schedule(std::max(expiry - now, 0ns), lifetime_.bind([this] { refuse_expired_requests(); }));
  if (can_start) return start_request(std::move(entry));
  TWINSTORE_PROBE("admission.queue_counter");
  queue_.push_back(std::move(entry));
  start_waiting_requests();
}

void CounterWindow::start_request(Entry entry) {
  const Time now = runtime_.now();
  if (const std::optional<ResourceId> full = resources_.find_full_resource(entry.resources, now)) {
    TWINSTORE_PROBE("admission.wait_for_resource");
    Queue& queue = resource_queues_[*full];
    if (queue.size() < kMaxResourceQueueLength) return queue.push_back(std::move(entry));
    remove_request(entry.office);
    return entry.task(std::nullopt);
  }
  latest_start_time_ = now;
  resources_.start_request(entry.resources, now);
  const bool was_starting = std::exchange(is_starting_, true);
  entry.task(
      active_requests_.insert(active_requests_.end(), {{now, ++active_count_}, std::move(entry.resources)}));
  is_starting_ = was_starting;
}

void CounterWindow::remove_request(std::string_view office) {
  const auto entry = counts_by_office_.find(absl::string_view(office.data(), office.size()));
  if (--entry->second == 0) counts_by_office_.erase(entry);
}

void CounterWindow::start_waiting_requests() {
  // Nothing refuses new requests for a resource, so in order of arrival each would start with little time
  // left.
  for (auto& [resource, queue] : resource_queues_) {
    while (!queue.empty() && has_room() && resources_.has_room(resource, runtime_.now())) {
      Entry entry = std::move(queue.back());
      queue.pop_back();
      start_request(std::move(entry));
    }
  }
  while (!queue_.empty() && has_room()) {
    Entry entry = std::move(queue_.front());
    queue_.pop_front();
    start_request(std::move(entry));
  }
}

void CounterWindow::refuse_expired_requests() {
  const Time now = runtime_.now();
  std::vector<StartTask> tasks;
  const auto take_expired_tasks = [&](Queue& queue) {
    for (Entry& entry : queue) {
      if (now < entry.expiry) continue;
      // The expiry of a short timeout shows no overload.
      if (&queue == &queue_ && now - entry.arrival_time > kTargetLatency) backlog_.record_refusal(now);
      remove_request(entry.office);
      tasks.push_back(std::exchange(entry.task, nullptr));
    }
    std::erase_if(queue, [](const Entry& entry) { return !entry.task; });
  };
  take_expired_tasks(queue_);
  for (auto& [resource, queue] : resource_queues_) take_expired_tasks(queue);
  std::erase_if(resource_queues_, [](const auto& entry) { return entry.second.empty(); });
  for (const StartTask& task : tasks) task(std::nullopt);
}

bool CounterWindow::is_overtaken(const ActiveRequest& request) const {
  return request.has_left_window || passed_start_time_ > request.sample.start_time + kOvertakingDelay;
}

void CounterWindow::finish_request(std::string_view office, Grant grant, bool has_succeeded,
                                   Duration lock_wait) {
  const Time now = runtime_.now();
  LatencyLimit::Sample sample = grant->sample;
  sample.lock_wait = lock_wait;
  const bool was_overtaken = is_overtaken(*grant);
  if (!grant->has_left_window) {
    TWINSTORE_CHECK(active_count_ > 0);
    --active_count_;
    ++finished_count_;
  }
  resources_.finish_request(grant->resources, sample.start_time, has_succeeded);
  resources_.record_lock_wait(grant->resources, lock_wait, now);
  active_requests_.erase(grant);
  remove_request(office);
  if (is_starting_) return;
  if (!was_overtaken && (has_succeeded || now - sample.start_time - lock_wait > limit_.get_target()))
    limit_.add_sample(sample, now);
  if (has_succeeded) {
    std::shift_left(succeeded_start_times_.begin(), succeeded_start_times_.end(), 1);
    succeeded_start_times_.back() = sample.start_time;
    passed_start_time_ = std::max(passed_start_time_, std::ranges::min(succeeded_start_times_));
  }
  if ((queue_.empty() && resource_queues_.empty()) || std::exchange(is_start_posted_, true)) return;
  runtime_.post(lifetime_.bind([this] {
    is_start_posted_ = false;
    start_waiting_requests();
  }));
}

void CounterWindow::release_overtaken_requests(Duration elapsed) {
  const Duration period = limit_.get_unloaded_latency() + kMaxResourceDelay;
  const Time now = runtime_.now();
  resources_.adjust(elapsed, period, std::max(limit_.get_unloaded_latency(), limit_.get_mean_latency()), now);
  for (const auto& [resource, queue] : resource_queues_) resources_.keep_limit(resource, now);
  for (ActiveRequest& request : active_requests_) {
    if (!is_overtaken(request)) break;
    if (!std::exchange(request.has_left_window, true)) {
      TWINSTORE_PROBE("admission.release_overtaken_request");
      --active_count_;
      ++finished_count_;
    }
    if (now - request.sample.start_time > period)
      resources_.add_late_request(request.resources, request.sample.start_time + kOvertakingDelay);
  }
}

void CounterWindow::adjust(Duration elapsed, const ClusterState& cluster) {
  const Time now = runtime_.now();
  const LoadStage stage = backlog_.get_stage(now);
  limit_.adjust({.elapsed = elapsed,
                 .has_waiting_requests = !queue_.empty(),
                 .stage = stage,
                 .is_any_node_overloaded = cluster.is_overloaded,
                 .usual_rate = backlog_.get_usual_rate(),
                 .shared_latency = cluster.unloaded_latency,
                 .wall_micros = runtime_.get_wall_micros()},
                now);
  refuse_expired_requests();
  release_overtaken_requests(elapsed);
  for (const NodeId node : cluster.blocked_nodes) resources_.block_resource(node);
  start_waiting_requests();
  backlog_.add_sample({.elapsed = elapsed,
                       .queue_length = queue_.size(),
                       .active_count = active_count_,
                       .finished_count = std::exchange(finished_count_, 0),
                       .limit = limit_.get_limit(),
                       .latency = limit_.get_mean_latency(),
                       .loop = runtime_.get_load(),
                       .is_surge = cluster.is_surge,
                       .has_disk_or_link_backlog = cluster.has_disk_or_link_backlog});
  // The requests in progress may all wait for a fault that others would not meet. If this one finishes soon,
  // it raises the limit.
  if (queue_.empty() || stage >= LoadStage::kSaturated || now < latest_start_time_ + kOvertakingDelay) return;
  TWINSTORE_PROBE("admission.probe_stalled_window");
  Entry entry = std::move(queue_.back());
  queue_.pop_back();
  start_request(std::move(entry));
}

}  // namespace twinstore
