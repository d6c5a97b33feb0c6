#pragma once

#include <optional>
#include <string>

#include "replication/lease_table.h"

namespace twinstore {

// Decides whether a load balancer should send counters to this node. It needs no controller, since nodes
// serve without one.
class Readiness {
 public:
  Readiness(const Runtime& runtime, const ClusterMap& map, const LeaseTable& leases)
      : runtime_(runtime), map_(map), leases_(leases) {}

  // Empty if this node reaches all members of most of the volumes that have an owner. An owner needs every
  // member for its leases and commits. Volumes without an owner do not count, because no node does better.
  std::optional<std::string> find_obstacle();

 private:
  const Runtime& runtime_;
  const ClusterMap& map_;
  const LeaseTable& leases_;
  std::optional<std::string> obstacle_;
  Time expiry_time_ = Time::min();
};

}  // namespace twinstore
