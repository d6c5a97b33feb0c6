#pragma once

#include <absl/container/flat_hash_map.h>
#include <absl/container/inlined_vector.h>

#include <array>
#include <functional>
#include <span>
#include <vector>

#include "cluster/balance.h"
#include "cluster/cluster_map.h"

namespace twinstore {

using DiskList = absl::InlinedVector<DiskId, 6>;

// Any commit log may hold any volume's latest writes, so they have this many copies in each site that can
// hold them, whatever `copies_per_site` is. A site that holds a log alone has the other site's too.
inline constexpr size_t kCommitLogCopiesPerSite = 2;

// Breaks ties between disks differently for each volume, which spreads a disk's volumes over many peers.
uint64_t hash_pair(VolumeId volume, DiskId disk);

// Where a disk is, and how much the map has put on it.
struct DiskSlot {
  SiteId site = 0;
  NodeId node = 0;
  MachineId machine = 0;
  // Equal for the disks of one disk group.
  uint32_t group = 0;
  // Its capacity relative to the median of its site. Rounded, so that disks of one kind are equal.
  double relative_capacity = 1;
  int32_t replica_count = 0;
  int32_t owned_count = 0;
  int32_t leaving_count = 0;
  // Copies of commit logs, which the other counts omit.
  int32_t log_count = 0;
};

// The failure domains and loads of a map's disks, and the choice of disks for new copies.
class Placement {
 public:
  // Returns the cost of adding a copy to a disk, which ranks before its load; negative excludes the disk.
  using CostFunction = std::function<int(DiskId)>;

  // `map` outlives the placement. `capacities` has bytes by DiskId; a disk without any counts as the median.
  explicit Placement(const ClusterMap& map, std::span<const uint64_t> capacities = {});

  [[nodiscard]] const DiskSlot& get_slot(DiskId disk) const { return slots_[disk]; }
  [[nodiscard]] int32_t get_node_log_count(DiskId disk) const {
    return node_loads_[slots_[disk].node].log_count;
  }
  [[nodiscard]] const std::vector<DiskId>& get_site_disks(SiteId site) const { return site_disks_[site]; }

  // Adds (`sign` 1) or removes (-1) the load of `config`.
  void count_config(VolumeId volume, const wire::VolumeConfig& config, int sign);

  // Whether `disk` shares neither a disk group nor a machine with any of `others`.
  [[nodiscard]] bool is_independent(DiskId disk, std::span<const DiskId> others) const;
  // By SiteId. Two copies on one machine count once towards a volume's target.
  [[nodiscard]] std::array<uint32_t, 2> count_site_machines(std::span<const DiskId> disks) const;

  // The cheapest disk of `site` that is least loaded for its capacity, or 0. Among equals it evens out the
  // nodes' copies and owners, since one event loop serves them all.
  [[nodiscard]] DiskId choose_disk(SiteId site, VolumeId volume, const CostFunction& get_cost,
                                   bool is_owner = false) const;

  // The ownership of the keyspace on the node of `disk`, of all keyspaces there, and on the disk.
  [[nodiscard]] Load get_owner_load(VolumeId volume, DiskId disk) const;
  [[nodiscard]] bool is_owner_move_useful(VolumeId volume, DiskId owner, DiskId target) const;

  // Chooses the members and owner of each of `volumes`, and counts their load. Copies in a site are
  // independent. Each disk joins a bounded number of distinct replica sets. A volume gets fewer than
  // copies_per_site copies in a site that has too few eligible disks, and at least two in a site that
  // can hold them if the other site has no eligible disk.
  std::vector<wire::VolumeConfig> place_volumes(const ClusterMap& map, std::span<const VolumeId> volumes,
                                                const CostFunction& get_cost);
  // The same for a commit log. The owner is on `home_node`, or is 0 if no disk there is eligible.
  wire::VolumeConfig place_commit_log(VolumeId log, NodeId home_node, const CostFunction& get_cost);

 private:
  struct NodeLoad {
    int32_t replica_count = 0;
    int32_t owned_count = 0;
    int32_t log_count = 0;
  };

  void set_relative_capacities(SiteId site, std::span<const uint64_t> capacities);
  // Until no move within a site is useful.
  void balance_owners(std::span<const VolumeId> volumes, std::vector<wire::VolumeConfig>& configs);
  [[nodiscard]] DiskList choose_site_copies(SiteId site, VolumeId volume, size_t copy_count,
                                            const CostFunction& get_cost, bool is_home) const;

  const ClusterMap& map_;
  std::vector<DiskSlot> slots_;
  std::vector<NodeLoad> node_loads_;
  // By the volume's keyspace, and then by NodeId.
  absl::flat_hash_map<const wire::KeyspaceInfo*, std::vector<int32_t>> keyspace_owned_counts_;
  std::array<std::vector<DiskId>, 2> site_disks_;
};

}  // namespace twinstore
