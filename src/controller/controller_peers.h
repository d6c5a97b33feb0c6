#pragma once

#include <map>
#include <optional>
#include <set>

#include "cluster/cluster_map.h"
#include "controller/evidence_timer.h"
#include "controller/report_table.h"

namespace twinstore {

// What one controller knows of the others: which are alive, which is active, and which should lead.
class ControllerPeers {
 public:
  ControllerPeers(PeerId self, const Timing& timing) : self_(self), timing_(timing) {}

  void add_report(PeerId sender, const wire::ControllerReport& report, Time now);
  // Call once per heartbeat interval. The caller sets is_active and is_voting.
  wire::ControllerReport make_report(const ClusterMap& map, const ReportTable& reports, Time now);

  // Includes this controller.
  [[nodiscard]] std::set<PeerId> get_live_controllers(Time now) const;
  [[nodiscard]] const wire::ControllerReport* find_current_report(PeerId controller, Time now) const;
  // By live controller.
  [[nodiscard]] std::map<PeerId, std::string> get_versions(Time now) const;
  // The other live controllers whose etcd members vote.
  [[nodiscard]] std::set<PeerId> get_voting_controllers(Time now) const;
  // See StatusEvidence.
  [[nodiscard]] std::map<PeerId, std::set<PeerId>> get_heard_controllers(Time now) const;
  // Another controller that reports itself active, or 0.
  [[nodiscard]] PeerId find_active_controller(Time now) const;
  // The active controller, if it does not receive `node`'s reports directly; else 0 (C9).
  [[nodiscard]] PeerId find_relay_target(NodeId node, Time now) const;
  // Call before each decision. Whether this controller has just become active, and another one hears a node
  // whose reports have yet to be relayed. A link cut would otherwise be won by the site of the new leader.
  [[nodiscard]] bool should_await_relays(const ClusterMap& map, const ReportTable& reports, bool is_active,
                                         Time now);
  // The controller to which this one should hand leadership, or 0. A witness leads while it reliably
  // reaches both sites, so that the loss of a site needs no election. While the quorum is pinned, a
  // controller of that site leads instead.
  [[nodiscard]] PeerId choose_better_leader(const ClusterMap& map, Time now) const;

 private:
  struct PeerRecord {
    wire::ControllerReport report;
    Time receive_time{};
  };

  PeerId self_;
  const Timing& timing_;
  std::map<PeerId, PeerRecord> peers_;
  bool reaches_both_sites_ = false;
  std::optional<Time> reach_change_time_;
  ConditionTimer activity_timer_;
};

}  // namespace twinstore
