#include "scan/snapshot_retention.h"

#include <algorithm>

namespace twinstore {
namespace {

// Below the fill at which the controller stops placing copies on a disk.
constexpr double kMaxUsedFraction = 0.7;

}  // namespace

bool is_filling(const LocalDisk& disk) {
  const DiskHealth health = disk.store.get_health();
  return static_cast<double>(health.used_bytes) >
         kMaxUsedFraction * static_cast<double>(health.capacity_bytes);
}

bool lacks_local_copy(const NodeContext& context, const wire::VolumeInfo& volume) {
  const wire::NodeInfo* own_node = context.map.find_node(context.node);
  return own_node != nullptr && !is_commit_log(volume.id()) &&
         std::ranges::count_if(volume.config().members(), [&](const wire::Member& member) {
           return member.is_in_sync() && context.map.get_disk_site(member.disk()) == own_node->site();
         }) < 2;
}

void update_snapshot_leases(const NodeContext& context, const std::map<DiskId, LocalDisk>& disks,
                            bool lacks_any_copy, SnapshotLeases& leases) {
  const wire::NodeInfo* own_node = context.map.find_node(context.node);
  if (own_node == nullptr) return;
  const bool is_reachable = std::ranges::any_of(context.map.get_nodes(), [&](const auto& entry) {
    return entry.second.site() != own_node->site() &&
           context.leases.get_unreachable_duration(entry.first) == 0ns;
  });
  leases.set_other_site_reachable(is_reachable);
  if (!is_reachable && !leases.is_empty() && !lacks_any_copy &&
      std::ranges::none_of(disks | std::views::values, is_filling))
    leases.renew_for_other_site();
}

}  // namespace twinstore
