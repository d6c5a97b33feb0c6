#include "controller/member_evidence.h"

#include <algorithm>

#include "cluster/disk_history.h"
#include "cluster/outvoted_copy.h"

namespace twinstore {

const wire::DiskInfo& get_next_row(const ClusterMap& map, const ClusterView& view, DiskId disk) {
  const std::optional<wire::DiskInfo>& reset_row = view.disks[disk].reset_row;
  return reset_row ? *reset_row : map.get_disk(disk);
}

EvidenceTally tally_members(const ClusterMap& map, const ClusterView& view,
                            const wire::VolumeConfig& config) {
  return tally_evidence(map, config, [&](const wire::Member& member) {
    const DiskView& state = view.disks[member.disk()];
    const DataLocation location = locate_data(get_next_row(map, view, member.disk()), config);
    const bool is_available =
        location == DataLocation::kPresent && state.condition >= DiskCondition::kSuspect;
    return MemberObservation{location, is_available ? state.incarnation : 0};
  });
}

bool has_reported_copies(const ClusterView& view, const wire::DiskInfo& disk,
                         const wire::VolumeInfo& volume) {
  const DiskView& state = view.disks[disk.id()];
  return state.report != nullptr && state.report->incarnation() == disk.incarnation() &&
         state.report_revision >= std::max(disk.incarnation_revision(), volume.config().revision());
}

bool may_hide_copy(const ClusterView& view, const wire::DiskInfo& disk, const wire::VolumeInfo& volume) {
  return disk.incarnation() != 0 && !is_fenced(disk, disk.uuid()) && !has_reported_copies(view, disk, volume);
}

const wire::DiskInventory::Copy* find_unlisted_copy(const ClusterView& view, const wire::DiskInfo& disk,
                                                    const wire::VolumeInfo& volume) {
  if (!has_reported_copies(view, disk, volume)) return nullptr;
  const auto& copies = view.disks[disk.id()].report->unlisted_copies();
  const auto copy = std::ranges::find(copies, volume.id(), &wire::DiskInventory::Copy::volume);
  return copy == copies.end() ? nullptr : &*copy;
}

std::vector<wire::FormerCopy> list_former_copies(const ClusterMap& map, const ClusterView& view,
                                                 const wire::VolumeInfo& volume) {
  std::vector<wire::FormerCopy> copies;
  for (const auto& [id, disk] : map.get_disks()) {
    if (is_fenced(disk, disk.uuid())) continue;
    const auto recorded = std::ranges::find(volume.former_copies(), id, &wire::FormerCopy::disk);
    const DataLocation location = recorded == volume.former_copies().end()
                                      ? DataLocation::kLost
                                      : locate_data(disk, recorded->revision());
    const bool is_stale = std::ranges::count(volume.stale(), id, &wire::StaleCopy::disk) > 0;
    const bool has_copy = (is_stale && get_last_full_epoch(disk, volume) != 0) ||
                          find_unlisted_copy(view, disk, volume) != nullptr;
    // A rolled-back disk may have a copy, but an older one than the recorded copy.
    if (has_copy && location != DataLocation::kAbsent) {
      wire::FormerCopy& copy = copies.emplace_back();
      copy.set_disk(id);
      copy.set_revision(disk.trusted_since_revision());
    } else if (location == DataLocation::kAbsent ||
               (location == DataLocation::kPresent && !has_reported_copies(view, disk, volume))) {
      copies.push_back(*recorded);
    }
  }
  return copies;
}

DiskList list_working_in_sync_disks(const ClusterView& view, const wire::VolumeInfo& volume) {
  DiskList disks;
  for (const wire::Member& member : volume.config().members()) {
    const DiskView& disk = view.disks[member.disk()];
    const bool is_working =
        disk.condition >= DiskCondition::kCutOff && disk.incarnation == member.incarnation();
    if (is_usable_copy(volume, member) && is_working) disks.push_back(member.disk());
  }
  return disks;
}

}  // namespace twinstore
