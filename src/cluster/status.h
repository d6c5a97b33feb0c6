#pragma once

#include <functional>
#include <map>
#include <set>
#include <string>

#include "cluster/cluster_map.h"
#include "common/runtime.h"
#include "twinstore/v1/admin.pb.h"

namespace twinstore {

// A disk is filling above this fraction of its capacity: it takes no new copies and sheds volumes.
inline constexpr double kFillingFraction = 0.85;

bool is_filled_above(const wire::DiskReport& report, double fraction);

using NodeReports = std::map<NodeId, wire::NodeReport>;

// What a process knows now, beyond the map. The reports must outlive this object.
struct StatusEvidence {
  // Only current reports.
  std::map<NodeId, const wire::NodeReport*> node_reports;
  // Each one's version. Empty in a node, which builds a status only if no controller answers.
  std::map<PeerId, std::string> live_controllers;
  // The controllers that count toward a quorum, running or not. Empty: those that the map intends to.
  std::set<PeerId> voters;
  // The one among them whose change is undecided, or 0.
  PeerId changing_voter = 0;
  // The live controllers whose etcd member is a caught-up voter.
  std::set<PeerId> voting_controllers;
  // By live controller, those whose reports reach it, itself included.
  std::map<PeerId, std::set<PeerId>> heard_controllers;
  // Of the live controllers, at least the map revision and the file settings.
  std::map<PeerId, wire::ControllerReport> controller_reports;
  // Nodes and controllers as which two processes are running.
  std::set<PeerId> duplicate_peers;
  // 0 if none is known: the map cannot change, and may be outdated.
  PeerId active_controller = 0;
  bool has_map_conflict = false;
  // No quorum has recently confirmed the map, so a member that it shows in sync may have been evicted.
  bool is_map_unconfirmed = false;
  // How long each volume below its target of copies has been so.
  std::map<VolumeId, Duration> degraded_durations;
  // If set, returns a lower bound of a timestamp's age that does not depend on wall clocks.
  std::function<Duration(Timestamp)> get_min_age;
  // The evidence against each site that delays commits and is still mirrored to.
  std::map<SiteId, std::string> slow_sites;
};

// The redundancy ledger. A copy is healthy only if the map lists it as in sync and a current report shows
// its disk working in the same incarnation.
v1::GetStatusResponse build_status(const ClusterMap& map, const StatusEvidence& evidence,
                                   const v1::GetStatusRequest& request);

// The volumes of `status`, and then its commit logs.
inline auto list_all_volumes(const v1::GetStatusResponse& status) {
  return std::views::join(
      std::array{std::views::all(status.volumes()), std::views::all(status.commit_logs())});
}

// Whether the disk of `report` works in `incarnation`.
v1::ComponentState get_reported_state(const wire::DiskReport& report, Incarnation incarnation);

// Whether `volume` can change its owner without `log`. `report` is that of its owner's disk, or null.
bool has_excluded_log(const wire::DiskReport* report, VolumeId volume, VolumeId log);

v1::ListEventsResponse list_events(const ClusterMap& map, bool is_map_unconfirmed,
                                   const v1::ListEventsRequest& request);

// "witness" for kWitnessSite.
std::string get_site_name(const ClusterMap& map, SiteId site);

}  // namespace twinstore
