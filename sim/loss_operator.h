#pragma once

#include "sim/cluster.h"

namespace twinstore::sim {

bool is_forced_recovery_waiting(const ClusterMap& map);
// Whether it waits for the destroyed data of two failure domains, which may have had writes of their own.
bool has_forced_recovery_lost_data(const ClusterMap& map);

// Runs `disk declare-lost` with its confirmation. Recoveries may change the evidence between the two calls,
// so it reviews the evidence up to `max_review_count` times.
void declare_lost(Client& client, const std::vector<std::string>& names, Completion<v1::ChangeResponse> done,
                  int max_review_count = 2);

// Runs `volume accept-loss` with its confirmation. `disk_name` may be empty.
void accept_loss(Client& client, VolumeId volume, const std::string& disk_name,
                 Completion<v1::ChangeResponse> done);

// The one operator action that the guarantees require: it declares destroyed data lost where a configuration
// has one reopened disk group left, or a forced recovery waits for one failure domain. It does nothing else.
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
