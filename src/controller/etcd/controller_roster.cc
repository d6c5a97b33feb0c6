#include "controller/etcd/controller_roster.h"

#include <algorithm>

#include "cluster/controller_votes.h"

namespace twinstore {

const ControllerSpec* ControllerRoster::find_controller(PeerId id) const {
  const auto controller = std::ranges::find(controllers, id, &ControllerSpec::id);
  return controller == controllers.end() ? nullptr : &*controller;
}

ControllerRoster make_controller_roster(const Topology& topology) {
  ControllerRoster roster{.controllers = topology.controllers};
  for (const ControllerSpec& controller : topology.controllers) roster.intended_voters.insert(controller.id);
  return roster;
}

ControllerRoster make_controller_roster(const Topology& topology, const wire::ClusterSettings& settings) {
  ControllerRoster roster{.revision = settings.controllers_revision(),
                          .intended_voters = list_intended_voters(settings),
                          .pinned_site = get_pinned_site(settings)};
  for (const wire::NodeInfo& row : settings.controllers()) {
    ControllerSpec& controller = roster.controllers.emplace_back();
    controller.id = row.id();
    controller.name = row.name();
    controller.site = row.site();
    const auto in_file = std::ranges::find(topology.controllers, row.id(), &ControllerSpec::id);
    controller.etcd_peer_address = row.etcd_peer_address().empty() && in_file != topology.controllers.end()
                                       ? in_file->etcd_peer_address
                                       : row.etcd_peer_address();
  }
  return roster;
}

wire::ControlReply::RosterEntry make_roster_entry(const ControllerSpec& controller) {
  wire::ControlReply::RosterEntry entry;
  entry.set_id(controller.id);
  entry.set_name(controller.name);
  entry.set_site(controller.site);
  return entry;
}

}  // namespace twinstore
