#pragma once

#include <absl/container/flat_hash_map.h>

#include <functional>
#include <map>

#include "cluster/placement.h"
#include "controller/cluster_view.h"

namespace twinstore {

// Chooses the moves of copies that even out each keyspace's bytes: first over the nodes of a site and then
// over their disks, both in proportion to capacity, and last the disks' totals. It lasts for one revision.
class CopyBalancer {
 public:
  // All arguments outlive the balancer.
  CopyBalancer(const ClusterMap& map, const ClusterView& view, const Placement& placement);

  // Returns the best disk to which the copy of `volume` should move from `source`, and counts that move; or
  // 0. The disk is independent of `others`, and `is_allowed`.
  DiskId move_copy(const wire::VolumeInfo& volume, DiskId source, const DiskList& others,
                   const std::function<bool(DiskId)>& is_allowed);

 private:
  // Sums of weights, by NodeId and by DiskId. A volume of its keyspace's mean size weighs 1.
  struct KeyspaceLoad {
    std::vector<double> nodes;
    std::vector<double> disks;
    // By SiteId, the least of each measure among the site's targets. It spares most copies the search.
    std::array<Load, 2> least_loads{};
    // By SiteId, the load per capacity that each node would have in an exact balance.
    std::array<double, 2> mean_loads{};
    // By SiteId, whether a node above the mean can give up a copy. The others then keep theirs: what makes
    // them uneven now may not once they have their share.
    std::array<bool, 2> is_spreading{};
  };

  void weigh_volumes(const ClusterView& view);
  void summarize_loads(KeyspaceLoad& keyspace, SiteId site) const;
  void find_spreading_keyspaces();
  void add_weight(KeyspaceLoad& keyspace, DiskId disk, double weight);
  // With `node_change` added to the load of the disk's node, and `disk_change` to its own.
  [[nodiscard]] Load get_load(const KeyspaceLoad& keyspace, DiskId disk, double node_change,
                              double disk_change) const;

  [[nodiscard]] bool is_above_mean(const KeyspaceLoad& keyspace, DiskId disk) const;
  [[nodiscard]] DiskId find_target(const KeyspaceLoad& keyspace, VolumeId volume, DiskId source,
                                   const DiskList& others,
                                   const std::function<bool(DiskId)>& is_allowed) const;

  const ClusterMap& map_;
  const Placement& placement_;
  // By SiteId and then by node, the disks that may gain copies.
  std::array<std::map<NodeId, std::vector<DiskId>>, 2> targets_;
  // By NodeId, the relative capacity of the disks that keep copies.
  std::vector<double> node_capacities_;
  // By VolumeId.
  std::vector<double> weights_;
  absl::flat_hash_map<const wire::KeyspaceInfo*, KeyspaceLoad> keyspaces_;
  // By DiskId, of all keyspaces.
  std::vector<double> disk_totals_;
};

}  // namespace twinstore
