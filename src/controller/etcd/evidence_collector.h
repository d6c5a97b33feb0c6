#pragma once

#include <map>

#include "controller/etcd/controller_roster.h"
#include "controller/etcd/start_policy.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// A controller is absent after this long without a message, and so is a node under the default timing.
inline constexpr Duration kPresenceTimeout = 1s;
// The leader may have changed after this long without a status from its controller. Well below etcd's
// election timeout.
inline constexpr Duration kLeaderSilenceTimeout = 200ms;

// Remembers the latest message of each other controller and each node.
class EvidenceCollector {
 public:
  EvidenceCollector(const ControllerRoster& roster, size_t node_count)
      : roster_(roster), node_count_(node_count) {}

  void record_status(Time now, const wire::SupervisorStatus& status);
  void set_node_report_interval(Duration interval) {
    node_timeout_ = std::max(kPresenceTimeout, 3 * interval);
  }
  // For a status that a witness has forwarded.
  void record_relayed_status(Time now, const wire::SupervisorStatus& status);
  void record_report(Time now, NodeId node, const wire::NodeReport& report);
  [[nodiscard]] StartEvidence collect_evidence(Time now, const wire::SupervisorStatus& self) const;
  // Adds the controllers that are heard only through a witness. They receive no grant from this one.
  [[nodiscard]] StartEvidence add_relayed_statuses(Time now, StartEvidence evidence) const;
  // Whether every reporting node follows `generation` or a later one.
  [[nodiscard]] bool do_nodes_follow(Time now, uint64_t generation) const;
  // The open disks of the nodes that have promised to follow `generation` without having applied a revision
  // after `revision`. No earlier generation can give these disks another configuration.
  [[nodiscard]] std::map<DiskId, Incarnation> list_unchanged_disks(uint64_t generation,
                                                                   Revision revision) const;
  // Whether the controller of member `leader_id` says that it leads, and no other names another leader.
  [[nodiscard]] bool is_leader_settled(Time now, uint64_t leader_id, uint64_t own_member_id) const;

 private:
  struct ControllerRecord {
    Time received_at{};
    wire::SupervisorStatus status;
  };
  struct NodeRecord {
    Time received_at{};
    Revision loaded_revision = 0;
    Revision persisted_revision = 0;
    uint64_t generation = 0;
    std::map<DiskId, Incarnation> disk_incarnations;
  };

  const ControllerRoster& roster_;
  // Of the topology. Only the first start uses it.
  size_t node_count_;
  Duration node_timeout_ = kPresenceTimeout;
  std::map<PeerId, ControllerRecord> controllers_;
  std::map<PeerId, ControllerRecord> relayed_controllers_;
  std::map<NodeId, NodeRecord> nodes_;
  // Does not expire: the map existed even if that node has stopped since.
  Revision highest_node_revision_ = 0;
};

// A short digest of the facts on which an operator bases a confirmation.
std::string make_evidence_code(const StartEvidence& evidence);

}  // namespace twinstore
