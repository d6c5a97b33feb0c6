#pragma once

#include <filesystem>
#include <functional>
#include <memory>
#include <stdexcept>
#include <string>

#include "lab/cluster/faults.h"
#include "lab/drills/drill_report.h"
#include "lab/workload/workload.h"

namespace twinstore {

struct DrillOptions {
  LabOptions lab = {.preferred_site = "south", .link_mbit = 200, .link_rtt_ms = 2};
  WorkloadSpec workload = {.connection_count = 400, .preload_bytes = 300'000'000};
  // Limits each disk after the preload, in MB per second; 0 is unlimited.
  double disk_mb_s = 0;
  // The length of a steady phase, such as "healthy".
  Duration phase_duration = 10s;
  // The length of a scenario that has no natural end.
  Duration duration = 120s;
  // The limit of each wait for a cluster state.
  Duration wait_timeout = 600s;
  Duration max_service_gap = 3s;
  // The share of counter transactions that must succeed.
  double min_success_fraction = 0.99;
  // Reports promises about speed without judging them, for a busy machine.
  bool is_correctness_only = false;
  // Missing or empty; an empty path means a new directory under $TMPDIR.
  std::filesystem::path directory;
  // Keeps the logs and the history of a scenario that passed, too.
  bool keeps_logs = false;
};

// Ends a scenario, which then fails.
class DrillError : public std::runtime_error {
  using std::runtime_error::runtime_error;
};

template <typename T>
T get_value_or_throw(Result<T> result) {
  if (!result) throw DrillError(result.error().message);
  if constexpr (!std::is_void_v<T>) return *std::move(result);
}

class Drill;

// Shows a scenario's progress. Called on the scenario's thread.
class DrillObserver {
 public:
  virtual ~DrillObserver() = default;
  virtual void report_step(const std::string& description);
  // Called a few times a second while the scenario waits.
  virtual void report_progress(Drill& /*drill*/) {}
};

// One scenario's cluster and background workload. A scenario is a function that scripts faults through
// this class; methods throw DrillError when a step fails. See run_scenario().
class Drill {
 public:
  using Scenario = std::function<void(Drill&)>;

  // Starts a temporary cluster, preloads it, runs the workload for phase "healthy" and calls `scenario`.
  // Then it stops the workload, reads back every key written, and adds the promises that all drills share:
  // the history checker's, the service gap, the success rate, and that no process crashed.
  static ScenarioReport run_scenario(const std::string& name, const DrillOptions& options,
                                     const Scenario& scenario, DrillObserver& observer);

  void inject(std::string_view action, std::string_view target, const FaultOptions& options = {});
  // Later arrivals count toward the phase `name`, which is also the label of its latency figures.
  void begin_phase(const std::string& name);
  void run_for(Duration duration);
  // Returns the time waited.
  Duration wait_for_status(std::string_view condition, const LabCluster::StatusPredicate& predicate);
  Duration wait_for_full_redundancy();
  // Waits for full redundancy and for a controller quorum that survives the loss of either site.
  void wait_for_failover_readiness();

  void report_step(const std::string& description) { observer_.report_step(description); }
  void report_promise(std::string promise, bool holds, std::string evidence);
  // For a promise that needs a quiet machine. With `is_correctness_only` it is printed, and not counted.
  void report_speed_promise(std::string promise, bool holds, std::string evidence);
  // Promises that counter p99 in `phase`, which began `delay` after a fault, is within `max_ratio` of that in
  // phase "baseline". Call after the workload has stopped.
  void report_p99_recovery(const std::string& phase, double max_ratio, Duration delay);
  // Promises that no volume has changed its epoch, as each eviction and each change of owner does.
  void report_unchanged_epochs(std::string promise, const v1::GetStatusResponse& before);
  void report_figure(const std::string& name, double value) { report_.figures[name] = value; }
  [[nodiscard]] double get_figure(const std::string& name) const { return report_.figures.at(name); }

  // The final read-back uses only the nodes of `site`.
  void set_read_back_site(std::string site) { read_back_site_ = std::move(site); }
  // Transactions scheduled from now on are exempt from the service gap and the success rate, because the
  // scenario goes beyond what the design promises to serve through. They must still be correct.
  void end_availability_promise() { availability_end_ = workload_->now(); }

  // The counter transactions of all phases so far.
  [[nodiscard]] ClassResults get_counter_totals() const;
  [[nodiscard]] const DrillOptions& get_options() const { return options_; }
  [[nodiscard]] LabCluster& get_cluster() const { return *cluster_; }
  [[nodiscard]] Workload& get_workload() const { return *workload_; }

 private:
  Drill(const DrillOptions& options, DrillObserver& observer) : options_(options), observer_(observer) {}
  void start();
  void describe_setup();
  void record_link_usage();
  void report_history();
  void report_availability();

  const DrillOptions& options_;
  DrillObserver& observer_;
  ScenarioReport report_;
  std::unique_ptr<LabCluster> cluster_;
  std::unique_ptr<Workload> workload_;
  std::string read_back_site_;
  Time availability_end_ = Time::max();

  std::string phase_name_;
  Time phase_start_{};
  std::array<uint64_t, 2> phase_start_link_bytes_{};
};

bool has_full_redundancy(const v1::GetStatusResponse& status);

inline double convert_to_seconds(Duration duration) {
  return std::chrono::duration<double>(duration).count();
}

}  // namespace twinstore
