#pragma once

#include <map>

#include "admission/load_monitor.h"
#include "admission/rate_budget.h"
#include "common/control_options.h"

namespace twinstore {

// Paces one node's requests of one class below counters. A request waits here, commits first, until the
// budget and the work in progress allow it to start. One that would wait too long is refused.
class DeferrableQueue {
 public:
  static constexpr Duration kMaxWait = 1s;
  // Starts the request, or refuses it if `is_expired`.
  using StartTask = std::function<void(bool is_expired)>;

  // The budget shrinks while the cluster's weighted delay exceeds `target`.
  DeferrableQueue(AdmissionLaw law, Duration target, Runtime& runtime, const LoadMonitor& load);

  // For a request that arrives now: zero if it may join the queue, otherwise when to retry.
  Duration get_retry_delay(bool is_commit, Time deadline);
  void push_request(bool is_commit, Time deadline, StartTask task);
  // Refuses the requests that cannot wait any longer. Unless `is_paused`, starts those that may start.
  void start_requests(bool is_paused);
  // Call once per heartbeat interval.
  void adjust();

  // A read's cost is known only from its reply, so a request starts with this estimate.
  [[nodiscard]] double get_mean_cost() const { return mean_cost_; }
  // Charges a request that has started.
  void charge(double cost);
  void finish_request(double charged_cost, double real_cost, Duration latency);

 private:
  struct Entry {
    Time expiry;
    StartTask task;
  };

  // The last time at which a request can start and still end before `deadline`.
  [[nodiscard]] Time get_latest_start(Time deadline) const;
  // Until the budget has paid its debt and `queued_cost`.
  Duration get_budget_wait(bool is_commit, double queued_cost);
  bool can_start(bool is_commit);

  const AdmissionLaw law_;
  const Duration target_;
  Runtime& runtime_;
  const LoadMonitor& load_;
  RateBudget budget_;
  // On `active_cost_`, without counters. After they stop it grows by the cost of each finished request, so
  // that `peak_latency_` rises before the work in progress can make a request miss its deadline.
  double idle_cost_limit_;
  // By whether the request is a read, and then in order of arrival.
  std::multimap<bool, Entry> entries_;
  // Of the requests that have started.
  size_t active_count_ = 0;
  double active_cost_ = 0;
  double mean_cost_ = 0;
  // Of the slowest recent request, decaying over a few seconds.
  Duration peak_latency_{};
};

}  // namespace twinstore
