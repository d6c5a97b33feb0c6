#include "admission/admission_controller.h"

#include <algorithm>

namespace twinstore {
namespace {

// Queueing delays at which each class yields.
constexpr Duration kReportTarget = 3ms;
constexpr Duration kBatchTarget = 4ms;
constexpr Duration kCounterTarget = 20ms;

// One cost unit is a record operation or this many bytes.
constexpr double kBytesPerUnit = 2048;
constexpr double kCostDecay = 0.98;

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
// A budget's rate can double in this time, so a longer estimate would be wrong.
constexpr Duration kMaxRetryDelay = 1s;

using Seconds = std::chrono::duration<double>;

}  // namespace

AdmissionController::Ticket::Ticket(AdmissionController& controller, const AdmissionRequest& request)
    : controller_(controller.self_),
      queue_(controller.find_queue(request.priority)),
      priority_(request.priority),
      is_commit_(request.is_commit),
      office_(request.office),
      arrival_time_(controller.runtime_.now()),
      deadline_(request.deadline) {
  ++controller.counts_.at(static_cast<size_t>(priority_)).active_count;
  if (!is_paced()) ++controller.counts_.at(static_cast<size_t>(priority_)).admitted_count;
  if (priority_ == WorkClass::kCounter) ++controller.active_by_office_[office_];
  charge(1, request.body_bytes);
}

AdmissionController::Ticket::~Ticket() {
  const auto self = controller_.lock();
  if (!self) return;
  AdmissionController& controller = **self;
  ClassCounts& counts = controller.counts_[static_cast<size_t>(priority_)];
  --counts.active_count;
  if (is_paced() && !start_time_) return;
  const Time now = controller.runtime_.now();
  counts.latencies.add_sample(now - arrival_time_);
  counts.recent_cost += cost_;
  if (start_time_) {
    queue_->finish_request(charged_cost_, cost_, now - *start_time_);
    controller.runtime_.post([weak_self = controller_] {
      if (const auto later_self = weak_self.lock()) (*later_self)->start_deferrable_requests();
    });
  }
  if (priority_ != WorkClass::kCounter) return;
  ++controller.finished_count_;
  const auto office = controller.active_by_office_.find(office_);
  if (--office->second == 0) controller.active_by_office_.erase(office);
}

void AdmissionController::Ticket::wait_for_start(Completion<> done) {
  const auto self = controller_.lock();
  if (!self) return;
  AdmissionController& controller = **self;
  queue_->push_request(is_commit_, deadline_, [this, &controller, done = std::move(done)](bool is_expired) {
    if (is_expired) return done(controller.refuse_request(priority_, DeferrableQueue::kMaxWait));
    ++controller.counts_.at(static_cast<size_t>(priority_)).admitted_count;
    start_time_ = controller.runtime_.now();
    charge_queue(std::max(cost_, queue_->get_mean_cost()));
    done({});
  });
  controller.start_deferrable_requests();
}

void AdmissionController::Ticket::charge(size_t operation_count, size_t bytes) {
  cost_ += static_cast<double>(operation_count) + static_cast<double>(bytes) / kBytesPerUnit;
  if (start_time_ && !controller_.expired()) charge_queue(cost_);
}

void AdmissionController::Ticket::record_reply(const Error* error) {
  const auto self = controller_.lock();
  // A request that expired in its queue is already counted as refused.
  if (!self || (is_paced() && !start_time_)) return;
  ClassCounts& counts = (*self)->counts_.at(static_cast<size_t>(priority_));
  if (error == nullptr) return static_cast<void>(++counts.succeeded_count);
  switch (error->code) {
    case ErrorCode::kResourceExhausted:
      ++counts.refused_count;
      break;
    case ErrorCode::kUnavailable:
    case ErrorCode::kDeadlineExceeded:
    case ErrorCode::kDataLoss:
    case ErrorCode::kInternal:
    case ErrorCode::kUnknown:
      ++counts.failed_count;
      break;
    default:
      ++counts.client_error_count;
  }
}

void AdmissionController::Ticket::charge_queue(double total_cost) {
  if (total_cost > charged_cost_) queue_->charge(total_cost - std::exchange(charged_cost_, total_cost));
}

AdmissionController::AdmissionController(AdmissionLaw law, Runtime& runtime, LoadMonitor& load)
    : law_(law),
      runtime_(runtime),
      load_(load),
      batch_queue_(law, kBatchTarget, runtime, load),
      report_queue_(law, kReportTarget, runtime, load),
      counter_limit_(kMaxCounterLimit) {}

DeferrableQueue* AdmissionController::find_queue(WorkClass priority) {
  if (law_ == AdmissionLaw::kOff || priority == WorkClass::kCounter) return nullptr;
  return priority == WorkClass::kBatch ? &batch_queue_ : &report_queue_;
}

Result<std::shared_ptr<AdmissionController::Ticket>> AdmissionController::admit(
    const AdmissionRequest& request) {
  if (request.priority == WorkClass::kCounter) load_.record_counter_request();
  Duration wait{};
  if (DeferrableQueue* queue = find_queue(request.priority)) {
    wait = queue->get_retry_delay(request.is_commit, request.deadline);
  } else if (law_ != AdmissionLaw::kOff) {
    wait = get_counter_wait(request);
  }
  if (wait > 0ns) return refuse_request(request.priority, wait);
  return std::make_shared<Ticket>(*this, request);
}

tl::unexpected<Error> AdmissionController::refuse_request(WorkClass priority, Duration wait) {
  ++counts_.at(static_cast<size_t>(priority)).refused_count;
  if (priority == WorkClass::kBatch && load_.has_counter_load()) load_.record_batch_refusal();
  // Between one and two times the wait, so that refused clients do not return together.
  const auto wait_ms = static_cast<uint32_t>(std::min(wait, kMaxRetryDelay) / 1ms + 1);
  return tl::unexpected(Error{ErrorCode::kResourceExhausted,
                              priority == WorkClass::kCounter
                                  ? "the cluster is overloaded"
                                  : "the cluster is busy with higher-priority work",
                              wait_ms + static_cast<uint32_t>(runtime_.generate_random() % wait_ms)});
}

void AdmissionController::start_deferrable_requests() {
  batch_queue_.start_requests(is_congested());
  report_queue_.start_requests(is_congested());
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

void AdmissionController::adjust() {
  batch_queue_.adjust();
  report_queue_.adjust();
  adjust_counter_limit();
  for (ClassCounts& counts : counts_) counts.recent_cost *= kCostDecay;
  start_deferrable_requests();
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
  const bool can_shed = load_.is_batch_work_refused() || get_counts(WorkClass::kBatch).active_count > 0;
  if (!has_delay) {
    counter_limit_ *= 1.05;
  } else if (active_count >= kMinCounterLimit &&
             (load_.are_counters_refused() || now - uncongested_time_ >= kCongestionPeriod)) {
    // A node that holds fewer requests is not the cause, and keeps room for those of a failover.
    counter_limit_ =
        std::min(0.9 * std::min(counter_limit_, active_count), count_finished(kMaxCounterLatency));
  } else if (uncongested_time_ != now && active_count >= kMinCounterLimit &&
             now - stall_time_ > kStallRecoveryPeriod && !can_shed) {
    counter_limit_ = std::min(counter_limit_, kBacklogGrowth * active_count);
  }
  counter_limit_ = std::clamp(std::max(counter_limit_, count_finished(kMinCounterLatency)), kMinCounterLimit,
                              kMaxCounterLimit);
}

}  // namespace twinstore
