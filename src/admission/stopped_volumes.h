#pragma once

#include <algorithm>
#include <set>
#include <utility>

#include "cluster/cluster_map.h"

namespace twinstore {

// The volumes that, by the map, have no owner that can serve. Their requests wait without using any capacity.
class StoppedVolumes {
 public:
  const std::set<VolumeId>& list_volumes(const ClusterMap& map) {
    if (std::exchange(revision_, map.get_revision()) == map.get_revision()) return volumes_;
    volumes_.clear();
    for (const auto& [id, volume] : map.get_volumes()) {
      const wire::Member* owner = find_member(volume.config(), volume.config().owner());
      const wire::DiskInfo* disk = owner == nullptr ? nullptr : map.find_disk(owner->disk());
      if (disk == nullptr || !owner->is_in_sync() || disk->state() != wire::DISK_STATE_UP ||
          disk->incarnation() != owner->incarnation()) {
        volumes_.insert(id);
      }
    }
    return volumes_;
  }

 private:
  Revision revision_ = 0;
  std::set<VolumeId> volumes_;
};

}  // namespace twinstore
