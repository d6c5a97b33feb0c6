#pragma once

#include "sim/scenario.h"

namespace twinstore::sim {

// A request with which a new node of the same machine takes over `disk`.
v1::AddDisksRequest make_disk_handover(const ClusterMap& map, DiskId disk);

// Suspends, splits and resumes machines at random, amid faults. Many requests are refused.
class MachineOperator {
 public:
  explicit MachineOperator(Scenario& scenario);

  // Stops, and resumes every machine. Call after the cluster is healed.
  void finish_changes();

 private:
  void send_change();
  void send_request(const char* method, const google::protobuf::Message& request);

  Scenario& scenario_;
  Client& client_;
  bool is_calling_ = false;
  Time settle_time_{};
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore::sim
