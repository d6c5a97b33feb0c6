#include "controller/copy_balancer.h"

#include <algorithm>
#include <cmath>

#include "common/median.h"
#include "controller/volume_size.h"

namespace twinstore {
namespace {

constexpr std::array kCopyTolerances{kNodeCopyTolerance, kDiskTolerance, kDiskTolerance};
// Every volume counts as this share of a disk larger than it is. Small volumes, whose sizes mostly show when
// their write buffers were flushed, thus weigh alike.
constexpr double kBaseVolumeFraction = 1e-4;
// Rounded weights add up exactly, so equal nodes tie and their disks decide.
constexpr double kWeightStepCount = 16;

}  // namespace

CopyBalancer::CopyBalancer(const ClusterMap& map, const ClusterView& view, const Placement& placement)
    : map_(map),
      placement_(placement),
      node_capacities_(map.get_nodes().empty() ? 0 : map.get_nodes().rbegin()->first + 1),
      disk_totals_(view.disks.size()) {
  for (const auto& [id, disk] : map.get_disks()) {
    const DiskView& state = view.disks[id];
    if (!state.is_stable || state.is_commit_log_disk || disk.is_draining()) continue;
    node_capacities_.at(disk.node()) += placement.get_slot(id).relative_capacity;
    if (!state.is_slow && state.has_room) targets_[placement.get_slot(id).site][disk.node()].push_back(id);
  }
  weigh_volumes(view);
  for (const auto& [id, volume] : map.get_volumes()) {
    KeyspaceLoad& keyspace = keyspaces_[map.find_volume_keyspace(id)];
    keyspace.nodes.resize(node_capacities_.size());
    keyspace.disks.resize(disk_totals_.size());
    for (const wire::Member& member : volume.config().members()) {
      if (!member.is_leaving()) add_weight(keyspace, member.disk(), weights_[id]);
    }
  }
  for (auto& [row, keyspace] : keyspaces_) {
    for (const SiteId site : {0U, 1U}) summarize_loads(keyspace, site);
  }
  find_spreading_keyspaces();
}

void CopyBalancer::summarize_loads(KeyspaceLoad& keyspace, SiteId site) const {
  Load& least = keyspace.least_loads[site] = {INFINITY, INFINITY, INFINITY};
  double weight = 0;
  double capacity = 0;
  for (const auto& [node, disks] : targets_[site]) {
    weight += keyspace.nodes[node];
    capacity += node_capacities_[node];
    for (const DiskId disk : disks)
      std::ranges::transform(least, get_load(keyspace, disk, 0, 0), least.begin(), std::ranges::min);
  }
  keyspace.mean_loads[site] = capacity == 0 ? 0 : weight / capacity;
}

void CopyBalancer::find_spreading_keyspaces() {
  for (const auto& [id, volume] : map_.get_volumes()) {
    KeyspaceLoad& keyspace = keyspaces_.at(map_.find_volume_keyspace(id));
    for (const wire::Member& source : volume.config().members()) {
      bool& is_spreading = keyspace.is_spreading[placement_.get_slot(source.disk()).site];
      if (is_spreading || source.is_leaving() || !is_above_mean(keyspace, source.disk())) continue;
      DiskList others;
      for (const wire::Member& member : volume.config().members()) {
        if (member.disk() != source.disk()) others.push_back(member.disk());
      }
      is_spreading = find_target(keyspace, id, source.disk(), others, [](DiskId) { return true; }) != 0;
    }
  }
}

void CopyBalancer::weigh_volumes(const ClusterView& view) {
  std::vector<uint64_t> capacities;
  for (const DiskView& disk : view.disks) {
    if (disk.report != nullptr) capacities.push_back(disk.report->capacity_bytes());
  }
  const double base_bytes = 1 + (kBaseVolumeFraction * static_cast<double>(select_lower_median(capacities)));
  struct Total {
    double bytes = 0;
    size_t volume_count = 0;
  };
  absl::flat_hash_map<const wire::KeyspaceInfo*, Total> totals;
  // In bytes at first, and 0 for a volume that has not been measured.
  weights_.resize(map_.get_volumes().empty() ? 0 : map_.get_volumes().rbegin()->first + 1);
  for (const auto& [id, volume] : map_.get_volumes()) {
    const std::optional<uint64_t> bytes = find_volume_bytes(view, volume);
    if (!bytes) continue;
    Total& total = totals[map_.find_volume_keyspace(id)];
    total.bytes += weights_[id] = base_bytes + static_cast<double>(*bytes);
    ++total.volume_count;
  }
  for (const auto& [id, volume] : map_.get_volumes()) {
    const Total& total = totals[map_.find_volume_keyspace(id)];
    const double ratio =
        weights_[id] == 0 ? 1 : weights_[id] * static_cast<double>(total.volume_count) / total.bytes;
    weights_[id] = std::max(1.0, std::round(kWeightStepCount * ratio)) / kWeightStepCount;
  }
}

void CopyBalancer::add_weight(KeyspaceLoad& keyspace, DiskId disk, double weight) {
  keyspace.nodes[placement_.get_slot(disk).node] += weight;
  keyspace.disks[disk] += weight;
  disk_totals_[disk] += weight;
}

Load CopyBalancer::get_load(const KeyspaceLoad& keyspace, DiskId disk, double node_change,
                            double disk_change) const {
  const DiskSlot& slot = placement_.get_slot(disk);
  return {(keyspace.nodes[slot.node] + node_change) /
              std::max(slot.relative_capacity, node_capacities_[slot.node]),
          (keyspace.disks[disk] + disk_change) / slot.relative_capacity,
          (disk_totals_[disk] + disk_change) / slot.relative_capacity};
}

bool CopyBalancer::is_above_mean(const KeyspaceLoad& keyspace, DiskId disk) const {
  return get_load(keyspace, disk, 0, 0)[0] >= keyspace.mean_loads[placement_.get_slot(disk).site];
}

DiskId CopyBalancer::find_target(const KeyspaceLoad& keyspace, VolumeId volume, DiskId source,
                                 const DiskList& others,
                                 const std::function<bool(DiskId)>& is_allowed) const {
  const DiskSlot& slot = placement_.get_slot(source);
  const double half_weight = weights_[volume] / 2;
  const Load source_load = get_load(keyspace, source, -half_weight, -half_weight);
  if (!exceeds_any_tolerance(source_load, keyspace.least_loads[slot.site], kCopyTolerances)) return 0;
  DiskId best = 0;
  Load best_load{};
  for (const auto& [node, disks] : targets_[slot.site]) {
    const MachineId machine = placement_.get_slot(disks.front()).machine;
    if (std::ranges::any_of(others,
                            [&](DiskId other) { return placement_.get_slot(other).machine == machine; }))
      continue;
    const double node_change = node == slot.node ? -half_weight : half_weight;
    if (get_load(keyspace, disks.front(), node_change, 0)[0] > source_load[0]) continue;
    for (const DiskId disk : disks) {
      if (!placement_.is_independent(disk, others)) continue;
      const Load load = get_load(keyspace, disk, node_change, half_weight);
      if (!is_move_useful(source_load, load, kCopyTolerances)) continue;
      const bool is_better = best == 0 || load < best_load ||
                             (load == best_load && hash_pair(volume, disk) < hash_pair(volume, best));
      if (!is_better || !is_allowed(disk)) continue;
      best = disk;
      best_load = load;
    }
  }
  return best;
}

DiskId CopyBalancer::move_copy(const wire::VolumeInfo& volume, DiskId source, const DiskList& others,
                               const std::function<bool(DiskId)>& is_allowed) {
  KeyspaceLoad& keyspace = keyspaces_.at(map_.find_volume_keyspace(volume.id()));
  if (keyspace.is_spreading[placement_.get_slot(source).site] && !is_above_mean(keyspace, source)) return 0;
  const DiskId target = find_target(keyspace, volume.id(), source, others, is_allowed);
  if (target == 0) return 0;
  add_weight(keyspace, source, -weights_[volume.id()]);
  add_weight(keyspace, target, weights_[volume.id()]);
  return target;
}

}  // namespace twinstore
