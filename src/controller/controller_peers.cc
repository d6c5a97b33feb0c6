#include "controller/controller_peers.h"

#include <algorithm>
#include <array>

#include "cluster/controller_votes.h"
#include "common/version.h"

namespace twinstore {
namespace {

// How long a controller must reach, or fail to reach, both sites before leadership follows.
constexpr Duration kReachPeriod = 2s;

}  // namespace

void ControllerPeers::add_report(PeerId sender, const wire::ControllerReport& report, Time now) {
  peers_[sender] = {report, now};
}

wire::ControllerReport ControllerPeers::make_report(const ClusterMap& map, const ReportTable& reports,
                                                    Time now) {
  wire::ControllerReport report;
  report.set_map_revision(map.get_revision());
  report.set_version(get_version());
  std::array<bool, 2> is_site_reached{};
  for (const auto& [id, node] : map.get_nodes()) {
    const NodeRecord* record = reports.find_current_record(id, now);
    const Duration silence = record == nullptr ? Duration::max() : now - record->direct_receive_time;
    if (silence > 3 * timing_.heartbeat_interval) report.add_unheard_nodes(id);
    is_site_reached[node.site()] |= silence < timing_.suspicion_timeout;
  }
  for (const PeerId controller : get_live_controllers(now)) report.add_heard_controllers(controller);
  const bool reaches_both_sites = is_site_reached[0] && is_site_reached[1];
  if (!reach_change_time_ || reaches_both_sites != reaches_both_sites_) reach_change_time_ = now;
  reaches_both_sites_ = reaches_both_sites;
  report.set_is_well_connected(reaches_both_sites && now - *reach_change_time_ >= kReachPeriod);
  return report;
}

const wire::ControllerReport* ControllerPeers::find_current_report(PeerId controller, Time now) const {
  const auto peer = peers_.find(controller);
  const bool is_current =
      peer != peers_.end() && now - peer->second.receive_time < 2 * timing_.suspicion_timeout;
  return is_current ? &peer->second.report : nullptr;
}

std::set<PeerId> ControllerPeers::get_live_controllers(Time now) const {
  std::set<PeerId> controllers{self_};
  for (const auto& [id, peer] : peers_) {
    if (find_current_report(id, now) != nullptr) controllers.insert(id);
  }
  return controllers;
}

std::map<PeerId, std::string> ControllerPeers::get_versions(Time now) const {
  std::map<PeerId, std::string> versions;
  for (const PeerId id : get_live_controllers(now))
    versions[id] = id == self_ ? get_version() : peers_.at(id).report.version();
  return versions;
}

std::set<PeerId> ControllerPeers::get_voting_controllers(Time now) const {
  std::set<PeerId> controllers = get_live_controllers(now);
  std::erase_if(controllers, [&](PeerId id) { return id == self_ || !peers_.at(id).report.is_voting(); });
  return controllers;
}

std::map<PeerId, std::set<PeerId>> ControllerPeers::get_heard_controllers(Time now) const {
  std::map<PeerId, std::set<PeerId>> heard{{self_, get_live_controllers(now)}};
  for (const auto& [id, peer] : peers_) {
    if (const wire::ControllerReport* report = find_current_report(id, now))
      heard[id].insert(report->heard_controllers().begin(), report->heard_controllers().end());
  }
  return heard;
}

PeerId ControllerPeers::find_active_controller(Time now) const {
  PeerId active = 0;
  for (const auto& [id, peer] : peers_) {
    if (!peer.report.is_active() || find_current_report(id, now) == nullptr) continue;
    if (active == 0 || peer.receive_time > peers_.at(active).receive_time) active = id;
  }
  return active;
}

PeerId ControllerPeers::find_relay_target(NodeId node, Time now) const {
  const PeerId active = find_active_controller(now);
  return active != 0 && std::ranges::count(peers_.at(active).report.unheard_nodes(), node) > 0 ? active : 0;
}

bool ControllerPeers::should_await_relays(const ClusterMap& map, const ReportTable& reports, bool is_active,
                                          Time now) {
  if (activity_timer_.add_sample(is_active, now, timing_.suspicion_timeout) || !is_active) return false;
  const auto is_heard_by_peer = [&](NodeId node) {
    return std::ranges::any_of(peers_, [&](const auto& entry) {
      const PeerRecord& peer = entry.second;
      return now - peer.receive_time < 2 * timing_.heartbeat_interval &&
             std::ranges::count(peer.report.unheard_nodes(), node) == 0;
    });
  };
  return std::ranges::any_of(map.get_nodes(), [&](const auto& entry) {
    const NodeRecord* record = reports.find_current_record(entry.first, now);
    return (record == nullptr || now - record->receive_time > 3 * timing_.heartbeat_interval) &&
           is_heard_by_peer(entry.first);
  });
}

PeerId ControllerPeers::choose_better_leader(const ClusterMap& map, Time now) const {
  const wire::ClusterSettings& settings = map.get_settings();
  const std::set<PeerId> voters = list_intended_voters(settings);
  const SiteId leading_site = settings.has_quorum_pin() ? settings.quorum_pin().site() : kWitnessSite;
  const bool is_poorly_connected =
      !reaches_both_sites_ && reach_change_time_ && now - *reach_change_time_ >= kReachPeriod;
  const wire::NodeInfo* self = find_controller(settings, self_);
  // Otherwise the witnesses would pass the leadership around.
  if (self != nullptr && self->site() == leading_site && !is_poorly_connected) return 0;
  PeerId choice = 0;
  for (const wire::NodeInfo& controller : settings.controllers()) {
    const wire::ControllerReport* report = find_current_report(controller.id(), now);
    const auto is_heard = [&](PeerId id) { return std::ranges::count(report->heard_controllers(), id) > 0; };
    if (report == nullptr || !voters.contains(controller.id()) || !report->is_well_connected() ||
        !report->is_voting() || !has_quorum(voters, is_heard) || !is_heard(self_)) {
      continue;
    }
    if (controller.site() == leading_site) return controller.id();
    if (is_poorly_connected) choice = controller.id();
  }
  return choice;
}

}  // namespace twinstore
