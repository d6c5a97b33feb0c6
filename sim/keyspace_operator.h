#pragma once

#include "sim/scenario.h"

namespace twinstore::sim {

// Adds keyspaces amid faults. It must outlive the simulation's last event.
class KeyspaceOperator {
 public:
  // With `writes_accounts`, it transfers amounts between the new keyspaces and the accounts of the Workload,
  // from before each addition is acknowledged.
  KeyspaceOperator(Scenario& scenario, bool writes_accounts);

  // Calls in flight still finish.
  void stop() { is_stopped_ = true; }
  // Repeats the additions that have not taken effect. Call after the cluster has recovered.
  void finish_changes();

 private:
  void schedule_step();
  void send_addition(const v1::AddKeyspaceRequest& request);
  void transfer_amount();
  [[nodiscard]] bool has_keyspace(const v1::AddKeyspaceRequest& request) const;

  Scenario& scenario_;
  Random& random_;
  RecordingClient& client_;
  const bool writes_accounts_;
  std::vector<v1::AddKeyspaceRequest> requests_;
  int transfer_count_ = 0;
  bool is_stopped_ = false;
};

}  // namespace twinstore::sim
