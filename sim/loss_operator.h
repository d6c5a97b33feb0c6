#pragma once

#include "sim/cluster.h"

namespace twinstore::sim {

// Runs `disk declare-lost` with its confirmation. Recoveries may change the evidence between the two calls,
// so it reviews the evidence up to `max_review_count` times.
void declare_lost(Client& client, const std::vector<std::string>& names, Completion<v1::ChangeResponse> done,
                  int max_review_count = 2);

// The one operator action that the guarantees require: where a configuration has one reopened disk group
// left, and the data of its other members was destroyed, it declares that data lost. It does nothing else.
class LossOperator {
 public:
  explicit LossOperator(Cluster& cluster);

 private:
  void declare_destroyed_data();

  Cluster& cluster_;
  Client& client_;
  bool is_calling_ = false;
  Lifetime lifetime_;
};

}  // namespace twinstore::sim
