#include "admission/admission_controller.h"

#include <algorithm>

#include "cluster/counter_service.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// One cost unit is a record operation, a volume that a scan reads, or this many bytes.
constexpr double kBytesPerUnit = 2048;
// The compaction debt at which the pressure on writes is 1. Counters would show it only once writes stall.
constexpr double kMaxCompactionDebt = 0.6;
constexpr Duration kCounterRetryDelay = 100ms;
// A volume's stall may outlast the transfer that caused it by this long: buffers drain, and heartbeats
// arrive.
constexpr Duration kTransferDrainTime = 500ms;

}  // namespace

AdmissionController::Ticket::Ticket(AdmissionController& controller, const AdmissionRequest& request)
    : controller_(controller.self_),
      priority_(request.priority),
      is_commit_(request.is_commit),
      office_(request.office),
      arrival_time_(controller.runtime_.now()),
      deadline_(request.deadline),
      is_within_counter_limit_(controller.is_enabled_ && priority_ == WorkClass::kCounter) {
  ++controller.get_class(priority_).counts.active_count;
}

AdmissionController::Ticket::~Ticket() {
  const auto self = controller_.lock();
  if (!self) return;
  AdmissionController& controller = **self;
  ClassState& state = controller.get_class(priority_);
  --state.counts.active_count;
  if (is_within_counter_limit_) controller.counter_limit_.remove_request(office_);
  if (is_running_counter_ && !is_blocked_) controller.add_running_counters(-1);
  if (position_) controller.started_tickets_.erase(*position_);
  if (controller.is_enabled_ && !is_running_counter_ && !position_) return;
  state.counts.latencies.add_sample(controller.runtime_.now() - arrival_time_);
  state.counts.recent_cost += cost_;
  if (!grant_) return;
  get_window(controller).finish_request(*grant_, cost_);
  controller.runtime_.post(controller.make_start_task(priority_));
}

WorkWindow& AdmissionController::Ticket::get_window(AdmissionController& controller) const {
  ClassState& state = controller.get_class(priority_);
  return is_blocked_ ? state.blocked : state.get_window(is_commit_);
}

void AdmissionController::Ticket::charge(size_t operation_count, size_t bytes) {
  cost_ += static_cast<double>(operation_count) + static_cast<double>(bytes) / kBytesPerUnit;
}

void AdmissionController::Ticket::record_upload_stall() {
  const auto self = controller_.lock();
  if (!self || !std::exchange(is_within_counter_limit_, false)) return;
  is_upload_stalled_ = true;
  (*self)->counter_limit_.cancel_request(office_);
}

void AdmissionController::Ticket::wait_for_start(Completion<> done) {
  const auto self = controller_.lock();
  if (!self) return;
  AdmissionController& controller = **self;
  ClassState& state = controller.get_class(priority_);
  if (is_upload_stalled_) {
    is_within_counter_limit_ = controller.counter_limit_.try_add_request(office_, is_commit_);
    if (!is_within_counter_limit_) return done(tl::unexpected(controller.make_refusal(priority_)));
  }
  is_running_counter_ = is_within_counter_limit_ && cost_ < WorkWindow::kLargeCost;
  if (is_running_counter_ && !is_blocked_) controller.add_running_counters(1);
  if (is_running_counter_ || !controller.is_enabled_) {
    ++state.counts.admitted_count;
    return done({});
  }
  if (std::exchange(is_within_counter_limit_, false)) controller.counter_limit_.remove_request(office_);
  if (list_volumes_) volumes_ = std::exchange(list_volumes_, nullptr)();
  WorkWindow& window = get_window(controller);
  // A read's bytes are known only from its reply.
  const WorkClass priority = priority_;
  const Duration max_wait = window.push_request(
      is_commit_ ? cost_ : std::max(cost_, window.get_mean_cost()), deadline_, volumes_,
      [this, &controller, &state, done = std::move(done)](std::optional<WorkWindow::Grant> grant) {
        if (!grant) return done(tl::unexpected(controller.make_refusal(priority_)));
        ++state.counts.admitted_count;
        grant_ = grant;
        position_ = controller.started_tickets_.insert(controller.started_tickets_.end(), this);
        done({});
      });
  if (!controller.backlogged_volumes_.empty()) state.writes.refuse_requests(controller.backlogged_volumes_);
  controller.start_waiting_requests(priority);
  // Other requests are refused at the next adjustment, still well before their deadline.
  if (max_wait < kLoadSampleInterval)
    controller.runtime_.schedule(max_wait, controller.make_start_task(priority));
}

void AdmissionController::Ticket::record_reply(const Error* error) {
  const auto self = controller_.lock();
  if (!self) return;
  ClassCounts& counts = (*self)->get_class(priority_).counts;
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
      if (deadline_ - arrival_time_ < kMinCounterTimeout) {
        ++counts.short_timeout_failed_count;
        counts.short_timeout_office = office_;
      }
      break;
    default:
      ++counts.client_error_count;
  }
}

AdmissionController::AdmissionController(AdmissionLaw law, Runtime& runtime, LoadMonitor& load)
    : is_enabled_(law != AdmissionLaw::kOff),
      runtime_(runtime),
      load_(load),
      counter_limit_(runtime, load),
      turn_(runtime, load),
      classes_{{{runtime, nullptr}, {runtime, &turn_}, {runtime, &turn_}}} {}

Result<std::shared_ptr<AdmissionController::Ticket>> AdmissionController::admit(
    const AdmissionRequest& request) {
  ClassState& state = get_class(request.priority);
  if (is_enabled_ &&
      (request.priority == WorkClass::kCounter
           ? !counter_limit_.try_add_request(std::string(request.office), request.is_commit)
           : load_.are_counters_refused() || state.get_window(request.is_commit).is_queue_full())) {
    ++state.counts.refused_count;
    return tl::unexpected(make_refusal(request.priority));
  }
  return std::make_shared<Ticket>(*this, request);
}

Error AdmissionController::make_refusal(WorkClass priority) {
  const bool is_counter = priority == WorkClass::kCounter;
  const auto delay_ms = static_cast<uint32_t>((is_counter ? kCounterRetryDelay : kTargetLatency) / 1ms);
  // Between one and two times the delay, so that refused clients do not return together.
  return {ErrorCode::kResourceExhausted,
          is_counter ? "the cluster is overloaded" : "the cluster is busy with higher-priority work",
          delay_ms + static_cast<uint32_t>(runtime_.generate_random() % delay_ms)};
}

void AdmissionController::start_waiting_requests(WorkClass priority) {
  ClassState& state = get_class(priority);
  const bool is_paused = load_.are_counters_refused();
  state.writes.start_requests(is_paused);
  state.reads.start_requests(is_paused);
  state.blocked.start_requests(is_paused);
}

Task AdmissionController::make_start_task(WorkClass priority) const {
  return [weak_self = std::weak_ptr(self_), priority] {
    if (const auto self = weak_self.lock()) (*self)->start_waiting_requests(priority);
  };
}

void AdmissionController::add_running_counters(int count) {
  const Time now = runtime_.now();
  counter_time_ += running_counter_count_ * (now - std::exchange(counter_change_time_, now));
  running_counter_count_ += count;
  started_counter_count_ += std::max(count, 0);
}

void AdmissionController::release_stalled_writes() {
  if (load_.get_live_traffic().has_link_backlog || load_.has_disk_stall())
    transfer_end_time_ = runtime_.now() + kTransferDrainTime;
  // A large entry on a slow link or disk also stalls its volume. More commits would prolong that stall.
  const bool is_transferring = runtime_.now() < transfer_end_time_;
  backlogged_volumes_.clear();
  const std::set<VolumeId> stalled_volumes = load_.list_stalled_volumes();
  if (stalled_volumes.empty()) return;
  for (Ticket* ticket : started_tickets_) {
    // A stalled volume takes commits without delay until its credit is used up.
    if (ticket->is_blocked_ ||
        (ticket->grant_ && (is_transferring || runtime_.now() - ticket->grant_->start_time < kTargetLatency)))
      continue;
    for (const VolumeId volume : ticket->volumes_) {
      if (!stalled_volumes.contains(volume)) continue;
      backlogged_volumes_.insert(volume);
      if (const auto grant = std::exchange(ticket->grant_, std::nullopt))
        ticket->get_window(*this).release_grant(*grant);
    }
  }
  for (ClassState& state : classes_) state.writes.refuse_requests(backlogged_volumes_);
}

void AdmissionController::adjust(Duration elapsed) {
  if (elapsed <= 0ns) return;
  counter_limit_.adjust(elapsed);
  release_stalled_writes();
  turn_.adjust();
  bool exceeds_minimum_share = false;
  // A window yields to those before it, so also reads to the commits without which they would be wasted.
  double queue_pressure = 0;
  const double compaction_pressure = load_.get_compaction_debt() / kMaxCompactionDebt;
  for (const WorkClass priority : {WorkClass::kCounter, WorkClass::kBatch, WorkClass::kReport}) {
    ClassState& state = get_class(priority);
    const double pressure = std::max(load_.get_pressure(priority), queue_pressure);
    const double higher_queue_pressure = queue_pressure;
    state.writes.adjust(std::max(pressure, compaction_pressure), elapsed);
    queue_pressure = std::max(queue_pressure, state.writes.get_queue_pressure());
    state.reads.adjust(std::max(pressure, queue_pressure), elapsed);
    queue_pressure = std::max(queue_pressure, state.reads.get_queue_pressure());
    state.blocked.adjust(pressure, elapsed);
    if (priority == WorkClass::kBatch)
      load_.get_own_load().set_is_shedding_batch_work(queue_pressure > 1 && state.reads.is_near_minimum() &&
                                                      load_.get_pressure(priority) > 0);
    // Reports yield to compactions only to keep a write stall away from counters.
    if (priority == WorkClass::kBatch && compaction_pressure >= 1 && load_.get_pressure(priority) == 0)
      queue_pressure = higher_queue_pressure;
    for (WorkWindow* window : {&state.reads, &state.writes})
      exceeds_minimum_share |= window->take_excess_flag();
    update_average(state.counts.recent_cost, 0, elapsed, kSlowTimeConstant);
    start_waiting_requests(priority);
  }
  add_running_counters(0);
  wire::NodeLoad& own_load = load_.get_own_load();
  own_load.set_exceeds_minimum_share(exceeds_minimum_share);
  own_load.set_active_counter_count(
      static_cast<float>(divide_durations(std::exchange(counter_time_, {}), elapsed)));
  own_load.set_counters_per_second(
      static_cast<float>(std::exchange(started_counter_count_, 0) * divide_durations(1s, elapsed)));
}

double AdmissionController::get_counter_share() const {
  double total = 0;
  for (const ClassState& state : classes_) total += state.counts.recent_cost;
  return total < 1 ? 1 : get_counts(WorkClass::kCounter).recent_cost / total;
}

}  // namespace twinstore
