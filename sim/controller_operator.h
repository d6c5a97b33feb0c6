#pragma once

#include "sim/scenario.h"

namespace twinstore::sim {

// For the spare witness `id` of `cluster`. With `predecessor`, it is a move.
v1::AddControllerRequest make_witness_addition(const Cluster& cluster, PeerId id,
                                               const std::string& predecessor = "");

// Adds, moves and removes controllers and pins their quorum at random, amid faults. Many requests are
// refused.
class ControllerOperator {
 public:
  explicit ControllerOperator(Scenario& scenario);

  // Stops, and unpins the quorum. Call after the cluster is healed.
  void finish_changes();

 private:
  void send_change();
  void schedule_change();
  void send_request(const char* method, const google::protobuf::Message& request);

  Scenario& scenario_;
  Client& client_;
  bool is_calling_ = false;
  Time settle_time_{};
  bool is_stopped_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore::sim
