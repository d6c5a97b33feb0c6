#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>

#include "admission/deferrable_queue.h"
#include "admission/latency_counts.h"
#include "common/result.h"

namespace twinstore {

// What a request's headers say about it.
struct AdmissionRequest {
  WorkClass priority = WorkClass::kCounter;
  std::string_view office;
  bool is_commit = false;
  size_t body_bytes = 0;
  Time deadline = Time::max();
};

// Decides whether and when this node starts a client request. Reports are shed first, then batch
// work. Counters are limited only when they alone keep the queues long, and then fairly by office.
class AdmissionController {
 public:
  // Held until the request is answered. It may outlive the controller.
  class Ticket {
   public:
    Ticket(AdmissionController& controller, const AdmissionRequest& request);
    Ticket(const Ticket&) = delete;
    ~Ticket();
    // Whether the request must call wait_for_start() before it does any work.
    [[nodiscard]] bool is_paced() const { return queue_ != nullptr; }
    // `done` holds the ticket. It may run inline, and fails as admit() does.
    void wait_for_start(Completion<> done);
    // Charges work that the headers did not show.
    void charge(size_t operation_count, size_t bytes);
    // Counts the reply in ClassCounts. `error` is null for a success.
    void record_reply(const Error* error);

   private:
    void charge_queue(double total_cost);

    const std::weak_ptr<AdmissionController*> controller_;
    // Null for counters, and without admission control.
    DeferrableQueue* const queue_;
    const WorkClass priority_;
    const bool is_commit_;
    const std::string office_;
    const Time arrival_time_;
    const Time deadline_;
    // When the request left the queue to start.
    std::optional<Time> start_time_;
    double cost_ = 0;
    // Charged to the queue so far: an estimate, until the real cost exceeds it or is known.
    double charged_cost_ = 0;
  };

  struct ClassCounts {
    uint64_t admitted_count = 0;
    uint64_t refused_count = 0;
    // See v1::PriorityStatistics.
    uint64_t succeeded_count = 0;
    uint64_t failed_count = 0;
    uint64_t client_error_count = 0;
    size_t active_count = 0;
    LatencyCounts latencies;
    // In cost units, decaying over a few seconds.
    double recent_cost = 0;
  };

  AdmissionController(AdmissionLaw law, Runtime& runtime, LoadMonitor& load);

  // Fails with kResourceExhausted and a retry delay.
  Result<std::shared_ptr<Ticket>> admit(const AdmissionRequest& request);
  // Call after each sample of the load monitor.
  void adjust();

  [[nodiscard]] const ClassCounts& get_counts(WorkClass priority) const {
    return counts_.at(static_cast<size_t>(priority));
  }
  // Whether the counters in progress already fill a resource. This comes well before any is refused.
  [[nodiscard]] bool is_congested() const;
  [[nodiscard]] bool is_refusing_counters() const { return load_.is_refusing_counters(); }
  // The counters' fraction of recently admitted work; 1 if there was none.
  [[nodiscard]] double get_counter_share() const;

 private:
  // Returns how long the client should wait; zero admits.
  Duration get_counter_wait(const AdmissionRequest& request);
  DeferrableQueue* find_queue(WorkClass priority);
  void start_deferrable_requests();
  tl::unexpected<Error> refuse_request(WorkClass priority, Duration wait);
  void adjust_counter_limit();

  const AdmissionLaw law_;
  Runtime& runtime_;
  LoadMonitor& load_;
  DeferrableQueue batch_queue_;
  DeferrableQueue report_queue_;
  std::array<ClassCounts, 3> counts_;

  // On counter requests in progress.
  double counter_limit_;
  absl::flat_hash_map<std::string, size_t> active_by_office_;
  // Counter requests answered since the last adjustment, and their average per second.
  size_t finished_count_ = 0;
  double finish_rate_ = 0;
  Time adjustment_time_{};
  // When the standing delay or the counters' latency was last within its bound.
  Time uncongested_time_{};
  // In a stall, counters wait without a queueing delay to explain it.
  Time unstalled_time_{};
  Time stall_time_{};
  const std::shared_ptr<AdmissionController*> self_ = std::make_shared<AdmissionController*>(this);
};

}  // namespace twinstore
