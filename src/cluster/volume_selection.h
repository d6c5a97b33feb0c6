#pragma once

#include <functional>
#include <set>

#include "cluster/cluster_map.h"

namespace twinstore {

// The volumes and commit logs that satisfy a predicate, which may read the volume's row and any disk's. An
// update without disks costs only as much as its own rows.
class VolumeSelection {
 public:
  VolumeSelection(const ClusterMap& map, std::function<bool(const wire::VolumeInfo&)> predicate)
      : map_(map), predicate_(std::move(predicate)) {}

  // Call with each update, once the map has applied it.
  void apply_update(const wire::MapUpdate& update) {
    if (!update.is_complete() && update.disks().empty()) {
      for (const wire::VolumeInfo& volume : update.volumes()) test_volume(map_.get_volume(volume.id()));
      return;
    }
    volumes_.clear();
    for (const auto& [id, volume] : map_.get_all_volumes()) test_volume(volume);
  }

  [[nodiscard]] const std::set<VolumeId>& get_volumes() const { return volumes_; }

 private:
  void test_volume(const wire::VolumeInfo& volume) {
    if (predicate_(volume)) {
      volumes_.insert(volume.id());
    } else {
      volumes_.erase(volume.id());
    }
  }

  const ClusterMap& map_;
  const std::function<bool(const wire::VolumeInfo&)> predicate_;
  std::set<VolumeId> volumes_;
};

}  // namespace twinstore
