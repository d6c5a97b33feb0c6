#pragma once

#include <absl/container/flat_hash_map.h>

#include <array>
#include <memory>
#include <set>

#include "admission/latency_counts.h"
#include "admission/load_monitor.h"
#include "admission/rate_budget.h"
#include "common/control_options.h"
#include "common/result.h"

namespace twinstore {

// What a request's headers say about it.
struct AdmissionRequest {
  WorkClass priority = WorkClass::kCounter;
  std::string_view office;
  bool is_commit = false;
  size_t body_bytes = 0;
  Duration timeout = Duration::max();
};

// Decides once, on entry, whether this node takes a client request. Reports are shed first, then batch
// work. Counters are limited only when they alone keep the queues long, and then fairly by office.
class AdmissionController {
 public:
  // Held until the request is answered. It may outlive the controller.
  class Ticket {
   public:
    Ticket(AdmissionController& controller, WorkClass priority, std::string office);
    Ticket(const Ticket&) = delete;
    ~Ticket();
    // Charges work that the headers did not show.
    void charge(size_t operation_count, size_t bytes);

   private:
    const std::weak_ptr<AdmissionController*> controller_;
    const WorkClass priority_;
    const std::string office_;
    const Time start_time_;
    double cost_ = 0;
    // Charged to the budget so far: an estimate, until the real cost exceeds it or is known.
    double charged_cost_ = 0;
  };

  struct ClassCounts {
    uint64_t admitted_count = 0;
    uint64_t refused_count = 0;
    size_t active_count = 0;
    LatencyCounts latencies;
    // In cost units, decaying over a few seconds.
    double recent_cost = 0;
    // Of one request.
    double mean_cost = 0;
    // Of the slowest recent request, decaying over a few seconds.
    Duration peak_latency{};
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
  // These return how long the client should wait; zero admits.
  Duration get_counter_wait(const AdmissionRequest& request);
  Duration get_deferrable_wait(const AdmissionRequest& request);
  RateBudget& get_budget(WorkClass priority) {
    return priority == WorkClass::kBatch ? batch_budget_ : report_budget_;
  }
  void charge_budget(WorkClass priority, double cost);
  void adjust_counter_limit();

  const AdmissionLaw law_;
  Runtime& runtime_;
  LoadMonitor& load_;
  RateBudget batch_budget_;
  RateBudget report_budget_;
  std::array<ClassCounts, 3> counts_;

  // Of the batch and report requests in progress.
  std::multiset<Time> deferrable_start_times_;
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
