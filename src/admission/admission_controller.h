#pragma once

#include <array>
#include <list>
#include <memory>

#include "admission/counter_limit.h"
#include "admission/latency_counts.h"
#include "admission/work_window.h"
#include "common/control_options.h"
#include "common/result.h"

namespace twinstore {

// What a request's headers say about it.
struct AdmissionRequest {
  WorkClass priority = WorkClass::kCounter;
  std::string_view office;
  bool is_commit = false;
  Time deadline = Time::max();
};

// Decides whether and when this node starts a client request (docs/admission.md). Small counter requests
// start at once, within a CounterLimit. Every other request waits for the WorkWindow of its class.
class AdmissionController {
 public:
  // Held until the request is answered. It may outlive the controller.
  class Ticket {
   public:
    Ticket(AdmissionController& controller, const AdmissionRequest& request);
    Ticket(const Ticket&) = delete;
    ~Ticket();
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
    // The request does not count against the CounterLimit until wait_for_start(), which may then refuse it.
    void record_upload_stall();
    // `done` holds the ticket. It may run inline, and fails as admit() does.
    void wait_for_start(Completion<> done);
    // Counts the reply in ClassCounts. `error` is null for a success.
    void record_reply(const Error* error);

   private:
    friend class AdmissionController;

    [[nodiscard]] WorkWindow& get_window(AdmissionController& controller) const;

    const std::weak_ptr<AdmissionController*> controller_;
    const WorkClass priority_;
    const bool is_commit_;
    const std::string office_;
    const Time arrival_time_;
    const Time deadline_;
    double cost_ = 0;
    bool is_within_counter_limit_;
    bool is_running_counter_ = false;
    bool is_blocked_ = false;
    bool is_upload_stalled_ = false;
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
  Result<std::shared_ptr<Ticket>> admit(const AdmissionRequest& request);
  // Call after each sample of the load monitor, with its result.
  void adjust(Duration elapsed);

  [[nodiscard]] const ClassCounts& get_counts(WorkClass priority) const {
    return classes_.at(static_cast<size_t>(priority)).counts;
  }
  [[nodiscard]] const CounterLimit& get_counter_limit() const { return counter_limit_; }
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

  ClassState& get_class(WorkClass priority) { return classes_[static_cast<size_t>(priority)]; }
  Error make_refusal(WorkClass priority);
  void start_waiting_requests(WorkClass priority);
  [[nodiscard]] Task make_start_task(WorkClass priority) const;
  void add_running_counters(int count);
  // Frees the windows of commits that wait for a stalled volume, and refuses those that would join them.
  void release_stalled_writes();

  bool is_enabled_;
  Runtime& runtime_;
  LoadMonitor& load_;
  CounterLimit counter_limit_;
  WriteTurn turn_;
  // By WorkClass.
  std::array<ClassState, 3> classes_;
  // The requests in progress that a window has started.
  std::list<Ticket*> started_tickets_;
  // The stalled volumes for which one of them waits.
  std::set<VolumeId> backlogged_volumes_;
  // Until then, a backlog of the link or of a disk may explain a stalled volume.
  Time transfer_end_time_ = Time::min();

  // Of small counter requests: those in progress, and the starts and the time in progress since the last
  // adjustment.
  int running_counter_count_ = 0;
  int started_counter_count_ = 0;
  Duration counter_time_{};
  Time counter_change_time_{};
  const std::shared_ptr<AdmissionController*> self_ = std::make_shared<AdmissionController*>(this);
};

}  // namespace twinstore
