#include "cluster/placement.h"

#include <xxhash.h>

#include <algorithm>
#include <cmath>
#include <tuple>
#include <utility>

#include "common/median.h"

namespace twinstore {
namespace {

// More sets per disk give a rebuild more sources; fewer make it less likely that simultaneous failures
// cover a whole set. See journal/decisions/placement.md.
constexpr size_t kReplicaSetsPerDisk = 12;

// A file system's capacity varies a little with its contents.
constexpr double kCapacityStepCount = 8;

}  // namespace

uint64_t hash_pair(VolumeId volume, DiskId disk) {
  const uint64_t pair = (uint64_t{volume} << 32) | disk;
  return XXH3_64bits(&pair, sizeof(pair));
}

Placement::Placement(const ClusterMap& map, std::span<const uint64_t> capacities) : map_(map) {
  std::map<std::string_view, uint32_t> groups;
  slots_.resize(map.get_disks().empty() ? 0 : map.get_disks().rbegin()->first + 1);
  for (const auto& [id, disk] : map.get_disks()) {
    const auto group = groups.try_emplace(disk.group(), groups.size()).first;
    slots_[id] = {.site = map.get_disk_site(id),
                  .node = disk.node(),
                  .machine = map.get_machines().get_machine(disk.node()),
                  .group = group->second};
    site_disks_[slots_[id].site].push_back(id);
    if (disk.node() >= node_loads_.size()) node_loads_.resize(disk.node() + 1);
  }
  for (const SiteId site : {0U, 1U}) set_relative_capacities(site, capacities);
  for (const auto& [id, volume] : map.get_all_volumes()) count_config(id, volume.config(), 1);
}

void Placement::set_relative_capacities(SiteId site, std::span<const uint64_t> capacities) {
  std::vector<DiskId> disks = site_disks_[site];
  std::erase_if(disks, [&](DiskId disk) { return disk >= capacities.size() || capacities[disk] == 0; });
  std::vector<uint64_t> known_capacities;
  known_capacities.reserve(disks.size());
  for (const DiskId disk : disks) known_capacities.push_back(capacities[disk]);
  const auto median = static_cast<double>(select_lower_median(known_capacities));
  for (const DiskId disk : disks) {
    const double step_count = std::round(kCapacityStepCount * static_cast<double>(capacities[disk]) / median);
    slots_[disk].relative_capacity = std::max(1.0, step_count) / kCapacityStepCount;
  }
}

void Placement::count_config(VolumeId volume, const wire::VolumeConfig& config, int sign) {
  for (const wire::Member& member : config.members()) {
    DiskSlot& slot = slots_[member.disk()];
    NodeLoad& node = node_loads_[slot.node];
    if (is_commit_log(volume)) {
      slot.log_count += sign;
      node.log_count += sign;
      continue;
    }
    (member.is_leaving() ? slot.leaving_count : slot.replica_count) += sign;
    if (!member.is_leaving()) node.replica_count += sign;
    if (member.disk() != config.owner()) continue;
    slot.owned_count += sign;
    node.owned_count += sign;
    keyspace_owned_counts_.try_emplace(map_.find_volume_keyspace(volume), node_loads_.size())
        .first->second[slot.node] += sign;
  }
}

bool Placement::is_independent(DiskId disk, std::span<const DiskId> others) const {
  return std::ranges::none_of(others, [&](DiskId other) {
    return slots_[other].group == slots_[disk].group || slots_[other].machine == slots_[disk].machine;
  });
}

std::array<uint32_t, 2> Placement::count_site_machines(std::span<const DiskId> disks) const {
  std::array<uint32_t, 2> counts{};
  for (size_t index = 0; index < disks.size(); ++index) {
    const DiskSlot& slot = slots_[disks[index]];
    counts[slot.site] += std::ranges::none_of(
        disks.first(index), [&](DiskId other) { return slots_[other].machine == slot.machine; });
  }
  return counts;
}

DiskId Placement::choose_disk(SiteId site, VolumeId volume, const CostFunction& get_cost,
                              bool is_owner) const {
  // Other copies go to the disks that own the most, which leaves the rest for the next owners.
  const int owned_sign = is_owner ? 1 : -1;
  DiskId best = 0;
  std::tuple<int, int32_t, int32_t, int32_t, int32_t, uint64_t> best_rank;
  for (const DiskId disk : site_disks_[site]) {
    const int cost = get_cost(disk);
    if (cost < 0) continue;
    const DiskSlot& slot = slots_[disk];
    const NodeLoad& node = node_loads_[slot.node];
    // Rounded down, so that large and small disks tie and share volumes.
    const auto scale = [&](int32_t count) { return static_cast<int32_t>(count / slot.relative_capacity); };
    const std::tuple rank =
        is_commit_log(volume)
            ? std::tuple(cost, node.log_count, slot.log_count, 0, 0, hash_pair(volume, disk))
            : std::tuple(cost, scale(slot.replica_count), scale(node.replica_count),
                         owned_sign * node.owned_count, owned_sign * slot.owned_count,
                         hash_pair(volume, disk));
    if (best != 0 && rank >= best_rank) continue;
    best = disk;
    best_rank = rank;
  }
  return best;
}

Load Placement::get_owner_load(VolumeId volume, DiskId disk) const {
  const DiskSlot& slot = slots_[disk];
  const auto counts =
      keyspace_owned_counts_.find(is_commit_log(volume) ? nullptr : map_.find_volume_keyspace(volume));
  return {(counts == keyspace_owned_counts_.end() ? 0 : counts->second[slot.node]) + 0.5,
          node_loads_[slot.node].owned_count + 0.5, slot.owned_count + 0.5};
}

bool Placement::is_owner_move_useful(VolumeId volume, DiskId owner, DiskId target) const {
  if (slots_[owner].node == slots_[target].node) return false;
  Load owner_load = get_owner_load(volume, owner);
  for (double& count : owner_load) --count;
  return is_move_useful(owner_load, get_owner_load(volume, target),
                        {kNodeOwnerTolerance, kNodeOwnerTolerance, kDiskTolerance});
}

void Placement::balance_owners(std::span<const VolumeId> volumes, std::vector<wire::VolumeConfig>& configs) {
  for (bool has_moved = true; std::exchange(has_moved, false);) {
    for (size_t index = 0; index < volumes.size(); ++index) {
      wire::VolumeConfig& config = configs[index];
      for (const wire::Member& member : config.members()) {
        if (slots_[member.disk()].site != slots_[config.owner()].site ||
            !is_owner_move_useful(volumes[index], config.owner(), member.disk()))
          continue;
        count_config(volumes[index], config, -1);
        config.set_owner(member.disk());
        count_config(volumes[index], config, 1);
        has_moved = true;
      }
    }
  }
}

DiskList Placement::choose_site_copies(SiteId site, VolumeId volume, size_t copy_count,
                                       const CostFunction& get_cost, bool is_home) const {
  // In an irregular topology the first choice can conflict with every other disk.
  constexpr size_t kMaxAttemptCount = 4;
  DiskList best;
  DiskList excluded;
  while (best.size() < copy_count && excluded.size() < kMaxAttemptCount) {
    DiskList copies;
    while (copies.size() < copy_count) {
      const DiskId disk = choose_disk(
          site, volume,
          [&](DiskId candidate) {
            const bool is_allowed =
                is_independent(candidate, copies) && std::ranges::count(excluded, candidate) == 0;
            return is_allowed ? get_cost(candidate) : -1;
          },
          is_home && copies.empty());
      if (disk == 0) break;
      copies.push_back(disk);
    }
    if (copies.empty()) break;
    excluded.push_back(copies.front());
    if (copies.size() > best.size()) best = copies;
  }
  return best;
}

std::vector<wire::VolumeConfig> Placement::place_volumes(const ClusterMap& map,
                                                         std::span<const VolumeId> volumes,
                                                         const CostFunction& get_cost) {
  const size_t copy_count = std::max(1U, map.get_settings().copies_per_site());
  const size_t site_disk_count = std::max(site_disks_[0].size(), site_disks_[1].size());
  const size_t max_set_count = std::max<size_t>(1, site_disk_count * kReplicaSetsPerDisk / copy_count);
  std::vector<DiskList> sets;
  std::vector<wire::VolumeConfig> configs;
  for (const VolumeId volume : volumes) {
    const SiteId home = map.get_home_site(volume);
    if (sets.size() < max_set_count) {
      DiskList& set = sets.emplace_back();
      for (const SiteId site : {0, 1}) {
        for (const DiskId disk : choose_site_copies(site, volume, copy_count, get_cost, site == home))
          set.push_back(disk);
      }
      // Nothing commits in one disk group (C11).
      if (set.size() == 1) set = choose_site_copies(slots_[set.front()].site, volume, 2, get_cost, true);
    }
    // The sets were chosen least loaded first, so every prefix of them is balanced.
    const DiskList& set = sets[configs.size() % max_set_count];
    wire::VolumeConfig& config = configs.emplace_back();
    for (const DiskId disk : set) config.add_members()->set_disk(disk);
    const auto owner = std::ranges::min_element(set, {}, [&](DiskId disk) {
      const DiskSlot& slot = slots_[disk];
      return std::tuple(slot.site != home, slot.owned_count, node_loads_[slot.node].owned_count);
    });
    if (owner != set.end()) config.set_owner(*owner);
    count_config(volume, config, 1);
  }
  balance_owners(volumes, configs);
  return configs;
}

wire::VolumeConfig Placement::place_commit_log(VolumeId log, NodeId home_node, const CostFunction& get_cost) {
  const auto prefer_home_node = [&](DiskId disk) {
    const int cost = get_cost(disk);
    return cost < 0 || slots_[disk].node == home_node ? std::min(cost, 0) : cost + 1;
  };
  wire::VolumeConfig config;
  for (const SiteId site : {0, 1}) {
    for (const DiskId disk :
         choose_site_copies(site, log, kCommitLogCopiesPerSite, prefer_home_node, false)) {
      config.add_members()->set_disk(disk);
      if (slots_[disk].node == home_node) config.set_owner(disk);
    }
  }
  if (config.owner() != 0) count_config(log, config, 1);
  return config;
}

}  // namespace twinstore
