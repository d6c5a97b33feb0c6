#pragma once

#include "sim/cluster.h"

namespace twinstore::sim {

// Doubles keyspaces at random, amid faults, until it is destroyed.
class SplitOperator {
 public:
  explicit SplitOperator(Cluster& cluster);

 private:
  void schedule_split(Duration max_delay);
  void send_split();

  Cluster& cluster_;
  Client& client_;
  Lifetime lifetime_;
};

}  // namespace twinstore::sim
