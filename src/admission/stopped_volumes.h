#pragma once

#include "cluster/cluster_map.h"

namespace twinstore {

// Whether, by the map, `volume` has no owner that can serve. Its requests wait without using any capacity.
inline bool is_volume_stopped(const ClusterMap& map, const wire::VolumeInfo& volume) {
  const wire::Member* owner = find_member(volume.config(), volume.config().owner());
  const wire::DiskInfo* disk = owner == nullptr ? nullptr : map.find_disk(owner->disk());
  return disk == nullptr || !owner->is_in_sync() || disk->state() != wire::DISK_STATE_UP ||
         disk->incarnation() != owner->incarnation();
}

}  // namespace twinstore
