#pragma once

#include <optional>
#include <set>
#include <vector>

#include "common/topology.h"
#include "twinstore/wire/cluster.pb.h"
#include "twinstore/wire/etcd.pb.h"

namespace twinstore {

// The cluster's controllers, as far as this process knows.
struct ControllerRoster {
  // The settings' `controllers_revision`.
  Revision revision = 0;
  // Only the fields that other processes need are set.
  std::vector<ControllerSpec> controllers;
  std::set<PeerId> intended_voters;
  std::optional<SiteId> pinned_site;

  // Null if there is none.
  [[nodiscard]] const ControllerSpec* find_controller(PeerId id) const;
};

// For a process that has never had a map.
ControllerRoster make_controller_roster(const Topology& topology);
// `topology` supplies the etcd addresses of the cluster's first controllers.
ControllerRoster make_controller_roster(const Topology& topology, const wire::ClusterSettings& settings);

wire::ControlReply::RosterEntry make_roster_entry(const ControllerSpec& controller);

}  // namespace twinstore
