#pragma once

#include <algorithm>
#include <vector>

#include "cluster/cluster_map.h"

namespace twinstore {

// Whether the last scrub marked the copy on `disk` as differing.
inline bool is_mismatched(const wire::VolumeInfo& volume, DiskId disk) {
  return std::ranges::count(volume.last_scrub().mismatched_disks(), disk) > 0;
}

// Whether it is marked because it differs from a majority. Its cells are then neither served nor copied; its
// log entries, which the owner wrote, stay valid. A later salvage replaces every copy, and ends the verdict.
inline bool is_outvoted(const wire::VolumeInfo& volume, DiskId disk) {
  const wire::ScrubResult& scrub = volume.last_scrub();
  // A result without a majority marks at least two disks.
  return is_mismatched(volume, disk) && (scrub.has_majority() || scrub.mismatched_disks_size() == 1) &&
         scrub.epoch() > volume.salvage_epoch();
}

// Whether `member` is in sync, and may own the volume or be copied.
inline bool is_usable_copy(const wire::VolumeInfo& volume, const wire::Member& member) {
  return member.is_in_sync() && !is_outvoted(volume, member.disk());
}

inline void order_mismatched_last(const wire::VolumeInfo& volume, std::vector<DiskId>& disks) {
  std::ranges::stable_partition(disks, [&](DiskId disk) { return !is_mismatched(volume, disk); });
}

}  // namespace twinstore
