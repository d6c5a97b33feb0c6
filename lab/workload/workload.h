#pragma once

#include <memory>
#include <string>

#include "common/result.h"
#include "lab/check/history.h"
#include "lab/workload/results.h"
#include "lab/workload/spec.h"

namespace twinstore {

// Open-loop registry traffic on its own threads. Call all methods from one thread, in this order:
//
//   create, [preload], start, {mark_phase | set_rate | get_results}..., stop, [read_back]..., check_history
//
// start() may be called again after stop(); the history and the results accumulate.
class Workload {
 public:
  // `client_config_path` is a client.json. The cluster must be up: this call fetches its routes.
  static Result<std::unique_ptr<Workload>> create(const WorkloadSpec& spec,
                                                  const std::string& client_config_path);
  virtual ~Workload() = default;

  // Stores `spec.preload_bytes` of records, and blocks until done.
  virtual Result<> preload() = 0;

  // Opens the connections, which blocks, and then begins arrivals in a phase named `phase_name`.
  virtual void start(const std::string& phase_name) = 0;
  // Arrivals scheduled from now on count toward a new phase.
  virtual void mark_phase(const std::string& phase_name) = 0;
  virtual void set_rate(TrafficClass traffic_class, double arrivals_per_second) = 0;
  // Also keeps `arrival_count` arrivals in flight, each starting when another ends. Such a closed loop
  // measures capacity. stop() resets it to 0.
  virtual void set_concurrency(TrafficClass traffic_class, size_t arrival_count) = 0;
  virtual void set_misbehaving_fraction(double fraction) = 0;
  // Later batch work claims counter priority, as a baseline for what its own class costs it.
  virtual void set_priority_raised(bool is_raised) = 0;
  // Ends arrivals, and blocks until each one in flight has succeeded or failed.
  virtual void stop() = 0;

  // Reads every key that was written into the history, so that check_history() finds any lost write.
  // Blocks, and fails if no read succeeds for `timeout`. Returns the key count.
  // With a non-empty `site`, it connects only to that site's nodes.
  virtual Result<size_t> read_back(Duration timeout, const std::string& site) = 0;

  // The figures so far. May be called while running.
  virtual WorkloadResults get_results() = 0;
  // Only while stopped.
  [[nodiscard]] virtual const History& get_history() const = 0;
  // The clock of the history and the phases.
  [[nodiscard]] virtual Time now() const = 0;
};

}  // namespace twinstore
