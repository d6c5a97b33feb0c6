#include "sim/salvage.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "common/check.h"

namespace twinstore::sim {
namespace {

constexpr Duration kRoundInterval = 2s;

void declare_absent_data_lost(Scenario& scenario, Client& client) {
  std::vector<std::string> names;
  for (const auto& [id, disk] : scenario.get_cluster().get_map().get_disks()) {
    if (disk.state() == wire::DISK_STATE_UP && has_absent_data(disk)) names.push_back(disk.name());
  }
  if (names.empty()) return;
  const auto response =
      scenario.wait_for_call<v1::ChangeResponse>([&](auto done) { declare_lost(client, names, done); });
  scenario.get_world().trace("DeclareLost: {}",
                             response ? response->description() : response.error().message);
}

// Returns whether the cluster accepted it.
bool try_to_accept_loss(Scenario& scenario, Client& client, VolumeId volume) {
  const auto response =
      scenario.wait_for_call<v1::ChangeResponse>([&](auto done) { accept_loss(client, volume, "", done); });
  scenario.get_world().trace("AcceptLoss: {}", response ? response->description() : response.error().message);
  return response.has_value();
}

void crash_random_nodes(Cluster& cluster) {
  World& world = cluster.get_world();
  const std::vector<NodeId> nodes = cluster.list_nodes();
  for (int64_t count = world.get_random().choose({0, 0, 1, 3}); count > 0; --count) {
    world.run_for(world.get_random().draw_logarithmic_duration(5ms, 1s));
    const NodeId node = world.get_random().choose(nodes);
    cluster.cut_power(node);
    cluster.start(node);
  }
}

std::map<std::string, Timestamp> find_last_acknowledged_versions(const History& history) {
  std::map<std::string, Timestamp> versions;
  for (const Operation& operation : history.get_operations()) {
    for (const Access& access : operation.accesses) {
      Timestamp& version = versions[history.get_keys()[access.key]];
      if (access.is_write()) version = std::max(version, operation.version);
    }
  }
  return versions;
}

std::vector<std::string> list_intact_keys(Scenario& scenario, KeyVersions versions) {
  const ClusterMap& map = scenario.get_cluster().get_map();
  std::map<std::string, Timestamp> acknowledged = find_last_acknowledged_versions(scenario.get_history());
  const auto is_affected = [&](const std::string& key) {
    const auto has_write_in = [&](const wire::VolumeInfo& volume) {
      const auto first = versions[key].lower_bound(volume.lost_period().start_micros());
      return volume.has_lost_period() && first != versions[key].end() &&
             *first <= volume.lost_period().end_micros();
    };
    const VolumeId id = map.find_key_volume(key);
    if (id == 0 || std::ranges::any_of(map.get_commit_logs(),
                                       [&](const auto& entry) { return has_write_in(entry.second); }))
      return true;
    const wire::VolumeInfo& volume = map.get_volume(id);
    return has_write_in(volume) && acknowledged[key] <= volume.lost_period().end_micros();
  };
  std::vector<std::string> keys = scenario.get_history().get_written_keys();
  std::erase_if(keys, is_affected);
  return keys;
}

}  // namespace

void lose_last_site(Scenario& scenario) {
  Cluster& cluster = scenario.get_cluster();
  World& world = scenario.get_world();
  Random& random = world.get_random();
  const SiteId site = random.draw_index(2);
  world.trace("FAULT outage of site {}, and then the other's destruction", site);
  for (const NodeId node : cluster.list_nodes(site)) cluster.cut_power(node);
  world.run_for(random.draw_duration(1s, 4s));
  for (const NodeId node : cluster.list_nodes(site)) cluster.start(node);
  world.run_for(random.draw_logarithmic_duration(10ms, 2s));
  for (const NodeId node : cluster.list_nodes(1 - site)) cluster.cut_power(node);
  for (Disk& disk : cluster.get_disks()) {
    if (disk.get_machine().get_site() != site) disk.wipe();
  }
}

std::vector<std::string> salvage_volumes(Scenario& scenario) {
  Cluster& cluster = scenario.get_cluster();
  const KeyVersions versions = cluster.get_checker().list_logged_versions();
  // The volumes then restart without the lost writes, and state no period.
  const bool is_period_unknown = has_forced_recovery_lost_data(cluster.get_map());
  cluster.get_checker().accept_loss();
  Client& client = cluster.add_client(kNorth);
  const auto run_round = [&] {
    declare_absent_data_lost(scenario, client);
    std::vector<VolumeId> volumes;
    for (const auto& [id, volume] : cluster.get_map().get_all_volumes()) volumes.push_back(id);
    // The cluster refuses those that recover by themselves.
    for (const VolumeId id : volumes) {
      const wire::VolumeInfo& volume = cluster.get_map().get_volume(id);
      if (volume.salvage_epoch() > volume.activated_epoch() || !try_to_accept_loss(scenario, client, id))
        continue;
      TWINSTORE_PROBE("sim.accept_loss");
      crash_random_nodes(cluster);
    }
    return scenario.get_world().run_until([&] { return cluster.is_fully_redundant(); }, kRoundInterval);
  };
  scenario.require_by_polling("the salvage did not restore redundancy", run_round, 2 * kRecoveryTimeout);
  return is_period_unknown ? std::vector<std::string>() : list_intact_keys(scenario, versions);
}

}  // namespace twinstore::sim
