#pragma once

#include <set>

#include "sim/scenario.h"

namespace twinstore::sim {

// Runs `controller recover` amid faults, also twice at once. Each recovery reaches some nodes, and continues
// from the latest map that those have, so it loses the revisions that only others have seen. The former
// quorum goes on until the new map is stored. It must outlive the simulation's last event.
class RecoveryOperator {
 public:
  explicit RecoveryOperator(Scenario& scenario);

  // Starts no further recovery, and runs the simulation until the current ones have ended.
  void finish_recoveries();
  // Empty copies are then no evidence that its volumes had no writes, so they may wait for `accept-loss`.
  [[nodiscard]] bool has_lost_keyspace() const { return has_lost_keyspace_; }

 private:
  struct Recovery {
    PeerId controller = 0;
    std::vector<NodeId> reached_nodes;
    Revision base_revision = 0;
    uint64_t generation = 0;
  };

  void schedule_incident(Duration max_delay);
  void start_incident();
  void start_recovery(const std::vector<NodeId>& nodes);
  void store_map(const Recovery& recovery);
  [[nodiscard]] Revision get_persisted_revision(NodeId node) const;

  Scenario& scenario_;
  Cluster& cluster_;
  World& world_;
  Random& random_;
  // Complete, and of every generation.
  std::map<Revision, wire::MapUpdate> maps_;
  // The latest that each node has sent.
  std::map<NodeId, wire::NodeReport> reports_;
  std::set<uint64_t> generations_;
  int pending_count_ = 0;
  bool has_lost_keyspace_ = false;
  bool is_stopped_ = false;
};

}  // namespace twinstore::sim
