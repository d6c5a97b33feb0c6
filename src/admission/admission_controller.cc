#include "admission/admission_controller.h"

#include <algorithm>

#include "cluster/counter_service.h"
#include "common/batching_interval.h"
#include "common/moving_average.h"

namespace twinstore {
namespace {

// One cost unit is a record operation, a volume that a scan reads, or this many bytes.
constexpr double kBytesPerUnit = 2048;
// The compaction debt at which the pressure on writes is 1. Counters would show it only once writes stall.
constexpr double kMaxCompactionDebt = 0.6;
// A counter's retry delay grows while more than this share of the requests is refused. Clients that each send
// too few requests to throttle themselves then retry less often.
constexpr double kMaxRefusedShare = 1.0 / 3;
constexpr Duration kMinRetryDelay = 100ms;
constexpr Duration kMaxRetryDelay = 500ms;
// In an overload, the queue at which reads and commits are refused, as a multiple of the window. Commits have
// room for the transactions whose reads were admitted before the queue reached the lower length. A refused
// commit returns with its body, and a waiting one costs nothing.
constexpr double kReadQueueWindowCount = 0.5;
constexpr double kCommitQueueWindowCount = 8;
// While reads are not refused for them.
constexpr double kLoneCommitQueueWindowCount = 2;
// Below both of these, and while the loop does not batch, reads take nothing that commits wait for.
constexpr Duration kMaxIdleLoopDelay = 5ms;
constexpr Duration kMaxIdleReadLatency = 50ms;
// Further ones of a request are ignored.
constexpr size_t kMaxResourceCount = 32;
// Also bounds the requests that need no window, because they wait for a stopped volume.
constexpr size_t kMaxCounterCount = 16384;
// A window grows to fit a burst within a few latencies.
constexpr Duration kMaxBurstWait = 25ms;
// Fewer counters do not stop the background work that keeps an event loop busy.
constexpr int kMinLoopWaitCount = 4;
// A volume's stall may outlast the transfer that caused it by this long: buffers drain, and heartbeats
// arrive.
constexpr Duration kTransferDrainTime = 500ms;

// The windows of one class shrink together on all nodes, so a surplus among batch work would slow all of
// that.
// A lone office, which may be a gateway of many, must not yield to batch work.
WorkClass choose_window_class(WorkClass priority, const OfficeShares::Claim& claim) {
  return claim.is_surplus && !claim.is_alone ? WorkClass::kReport : priority;
}

}  // namespace

AdmissionController::Ticket::Ticket(AdmissionController& controller, const AdmissionRequest& request,
                                    OfficeShares::Claim claim)
    : controller_(controller.self_),
      priority_(request.priority),
      window_class_(choose_window_class(request.priority, claim)),
      kind_(request.kind),
      office_(request.office),
      is_office_named_(request.is_office_named),
      claim_(claim),
      arrival_time_(controller.runtime_.now()),
      deadline_(request.deadline) {
  ++controller.get_class(priority_).counts.active_count;
}

void AdmissionController::Ticket::release() {
  const auto self = controller_.lock();
  if (!self || std::exchange(is_released_, true)) return;
  AdmissionController& controller = **self;
  ClassState& state = controller.get_class(priority_);
  --state.counts.active_count;
  if (is_running_counter_) controller.add_running_counters(-1);
  if (claim_.office != nullptr)
    controller.office_shares_.remove_claim(claim_, has_succeeded_ ? std::optional(cost_) : std::nullopt);
  if (!is_started_) return;
  if (counter_grant_) {
    controller.get_counter_window(counter_kind_)
        .finish_request(office_, *counter_grant_, has_succeeded_, lock_wait_);
  }
  if (position_) controller.started_tickets_.erase(*position_);
  state.counts.latencies.add_sample(controller.runtime_.now() - arrival_time_);
  state.counts.recent_cost += cost_;
  if (priority_ != WorkClass::kCounter)
    controller.background_costs_[is_commit() ? 1 : 0].unsampled_cost += cost_;
  if (!grant_) return;
  get_window(controller).finish_request(*grant_, cost_);
  controller.runtime_.post(controller.make_start_task(window_class_));
}

WorkWindow& AdmissionController::Ticket::get_window(AdmissionController& controller) const {
  ClassState& state = controller.get_class(window_class_);
  return is_blocked_ ? state.blocked : state.get_window(is_commit());
}

void AdmissionController::Ticket::charge(size_t operation_count, size_t bytes) {
  cost_ += static_cast<double>(operation_count) + static_cast<double>(bytes) / kBytesPerUnit;
}

void AdmissionController::Ticket::add_resource(ResourceId resource) {
  if (resources_.size() < kMaxResourceCount && std::ranges::count(resources_, resource) == 0)
    resources_.push_back(resource);
}

void AdmissionController::Ticket::wait_for_start(Completion<> done) {
  const auto self = controller_.lock();
  if (!self) return;
  AdmissionController& controller = **self;
  if (claim_.office != nullptr) controller.office_shares_.start_request(claim_, cost_);
  const bool is_small_counter = priority_ == WorkClass::kCounter && cost_ < WorkWindow::kLargeCost;
  if (controller.is_enabled_ && !is_small_counter) return wait_for_work_window(controller, std::move(done));
  if (controller.is_enabled_ && !is_blocked_) return wait_for_counter_window(controller, std::move(done));
  record_start(controller);
  done({});
}

void AdmissionController::Ticket::record_start(AdmissionController& controller) {
  is_started_ = true;
  ++controller.get_class(priority_).counts.admitted_count;
}

void AdmissionController::Ticket::wait_for_counter_window(AdmissionController& controller,
                                                          Completion<> done) {
  is_running_counter_ = !claim_.is_flooding;
  if (is_running_counter_) controller.add_running_counters(1);
  controller.get_counter_window(counter_kind_)
      .push_request(office_, deadline_, std::move(resources_),
                    [this, &controller, done = std::move(done)](std::optional<CounterWindow::Grant> grant) {
                      if (!grant) return done(tl::unexpected(controller.make_refusal(priority_, claim_)));
                      counter_grant_ = grant;
                      record_start(controller);
                      done({});
                    });
}

void AdmissionController::Ticket::wait_for_work_window(AdmissionController& controller, Completion<> done) {
  ClassState& state = controller.get_class(window_class_);
  if (list_volumes_) volumes_ = std::exchange(list_volumes_, nullptr)();
  WorkWindow& window = get_window(controller);
  // A read's bytes are known only from its reply.
  const WorkClass priority = window_class_;
  const Duration max_wait = window.push_request(
      {.office = office_,
       .is_flooding = claim_.is_flooding,
       .cost = is_commit() ? cost_ : std::max(cost_, window.get_mean_cost()),
       .deadline = deadline_,
       .volumes = volumes_},
      [this, &controller, done = std::move(done)](std::optional<WorkWindow::Grant> grant) {
        if (!grant) return done(tl::unexpected(controller.make_refusal(priority_, claim_)));
        record_start(controller);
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
  has_succeeded_ = error == nullptr;
  if (has_succeeded_) return static_cast<void>(++counts.succeeded_count);
  // The failure of such a request says nothing about the load. A scan that misses its deadline gets a busy
  // reply.
  const bool has_short_timeout = deadline_ - arrival_time_ < kMinCounterTimeout;
  const bool is_late = is_started_ && has_short_timeout && error->code == ErrorCode::kResourceExhausted;
  switch (is_late ? ErrorCode::kDeadlineExceeded : error->code) {
    case ErrorCode::kResourceExhausted:
      ++counts.refused_count;
      if (priority_ == WorkClass::kCounter && !is_commit() && !is_blocked_ && !has_short_timeout &&
          !claim_.is_flooding && (is_started_ || !is_running_counter_))
        (*self)->record_busy_read(*this);
      break;
    case ErrorCode::kUnavailable:
    case ErrorCode::kDeadlineExceeded:
    case ErrorCode::kDataLoss:
    case ErrorCode::kInternal:
    case ErrorCode::kUnknown:
      ++counts.failed_count;
      if (has_short_timeout) {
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
      counter_windows_{CounterWindow(runtime), CounterWindow(runtime), CounterWindow(runtime)},
      retry_delay_(kMinRetryDelay),
      turn_(runtime, load),
      classes_{{{runtime, nullptr}, {runtime, &turn_}, {runtime, &turn_}}} {}

void AdmissionController::record_busy_read(const Ticket& ticket) {
  const Time now = runtime_.now();
  // One office alone may have exceeded its share of the link.
  if (!ticket.is_office_named_ || (now < busy_office_end_time_ && ticket.office_ != busy_office_))
    busy_read_end_time_ = now + kSlowTimeConstant;
  busy_office_ = ticket.office_;
  busy_office_end_time_ = now + kSlowTimeConstant;
}

bool AdmissionController::do_reads_compete() {
  // The delay alone dips whenever a window is small, and the commits of the reads of that moment would be
  // refused.
  return get_batching_interval(runtime_) > 0ns || runtime_.get_load().queueing_delay > kMaxIdleLoopDelay ||
         get_counter_window(RequestKind::kRead).get_mean_latency() > kMaxIdleReadLatency;
}

bool AdmissionController::must_refuse(const AdmissionRequest& request, WorkClass window_class) {
  ClassState& state = get_class(window_class);
  const bool is_commit = request.kind == RequestKind::kCommit;
  if (request.priority != WorkClass::kCounter)
    return load_.must_refuse_background_work() || state.get_window(is_commit).is_queue_full(request.office);
  if (state.counts.active_count >= kMaxCounterCount) return true;
  if (request.is_lookup) {
    return !lookup_limiter_.try_admit_lookup() ||
           (!is_limiting_lookups() &&
            get_counter_window(request.kind).check_overload(request.office, kReadQueueWindowCount));
  }
  CounterWindow& commits = get_counter_window(RequestKind::kCommit);
  // If reads share the bottleneck, a transaction is refused at its read, before any work is spent on it.
  const bool is_bottleneck_shared = do_reads_compete();
  if (is_commit) {
    if (commits.check_overload(request.office,
                               is_bottleneck_shared ? kCommitQueueWindowCount : kLoneCommitQueueWindowCount))
      return true;
    commit_forecast_.record_commit();
    return false;
  }
  if ((is_bottleneck_shared && commits.check_overload(request.office, kReadQueueWindowCount,
                                                      commit_forecast_.get_expected_count())) ||
      get_counter_window(request.kind).check_overload(request.office, kReadQueueWindowCount))
    return true;
  commit_forecast_.record_read();
  return false;
}

Result<std::shared_ptr<AdmissionController::Ticket>> AdmissionController::admit(AdmissionRequest request) {
  OfficeShares::Claim claim;
  if (is_enabled_ && request.priority == WorkClass::kCounter) {
    OfficeShares::Request share_request{
        .office = request.office, .is_lookup = request.is_lookup, .is_office_named = request.is_office_named};
    if (request.kind == RequestKind::kCommit)
      share_request.commit_cost = static_cast<double>(request.body_bytes) / kBytesPerUnit;
    claim = office_shares_.add_claim(share_request, runtime_.get_task_time());
    if (claim.is_surplus) request.priority = WorkClass::kBatch;
  }
  const bool is_refused = is_enabled_ && must_refuse(request, choose_window_class(request.priority, claim));
  if (request.priority == WorkClass::kCounter) ++(is_refused ? refused_head_count_ : admitted_head_count_);
  if (!is_refused && request.priority == WorkClass::kCounter && !request.is_lookup)
    lookup_limiter_.record_transaction_request();
  if (!is_refused) return std::make_shared<Ticket>(*this, request, claim);
  ++get_class(request.priority).counts.refused_count;
  Error refusal = make_refusal(request.priority, claim);
  if (claim.office != nullptr) office_shares_.remove_claim(claim, std::nullopt);
  return tl::unexpected(std::move(refusal));
}

Error AdmissionController::make_refusal(WorkClass priority, const OfficeShares::Claim& claim) {
  OfficeShares::record_refusal(claim, runtime_.now());
  const bool is_counter = priority == WorkClass::kCounter;
  const auto delay_ms = static_cast<uint32_t>((is_counter ? retry_delay_ : kTargetLatency) / 1ms);
  const char* message = is_counter         ? "the cluster is overloaded"
                        : claim.is_surplus ? "this office has more requests in progress than its share"
                                           : "the cluster is busy with higher-priority work";
  // Between one and two times the delay, so that refused clients do not return together.
  return {ErrorCode::kResourceExhausted, message,
          delay_ms + static_cast<uint32_t>(runtime_.generate_random() % delay_ms)};
}

void AdmissionController::start_waiting_requests(WorkClass priority) {
  ClassState& state = get_class(priority);
  // A large counter request has passed the same check of its office's share as a small one.
  const bool is_paused = priority != WorkClass::kCounter && load_.must_background_work_yield();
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

bool AdmissionController::is_refusing_counters() const {
  return std::ranges::any_of(counter_windows_, &CounterWindow::is_refusing);
}

bool AdmissionController::is_surge_waiting() const { return load_.is_surge() && has_waiting_counters(); }

bool AdmissionController::is_saturated() const {
  return std::ranges::any_of(counter_windows_, &CounterWindow::is_saturated);
}

bool AdmissionController::has_waiting_counters() const {
  // Those of a flooding office do not count.
  if (running_counter_count_ == 0) return false;
  const LoopLoad loop = runtime_.get_load();
  if (running_counter_count_ >= kMinLoopWaitCount && loop.busy_fraction > kBusyLoopFraction &&
      loop.queueing_delay > kMaxBurstWait)
    return true;
  return std::ranges::any_of(counter_windows_, [](const CounterWindow& window) {
    return window.get_longest_wait() > kMaxBurstWait;
  });
}

void AdmissionController::adjust(Duration elapsed) {
  if (elapsed <= 0ns) return;
  adjust_counter_windows(elapsed);
  // Counters that merely wait, as after a failover, are no reason: their queue drains with the lookups.
  const bool must_lookups_yield = load_.must_refuse_background_work() || load_.must_lookups_yield_to_repair();
  lookup_limiter_.adjust(elapsed, must_lookups_yield && do_reads_compete());
  adjust_retry_delay(elapsed);
  office_shares_.adjust({.are_counters_waiting = load_.must_background_work_yield(),
                         .are_counters_refused = is_refusing_counters(),
                         .has_repair = load_.find_repair_rate().has_value()},
                        runtime_.now());
  release_stalled_writes();
  turn_.adjust();
  adjust_work_windows(elapsed);
}

void AdmissionController::adjust_counter_windows(Duration elapsed) {
  wire::NodeLoad& own_load = load_.get_own_load();
  while (std::cmp_less(own_load.counter_windows_size(), counter_windows_.size()))
    own_load.add_counter_windows();
  for (int index = 0; CounterWindow& window : counter_windows_) {
    window.adjust(
        elapsed,
        {.unloaded_latency = load_.find_unloaded_latency(index).value_or(window.get_unloaded_latency()),
         .is_overloaded = load_.are_counters_refused(),
         .is_surge = load_.is_surge(),
         .blocked_nodes = &window == &get_counter_window(RequestKind::kCommit) ? load_.get_overloaded_peers()
                                                                               : std::span<const NodeId>(),
         .has_disk_or_link_backlog = load_.has_disk_stall() || load_.get_live_traffic().has_link_backlog});
    wire::NodeLoad::CounterWindow& report = *own_load.mutable_counter_windows(index++);
    report.set_request_count(window.get_active_count());
    report.set_unloaded_latency_us(window.get_unloaded_latency() / 1us);
  }
  commit_forecast_.adjust(elapsed);
  own_load.set_is_refusing_counters(is_refusing_counters());
  own_load.set_has_waiting_counters(has_waiting_counters() || load_.is_repair_taking_cpu());
  own_load.set_has_busy_counter_reads(runtime_.now() < busy_read_end_time_);
  add_running_counters(0);
  own_load.set_active_counter_count(
      static_cast<float>(divide_durations(std::exchange(counter_time_, {}), elapsed)));
  own_load.set_counters_per_second(
      static_cast<float>(std::exchange(started_counter_count_, 0) * divide_durations(1s, elapsed)));
}

void AdmissionController::adjust_retry_delay(Duration elapsed) {
  const int refused_count = std::exchange(refused_head_count_, 0);
  const int total_count = refused_count + std::exchange(admitted_head_count_, 0);
  const double direction = refused_count > kMaxRefusedShare * total_count ? 1 : -1;
  const double factor = std::exp(direction * std::min(divide_durations(elapsed, kSlowTimeConstant), 1.0));
  retry_delay_ =
      std::clamp(std::chrono::duration_cast<Duration>(retry_delay_ * factor), kMinRetryDelay, kMaxRetryDelay);
}

double AdmissionController::get_repair_pressure(bool is_commit) const {
  const std::optional<double> repair_rate = load_.find_repair_rate();
  // Reads take little from a repair that only the link limits.
  const bool counts_reads = !load_.is_repair_link_limited();
  if (!repair_rate || !(is_commit || counts_reads)) return 0;
  const double cost_rate =
      background_costs_[1].cost_per_second + (counts_reads ? background_costs_[0].cost_per_second : 0);
  return cost_rate / std::max(*repair_rate / kBytesPerUnit, 1.0);
}

void AdmissionController::adjust_work_windows(Duration elapsed) {
  for (CostMeter& meter : background_costs_) {
    update_average(meter.cost_per_second,
                   std::exchange(meter.unsampled_cost, 0) * divide_durations(1s, elapsed), elapsed,
                   kFastTimeConstant);
  }
  bool exceeds_minimum_share = false;
  // A window yields to those before it, so also reads to the commits without which they would be wasted.
  double queue_pressure = 0;
  const double compaction_pressure = load_.get_compaction_debt() / kMaxCompactionDebt;
  for (const WorkClass priority : {WorkClass::kCounter, WorkClass::kBatch, WorkClass::kReport}) {
    ClassState& state = get_class(priority);
    const bool is_counter = priority == WorkClass::kCounter;
    const double pressure = std::max(load_.get_pressure(priority), queue_pressure);
    const double higher_queue_pressure = queue_pressure;
    state.writes.adjust(std::max({pressure, compaction_pressure, is_counter ? 0 : get_repair_pressure(true)}),
                        elapsed);
    queue_pressure = std::max(queue_pressure, state.writes.get_queue_pressure());
    state.reads.adjust(std::max({pressure, queue_pressure, is_counter ? 0 : get_repair_pressure(false)}),
                       elapsed);
    queue_pressure = std::max(queue_pressure, state.reads.get_queue_pressure());
    state.blocked.adjust(pressure, elapsed);
    // Reports yield to compactions only to keep a write stall away from counters.
    if (priority == WorkClass::kBatch && compaction_pressure >= 1 && load_.get_pressure(priority) == 0)
      queue_pressure = higher_queue_pressure;
    for (WorkWindow* window : {&state.reads, &state.writes}) {
      exceeds_minimum_share |= window->take_excess_flag();
      // Pressure and latency then come from the small requests, and would not fall with this window.
      window->set_minimum_enabled(is_counter &&
                                  (load_.are_counters_refused() || !load_.get_overloaded_peers().empty()));
    }
    update_average(state.counts.recent_cost, 0, elapsed, kSlowTimeConstant);
    start_waiting_requests(priority);
  }
  load_.get_own_load().set_exceeds_minimum_share(exceeds_minimum_share);
}

double AdmissionController::get_counter_share() const {
  double total = 0;
  for (const ClassState& state : classes_) total += state.counts.recent_cost;
  return total < 1 ? 1 : get_counts(WorkClass::kCounter).recent_cost / total;
}

}  // namespace twinstore
