#pragma once

#include <algorithm>
#include <vector>

#include "cluster/cluster_map.h"

namespace twinstore {

// Whether the last scrub marked the copy on `disk` as differing.
inline bool is_mismatched(const wire::VolumeInfo& volume, DiskId disk) {
  return std::ranges::count(volume.last_scrub().mismatched_disks(), disk) > 0;
}

inline bool is_outvoted_by(const wire::ScrubResult& scrub, DiskId disk) {
  // A result without a majority marks at least two disks.
  return std::ranges::count(scrub.mismatched_disks(), disk) > 0 &&
         (scrub.has_majority() || scrub.mismatched_disks_size() == 1);
}

// Whether it is marked because it differs from a majority. Its cells are then neither served nor copied; its
// log entries, which the owner wrote, stay valid. A later salvage replaces every copy, and ends the verdict.
inline bool is_outvoted(const wire::VolumeInfo& volume, DiskId disk) {
  return is_outvoted_by(volume.last_scrub(), disk) && volume.last_scrub().epoch() > volume.salvage_epoch();
}

// Whether it is outvoted for having another volume's records. That proves it wrong, so it is rebuilt in
// place.
inline bool is_misforked(const wire::VolumeInfo& volume, DiskId disk) {
  return std::ranges::count(volume.last_scrub().misforked_disks(), disk) > 0 && is_outvoted(volume, disk);
}

// Whether the outvoted copy on `disk` began to copy the volume after its verdict, and is in sync. It may
// still have its former cells, as on a disk that got a new UUID after damage.
inline bool is_rebuilt(const wire::VolumeInfo& volume, DiskId disk) {
  const wire::Member* member = find_member(volume.config(), disk);
  return is_outvoted(volume, disk) && member != nullptr && member->is_in_sync() &&
         member->copy_start_epoch() > volume.last_scrub().epoch();
}

// Whether `member` is in sync, and may own the volume or be copied.
inline bool is_usable_copy(const wire::VolumeInfo& volume, const wire::Member& member) {
  return member.is_in_sync() && !is_outvoted(volume, member.disk());
}

inline void order_mismatched_last(const wire::VolumeInfo& volume, std::vector<DiskId>& disks) {
  std::ranges::stable_partition(disks, [&](DiskId disk) { return !is_mismatched(volume, disk); });
}

}  // namespace twinstore
