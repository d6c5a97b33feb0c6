#include "admission/admission_controller.h"

#include <algorithm>

namespace twinstore {
namespace {

// Queueing delays at which each class yields. Resynchronization yields before both.
constexpr Duration kReportTarget = 3ms;
constexpr Duration kBatchTarget = 4ms;
constexpr Duration kCounterTarget = 20ms;
constexpr Duration kIdleTarget = 100ms;

// One cost unit is a record operation or this many bytes.
constexpr double kBytesPerUnit = 2048;
constexpr double kCostDecay = 0.98;
constexpr double kMinimumRate = 200;
constexpr double kInitialRate = 10000;
constexpr size_t kMaxDeferrableCount = 32;
// Beside counters, no read starts while this many requests have run for kSlowLatency.
constexpr size_t kMaxSlowCount = 2;
constexpr Duration kSlowLatency = 250ms;
constexpr Duration kDeferrableMargin = 300ms;
constexpr Duration kMaxExpectedLatency = 2s;

// The limit starts so high that the requests which wait out a failover all fit.
constexpr double kMaxCounterLimit = 4096;
// A node always takes this many, so that a wrong delay signal cannot stop the counters.
constexpr double kMinCounterLimit = 32;
// Under congestion the limit lies between the work that the node finishes in these times. A counter is
// therefore refused only if it would take longer than the first.
constexpr Duration kMinCounterLatency = 100ms;
constexpr Duration kMaxCounterLatency = 300ms;
// A backlog has this long to drain before the limit falls below it. Meanwhile it may grow by kBacklogGrowth,
// or by any amount if it began as a stall, as in a failover, or if shedding batch work may yet drain it.
constexpr Duration kCongestionPeriod = 1s;
constexpr double kBacklogGrowth = 1.25;
// Longer than the standing delay takes to show a surge.
constexpr Duration kMinStallDuration = 250ms;
constexpr Duration kStallRecoveryPeriod = 3s;
// A resource is full when it has a standing delay, and counters exceed both this count and this latency.
constexpr Duration kSaturationDelay = 1ms;
constexpr double kMinSaturationCount = 16;
constexpr Duration kSaturationLatency = 25ms;
// A refused commit wastes the reads that came before it, so commits get more room.
constexpr double kCommitHeadroom = 2;
// Room above the limit for offices that use less than their share.
constexpr double kFairShareHeadroom = 2;

constexpr Duration kCounterRetryDelay = 100ms;
constexpr Duration kCongestionRetryDelay = 1s;
// A budget's rate can grow fivefold in this time, so a longer estimate would be wrong.
constexpr Duration kMaxRetryDelay = 1s;

using Seconds = std::chrono::duration<double>;

Duration get_target(WorkClass priority) {
  return priority == WorkClass::kBatch ? kBatchTarget : kReportTarget;
}

}  // namespace

AdmissionController::Ticket::Ticket(AdmissionController& controller, WorkClass priority, std::string office)
    : controller_(controller.self_),
      priority_(priority),
      office_(std::move(office)),
      start_time_(controller.runtime_.now()) {
  ++controller.counts_.at(static_cast<size_t>(priority)).active_count;
  if (priority == WorkClass::kCounter) {
    ++controller.active_by_office_[office_];
  } else {
    controller.deferrable_start_times_.insert(start_time_);
    // A read's cost is known only from its reply. Without an estimate, any number could start at once.
    charged_cost_ = controller.get_counts(priority).mean_cost;
    controller.charge_budget(priority, charged_cost_);
  }
}

AdmissionController::Ticket::~Ticket() {
  const auto self = controller_.lock();
  if (!self) return;
  AdmissionController& controller = **self;
  ClassCounts& counts = controller.counts_[static_cast<size_t>(priority_)];
  --counts.active_count;
  const Duration latency = controller.runtime_.now() - start_time_;
  counts.latencies.add_sample(latency);
  counts.peak_latency = std::max(counts.peak_latency, latency);
  counts.mean_cost += (cost_ - counts.mean_cost) / 8;
  if (priority_ != WorkClass::kCounter) {
    controller.deferrable_start_times_.extract(start_time_);
    controller.charge_budget(priority_, cost_ - charged_cost_);
    return;
  }
  ++controller.finished_count_;
  const auto office = controller.active_by_office_.find(office_);
  if (--office->second == 0) controller.active_by_office_.erase(office);
}

void AdmissionController::Ticket::charge(size_t operation_count, size_t bytes) {
  const auto self = controller_.lock();
  if (!self) return;
  const double cost = static_cast<double>(operation_count) + static_cast<double>(bytes) / kBytesPerUnit;
  (*self)->counts_.at(static_cast<size_t>(priority_)).recent_cost += cost;
  cost_ += cost;
  if (priority_ != WorkClass::kCounter && cost_ > charged_cost_)
    (*self)->charge_budget(priority_, cost_ - std::exchange(charged_cost_, cost_));
}

void AdmissionController::charge_budget(WorkClass priority, double cost) {
  if (load_.has_counter_load()) get_budget(priority).charge(cost);
}

AdmissionController::AdmissionController(AdmissionLaw law, Runtime& runtime, LoadMonitor& load)
    : law_(law),
      runtime_(runtime),
      load_(load),
      batch_budget_(kMinimumRate, kInitialRate),
      report_budget_(kMinimumRate, kInitialRate),
      counter_limit_(kMaxCounterLimit) {}

Result<std::shared_ptr<AdmissionController::Ticket>> AdmissionController::admit(
    const AdmissionRequest& request) {
  const bool is_counter = request.priority == WorkClass::kCounter;
  if (is_counter) load_.record_counter_request();
  ClassCounts& counts = counts_.at(static_cast<size_t>(request.priority));
  Duration wait{};
  if (law_ != AdmissionLaw::kOff)
    wait = is_counter ? get_counter_wait(request) : get_deferrable_wait(request);
  if (wait > 0ns) {
    ++counts.refused_count;
    if (request.priority == WorkClass::kBatch && load_.has_counter_load()) load_.record_batch_refusal();
    // Between one and two times the wait, so that refused clients do not return together.
    const auto wait_ms = static_cast<uint32_t>(std::min(wait, kMaxRetryDelay) / 1ms + 1);
    return tl::unexpected(
        Error{ErrorCode::kResourceExhausted,
              is_counter ? "the cluster is overloaded" : "the cluster is busy with higher-priority work",
              wait_ms + static_cast<uint32_t>(runtime_.generate_random() % wait_ms)});
  }
  ++counts.admitted_count;
  auto ticket = std::make_shared<Ticket>(*this, request.priority, std::string(request.office));
  ticket->charge(1, request.body_bytes);
  return ticket;
}

Duration AdmissionController::get_counter_wait(const AdmissionRequest& request) {
  const auto active_count = static_cast<double>(get_counts(WorkClass::kCounter).active_count);
  const double limit = request.is_commit ? kCommitHeadroom * counter_limit_ : counter_limit_;
  if (active_count < limit) return 0ns;
  // An office at or above the mean is refused first.
  const auto office = active_by_office_.find(absl::string_view(request.office.data(), request.office.size()));
  const double office_count = office == active_by_office_.end() ? 0 : static_cast<double>(office->second);
  if (active_count < kFairShareHeadroom * limit &&
      office_count + 1 <= limit / static_cast<double>(active_by_office_.size() + 1)) {
    return 0ns;
  }
  load_.record_counter_refusal();
  return kCounterRetryDelay;
}

Duration AdmissionController::get_deferrable_wait(const AdmissionRequest& request) {
  if (load_.are_counters_refused()) return kCongestionRetryDelay;
  // A client's last retry has little time left. Running it would turn a clear refusal into a timeout.
  // Beside counters, the request that follows it must also have time to hear a refusal.
  const Duration margin = load_.has_counter_load() ? kDeferrableMargin : 0ns;
  if (request.timeout < margin + std::min(2 * get_counts(request.priority).peak_latency, kMaxExpectedLatency))
    return kCounterRetryDelay;
  // Reports yield to batch work, but not the reverse.
  size_t active_count = get_counts(WorkClass::kBatch).active_count;
  if (request.priority == WorkClass::kReport) active_count += get_counts(WorkClass::kReport).active_count;
  if (active_count >= kMaxDeferrableCount) return kCounterRetryDelay;
  // There is no counter to protect, so only a delay that endangers deadlines is a reason to refuse.
  if (!load_.has_counter_load()) return load_.get_cluster_delay() > kIdleTarget ? kCounterRetryDelay : 0ns;
  // Background reads and locks have queues that the standing delay does not show.
  if (!request.is_commit && deferrable_start_times_.size() >= kMaxSlowCount &&
      runtime_.now() - *std::next(deferrable_start_times_.begin(), kMaxSlowCount - 1) > kSlowLatency) {
    return kSlowLatency;
  }
  if (law_ == AdmissionLaw::kThreshold)
    return load_.get_cluster_delay() > get_target(request.priority) ? kCounterRetryDelay : 0ns;

  RateBudget& budget = get_budget(request.priority);
  const Duration wait = budget.get_wait(runtime_.now());
  const double debt = Seconds(wait).count() * budget.get_rate();
  return request.is_commit && debt <= kCommitHeadroom * get_counts(request.priority).mean_cost ? 0ns : wait;
}

void AdmissionController::adjust() {
  for (const WorkClass priority : {WorkClass::kBatch, WorkClass::kReport}) {
    // Without this refill, the debt of the last request would keep the rate growing until the next one.
    get_budget(priority).get_wait(runtime_.now());
    get_budget(priority).adjust(load_.get_cluster_delay(), get_target(priority));
  }
  adjust_counter_limit();
  for (ClassCounts& counts : counts_) {
    counts.recent_cost *= kCostDecay;
    counts.peak_latency -= counts.peak_latency / 100;
  }
}

bool AdmissionController::is_congested() const {
  return law_ != AdmissionLaw::kOff && load_.get_cluster_delay() > kSaturationDelay &&
         static_cast<double>(get_counts(WorkClass::kCounter).active_count) >
             std::max(kMinSaturationCount, finish_rate_ * Seconds(kSaturationLatency).count());
}

double AdmissionController::get_counter_share() const {
  double total = 0;
  for (const ClassCounts& counts : counts_) total += counts.recent_cost;
  return total < 1 ? 1 : get_counts(WorkClass::kCounter).recent_cost / total;
}

void AdmissionController::adjust_counter_limit() {
  const Time now = runtime_.now();
  const Duration elapsed = std::max<Duration>(now - std::exchange(adjustment_time_, now), 1ms);
  finish_rate_ +=
      (static_cast<double>(std::exchange(finished_count_, 0)) * (Seconds(1) / elapsed) - finish_rate_) / 4;

  const auto count_finished = [&](Duration period) { return finish_rate_ * Seconds(period).count(); };
  const auto active_count = static_cast<double>(get_counts(WorkClass::kCounter).active_count);
  const bool has_delay = load_.get_cluster_delay() > kCounterTarget;
  if (!has_delay || active_count <= count_finished(kMaxCounterLatency)) uncongested_time_ = now;
  if (has_delay || active_count <= std::max(kMinCounterLimit, count_finished(kMaxCounterLatency)))
    unstalled_time_ = now;
  if (now - unstalled_time_ >= kMinStallDuration) stall_time_ = now;
  if (!has_delay) {
    counter_limit_ *= 1.05;
  } else if (active_count >= kMinCounterLimit &&
             (load_.are_counters_refused() || now - uncongested_time_ >= kCongestionPeriod)) {
    // A node that holds fewer requests is not the cause, and keeps room for those of a failover.
    counter_limit_ =
        std::min(0.9 * std::min(counter_limit_, active_count), count_finished(kMaxCounterLatency));
  } else if (uncongested_time_ != now && active_count >= kMinCounterLimit &&
             now - stall_time_ > kStallRecoveryPeriod && !load_.is_batch_work_refused()) {
    counter_limit_ = std::min(counter_limit_, kBacklogGrowth * active_count);
  }
  counter_limit_ = std::clamp(std::max(counter_limit_, count_finished(kMinCounterLatency)), kMinCounterLimit,
                              kMaxCounterLimit);
}

}  // namespace twinstore
