#include "cluster/site_readiness.h"

#include <algorithm>

#include "cluster/failure_domains.h"
#include "cluster/outvoted_copy.h"

namespace twinstore {
namespace {

// Whether a voter outside `lost_site` exchanges messages with a quorum of such voters.
bool has_connected_quorum(const ClusterMap& map, const StatusEvidence& evidence, SiteId lost_site,
                          ptrdiff_t voter_count) {
  std::vector<PeerId> voters;
  for (const wire::NodeInfo& controller : map.get_settings().controllers()) {
    if (controller.site() != lost_site && evidence.voting_controllers.contains(controller.id()))
      voters.push_back(controller.id());
  }
  const auto is_cut = [&](PeerId sender, PeerId receiver) {
    const auto heard = evidence.heard_controllers.find(receiver);
    return heard != evidence.heard_controllers.end() && !heard->second.contains(sender);
  };
  return std::ranges::any_of(voters, [&](PeerId leader) {
    const auto is_connected = [&](PeerId voter) { return !is_cut(leader, voter) && !is_cut(voter, leader); };
    return 2 * std::ranges::count_if(voters, is_connected) > voter_count;
  });
}

}  // namespace

std::vector<std::string> list_storage_obstacles(const ClusterMap& map, SiteId site,
                                                const std::set<DiskId>& up_disks) {
  std::set<DiskId> site_disks = up_disks;
  std::erase_if(site_disks, [&](DiskId disk) { return map.get_disk_site(disk) != site; });
  size_t missing_count = 0;
  size_t missing_log_count = 0;
  size_t full_count = 0;
  for (const auto& [id, volume] : map.get_all_volumes()) {
    bool has_copy = false;
    bool has_full_disk = false;
    for (const wire::Member& member : volume.config().members()) {
      if (map.get_disk_site(member.disk()) != site) continue;
      const wire::DiskInfo& disk = map.get_disk(member.disk());
      has_copy |= is_usable_copy(volume, member) && member.incarnation() == disk.incarnation() &&
                  up_disks.contains(disk.id());
      has_full_disk |= disk.is_full();
    }
    (is_commit_log(id) ? missing_log_count : missing_count) += has_copy ? 0 : 1;
    full_count += has_full_disk && !is_commit_log(id) ? 1 : 0;
  }
  std::vector<std::string> obstacles;
  const size_t volume_count = map.get_volumes().size();
  if (volume_count == 0) obstacles.emplace_back("no volume exists yet");
  if (missing_count > 0)
    obstacles.push_back(
        fmt::format("it has no confirmed in-sync copy of {} of {} volumes", missing_count, volume_count));
  if (volume_count > 0 && map.get_commit_logs().empty()) obstacles.emplace_back("no commit log exists yet");
  if (missing_log_count > 0)
    obstacles.push_back(fmt::format("it has no confirmed in-sync copy of {} of {} commit logs",
                                    missing_log_count, map.get_commit_logs().size()));
  if (const size_t domain_count = count_failure_domains(map, site_disks); domain_count < 2)
    obstacles.push_back(fmt::format(
        "writes need 2 working disk groups on different machines, and it has {} confirmed", domain_count));
  if (full_count > 0)
    obstacles.push_back(fmt::format("its disks of {} of {} volumes are full", full_count, volume_count));
  return obstacles;
}

void add_failover_readiness(const ClusterMap& map, const StatusEvidence& evidence,
                            const std::set<DiskId>& up_disks, v1::GetStatusResponse& status) {
  bool is_ready = !status.sites().empty();
  const auto voter_count = std::ranges::count_if(status.controllers(), &v1::ControllerStatus::is_voter);
  for (int index = 0; index < status.sites_size(); ++index) {
    v1::SiteStatus& site = *status.mutable_sites(index);
    for (std::string& obstacle : list_storage_obstacles(map, index, up_disks))
      site.add_takeover_obstacles(std::move(obstacle));
    const auto survivor_count =
        std::ranges::count_if(status.controllers(), [&](const v1::ControllerStatus& controller) {
          return controller.state() == v1::COMPONENT_STATE_UP &&
                 controller.site() != status.sites(1 - index).name();
        });
    if (evidence.active_controller == 0 || evidence.is_map_unconfirmed) {
      site.add_takeover_obstacles("no quorum of controllers is confirmed");
    } else if (2 * survivor_count <= voter_count) {
      site.add_takeover_obstacles(
          fmt::format("{} of {} controllers would vote, which is no quorum", survivor_count, voter_count));
    } else if (!has_connected_quorum(map, evidence, 1 - index, voter_count)) {
      site.add_takeover_obstacles("its controllers and the witnesses do not reach each other");
    }
    if (evidence.has_map_conflict) site.add_takeover_obstacles("etcd does not hold the latest cluster map");
    is_ready &= site.takeover_obstacles().empty();
  }
  if (!evidence.live_controllers.empty()) status.set_is_failover_ready(is_ready);
}

v1::ComponentState get_link_state(const ClusterMap& map, const StatusEvidence& evidence) {
  v1::ComponentState state = v1::COMPONENT_STATE_UNKNOWN;
  for (const auto& [node, report] : evidence.node_reports) {
    for (const auto& [peer, peer_report] : evidence.node_reports) {
      if (!map.are_in_different_sites(node, peer) || report->map_revision() == 0 ||
          peer_report->map_revision() == 0 || std::ranges::count(report->uncontacted_nodes(), peer) > 0)
        continue;
      if (std::ranges::count(report->unreachable_nodes(), peer) == 0) return v1::COMPONENT_STATE_UP;
      // A node that has just started is unreachable for its peers, and does not list them.
      if (std::ranges::count(peer_report->unreachable_nodes(), node) > 0) state = v1::COMPONENT_STATE_DOWN;
    }
  }
  return state;
}

}  // namespace twinstore
