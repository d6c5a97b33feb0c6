#pragma once

#include <algorithm>

#include "cluster/cluster_map.h"

namespace twinstore {

// Whether the last scrub marked the copy on `disk` as differing.
inline bool is_mismatched(const wire::VolumeInfo& volume, DiskId disk) {
  return std::ranges::count(volume.last_scrub().mismatched_disks(), disk) > 0;
}

// Whether it is marked, and an unmarked in-sync member can serve in its place.
inline bool is_outvoted(const wire::VolumeInfo& volume, DiskId disk) {
  return is_mismatched(volume, disk) &&
         std::ranges::any_of(volume.config().members(), [&](const wire::Member& member) {
           return member.is_in_sync() && !is_mismatched(volume, member.disk());
         });
}

}  // namespace twinstore
