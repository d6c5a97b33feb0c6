#pragma once

#include <array>
#include <list>
#include <memory>

#include "admission/commit_forecast.h"
#include "admission/counter_window.h"
#include "admission/latency_counts.h"
#include "admission/lookup_limiter.h"
#include "admission/office_shares.h"
#include "admission/work_window.h"
#include "common/control_options.h"
#include "common/result.h"

namespace twinstore {

// Requests of one kind have similar latencies, and share a CounterWindow.
enum class RequestKind : uint8_t { kRead, kCommit, kScan };

// What a request's headers say about it.
struct AdmissionRequest {
  WorkClass priority = WorkClass::kCounter;
  std::string_view office;
  RequestKind kind = RequestKind::kRead;
  Time deadline = Time::max();
  // Its token cannot write, so it is part of no transaction.
  bool is_lookup = false;
  // Otherwise `office` is the name of the token, which the whole registry may share.
  bool is_office_named = false;
  // SIZE_MAX if the headers do not state it.
  size_t body_bytes = 0;
};

// Decides whether and when this node starts a client request (docs/admission.md). A small counter request
// needs the CounterWindow of its kind, and every other request the WorkWindow of its class.
class AdmissionController {
 public:
  // Held until the request is answered. It may outlive the controller.
  class Ticket {
   public:
    Ticket(AdmissionController& controller, const AdmissionRequest& request, OfficeShares::Claim claim);
    Ticket(const Ticket&) = delete;
    ~Ticket() { release(); }
    // That of the request, or batch for the surplus of an office.
    [[nodiscard]] WorkClass get_priority() const { return priority_; }
    // Whose windows and memory it uses: those of its priority, or usually of reports for a surplus.
    [[nodiscard]] WorkClass get_window_class() const { return window_class_; }
    // Adds to the request's cost: before the start what the request shows, and later what it turns out to
    // need.
    void charge(size_t operation_count, size_t bytes);
    // Call before wait_for_start() if the request needs a volume that does not serve. Its wait then does not
    // count as load.
    void mark_as_blocked() { is_blocked_ = true; }
    // For a commit. wait_for_start() calls `list_volumes` if the request needs a window.
    void set_volume_lister(std::function<std::vector<VolumeId>()> list_volumes) {
      list_volumes_ = std::move(list_volumes);
    }
    // Call before wait_for_start() for each resource that the request needs. Repetitions have no effect.
    void add_resource(ResourceId resource);
    // Call before wait_for_start() for a commit without mutations. It needs no log, and so would overtake the
    // commits that wait for one.
    void mark_as_validation() { counter_kind_ = RequestKind::kRead; }
    // `done` holds the ticket. It may run inline, and fails as admit() does.
    void wait_for_start(Completion<> done);
    // Counts the reply in ClassCounts. `error` is null for a success.
    void record_reply(const Error* error);
    // For a commit: how long it has waited for the locks of other transactions. That is no backlog.
    void set_lock_wait(Duration lock_wait) { lock_wait_ = lock_wait; }
    // For a request whose result is known, and whose reply is delayed on purpose. It may be repeated.
    void release_before_reply() {
      has_succeeded_ = true;
      release();
    }

   private:
    friend class AdmissionController;

    [[nodiscard]] bool is_commit() const { return kind_ == RequestKind::kCommit; }
    [[nodiscard]] WorkWindow& get_window(AdmissionController& controller) const;
    // Ends the request's use of its window and share, and its latency.
    void release();
    void record_start(AdmissionController& controller);
    void wait_for_counter_window(AdmissionController& controller, Completion<> done);
    void wait_for_work_window(AdmissionController& controller, Completion<> done);

    const std::weak_ptr<AdmissionController*> controller_;
    const WorkClass priority_;
    const WorkClass window_class_;
    const RequestKind kind_;
    // Selects the CounterWindow.
    RequestKind counter_kind_ = kind_;
    const std::string office_;
    const bool is_office_named_;
    // Without an office unless the request has asked for counter priority.
    OfficeShares::Claim claim_;
    const Time arrival_time_;
    const Time deadline_;
    double cost_ = 0;
    Duration lock_wait_{};
    bool is_started_ = false;
    bool is_released_ = false;
    bool has_succeeded_ = false;
    bool is_blocked_ = false;
    // Whether it counts in `running_counter_count_`.
    bool is_running_counter_ = false;
    ResourceList resources_;
    std::optional<CounterWindow::Grant> counter_grant_;
    std::function<std::vector<VolumeId>()> list_volumes_;
    std::vector<VolumeId> volumes_;
    // Released early if the request waits for a stalled volume.
    std::optional<WorkWindow::Grant> grant_;
    // In `started_tickets_`.
    std::optional<std::list<Ticket*>::iterator> position_;
  };

  struct ClassCounts {
    uint64_t admitted_count = 0;
    uint64_t refused_count = 0;
    // See v1::PriorityStatistics.
    uint64_t succeeded_count = 0;
    uint64_t failed_count = 0;
    uint64_t client_error_count = 0;
    // See wire::ServiceReport.
    uint64_t short_timeout_failed_count = 0;
    std::string short_timeout_office;
    size_t active_count = 0;
    LatencyCounts latencies;
    // In cost units, decaying over a few seconds.
    double recent_cost = 0;
  };

  AdmissionController(AdmissionLaw law, Runtime& runtime, LoadMonitor& load);
  void set_law(AdmissionLaw law) { is_enabled_ = law != AdmissionLaw::kOff; }

  // Fails with kResourceExhausted and a retry delay.
  Result<std::shared_ptr<Ticket>> admit(AdmissionRequest request);
  // Call after each sample of the load monitor, with its result.
  void adjust(Duration elapsed);

  [[nodiscard]] const ClassCounts& get_counts(WorkClass priority) const {
    return classes_.at(static_cast<size_t>(priority)).counts;
  }
  // Whether a CounterWindow has refused a request lately.
  [[nodiscard]] bool is_refusing_counters() const;
  // Whether a CounterWindow is at LoadStage::kSaturated or above.
  [[nodiscard]] bool is_saturated() const;
  [[nodiscard]] bool is_limiting_lookups() const { return lookup_limiter_.is_limiting(); }
  // Whether counters wait because of a surge.
  [[nodiscard]] bool is_surge_waiting() const;
  // Whether counters wait for a window or a busy event loop. This comes before any is refused.
  [[nodiscard]] bool has_waiting_counters() const;
  [[nodiscard]] const std::vector<NodeId>& get_overloaded_peers() const {
    return load_.get_overloaded_peers();
  }
  // The counters' fraction of recently admitted work; 1 if there was none.
  [[nodiscard]] double get_counter_share() const;

 private:
  struct ClassState {
    ClassState(const Runtime& runtime, WriteTurn* turn)
        : reads(runtime, nullptr), writes(runtime, turn), blocked(runtime, nullptr) {}
    WorkWindow& get_window(bool is_commit) { return is_commit ? writes : reads; }

    WorkWindow reads;
    WorkWindow writes;
    // Of blocked requests. Nothing yields to it.
    WorkWindow blocked;
    ClassCounts counts;
  };

  // The cost of batch work and reports.
  struct CostMeter {
    double unsampled_cost = 0;
    double cost_per_second = 0;
  };

  ClassState& get_class(WorkClass priority) { return classes_[static_cast<size_t>(priority)]; }
  CounterWindow& get_counter_window(RequestKind kind) { return counter_windows_[static_cast<size_t>(kind)]; }
  [[nodiscard]] bool do_reads_compete();
  bool must_refuse(const AdmissionRequest& request, WorkClass window_class);
  Error make_refusal(WorkClass priority, const OfficeShares::Claim& claim);
  // A volume or a limit other than the windows has refused a counter's read or scan.
  void record_busy_read(const Ticket& ticket);
  void start_waiting_requests(WorkClass priority);
  [[nodiscard]] Task make_start_task(WorkClass priority) const;
  void add_running_counters(int count);
  // Frees the windows of commits that wait for a stalled volume, and refuses those that would join them.
  void release_stalled_writes();
  void adjust_counter_windows(Duration elapsed);
  void adjust_retry_delay(Duration elapsed);
  void adjust_work_windows(Duration elapsed);
  // Above 1 if batch work and reports, or their writes alone, take more of this node than a repair gets.
  [[nodiscard]] double get_repair_pressure(bool is_commit) const;

  bool is_enabled_;
  Runtime& runtime_;
  LoadMonitor& load_;
  // By RequestKind.
  std::array<CounterWindow, 3> counter_windows_;
  CommitForecast commit_forecast_;
  LookupLimiter lookup_limiter_;
  OfficeShares office_shares_;
  // Of counters: what a refusal tells the client, and the decisions of admit() since the last adjustment.
  Duration retry_delay_;
  int admitted_head_count_ = 0;
  int refused_head_count_ = 0;
  // Until then, NodeLoad.has_busy_counter_reads is set.
  Time busy_read_end_time_ = Time::min();
  // Of the latest busy read.
  std::string busy_office_;
  Time busy_office_end_time_ = Time::min();
  WriteTurn turn_;
  // By WorkClass.
  std::array<ClassState, 3> classes_;
  // Of reads, and of commits.
  std::array<CostMeter, 2> background_costs_;
  // The requests in progress that a WorkWindow has started.
  std::list<Ticket*> started_tickets_;
  // The stalled volumes for which one of them waits.
  std::set<VolumeId> backlogged_volumes_;
  // Until then, a backlog of the link or of a disk may explain a stalled volume.
  Time transfer_end_time_ = Time::min();

  // Of small counter requests: those that wait or are in progress, and their arrivals and total time since
  // the last adjustment.
  int running_counter_count_ = 0;
  int started_counter_count_ = 0;
  Duration counter_time_{};
  Time counter_change_time_{};
  const std::shared_ptr<AdmissionController*> self_ = std::make_shared<AdmissionController*>(this);
};

}  // namespace twinstore
