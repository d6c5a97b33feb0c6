#pragma once

#include <map>

#include "cluster/cluster_map.h"
#include "controller/cluster_view.h"

namespace twinstore {

// The bytes that each node has yet to fetch, and the pending copies that a lagging node may give up. A node
// lags if it is slow or stores more slowly than it receives, and its repairs will last for a while.
//
// journal/decisions/repair-moves.md has the measurements.
class RepairLoads {
 public:
  RepairLoads(const ClusterMap& map, const ClusterView& view);

  [[nodiscard]] bool is_movable(VolumeId volume, DiskId disk) const {
    return copies_.contains({volume, disk});
  }
  // Whether `target` would finish well before `source`, even with the whole movable copy of `volume`.
  [[nodiscard]] bool is_move_useful(VolumeId volume, DiskId source, DiskId target) const;
  [[nodiscard]] uint64_t get_pending_bytes(DiskId disk) const;
  void record_move(VolumeId volume, DiskId source, DiskId target);

 private:
  void count_pending_bytes(const std::map<NodeId, const wire::RepairReport*>& reports);
  [[nodiscard]] NodeId get_node(DiskId disk) const { return map_.get_disk(disk).node(); }

  const ClusterMap& map_;
  std::map<NodeId, uint64_t> pending_bytes_;
  // Of the lagging nodes.
  std::map<NodeId, uint64_t> backlog_seconds_;
  std::map<std::pair<VolumeId, DiskId>, const wire::RepairReport::Copy*> copies_;
};

}  // namespace twinstore
