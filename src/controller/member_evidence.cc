#include "controller/member_evidence.h"

#include <algorithm>

#include "cluster/disk_history.h"

namespace twinstore {

const wire::DiskInfo& get_next_row(const ClusterMap& map, const ClusterView& view, DiskId disk) {
  const std::optional<wire::DiskInfo>& reset_row = view.disks[disk].reset_row;
  return reset_row ? *reset_row : map.get_disk(disk);
}

EvidenceTally tally_members(const ClusterMap& map, const ClusterView& view,
                            const wire::VolumeConfig& config) {
  EvidenceTally tally;
  for (const wire::Member& member : config.members()) {
    const DiskView& state = view.disks[member.disk()];
    const wire::DiskInfo& disk = get_next_row(map, view, member.disk());
    const DataLocation location = locate_data(disk, config);
    if (location == DataLocation::kLost) continue;
    if (location == DataLocation::kAbsent || state.condition < DiskCondition::kSuspect) {
      tally.add_awaited_member();
    } else if (member.incarnation() == state.incarnation) {
      tally.add_unchanged_member();
    } else {
      tally.add_reopened_member(disk);
    }
  }
  return tally;
}

bool has_reported_copies(const ClusterView& view, const wire::DiskInfo& disk,
                         const wire::VolumeInfo& volume) {
  const DiskView& state = view.disks[disk.id()];
  return state.report != nullptr && state.report->incarnation() == disk.incarnation() &&
         state.report_revision >= std::max(disk.incarnation_revision(), volume.config().revision());
}

const wire::DiskInventory::Copy* find_unlisted_copy(const ClusterView& view, const wire::DiskInfo& disk,
                                                    const wire::VolumeInfo& volume) {
  if (!has_reported_copies(view, disk, volume)) return nullptr;
  const auto& copies = view.disks[disk.id()].report->unlisted_copies();
  const auto copy = std::ranges::find(copies, volume.id(), &wire::DiskInventory::Copy::volume);
  return copy == copies.end() ? nullptr : &*copy;
}

std::vector<DiskId> list_unlisted_copy_disks(const ClusterMap& map, const ClusterView& view,
                                             const wire::VolumeInfo& volume) {
  std::vector<DiskId> disks;
  for (const auto& [id, disk] : map.get_disks()) {
    const bool has_copy = has_reported_copies(view, disk, volume)
                              ? find_unlisted_copy(view, disk, volume) != nullptr
                              : std::ranges::count(volume.unlisted_copy_disks(), id) > 0;
    if (has_copy && !is_fenced(disk, disk.uuid())) disks.push_back(id);
  }
  return disks;
}

}  // namespace twinstore
