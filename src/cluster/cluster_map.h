#pragma once

#include <map>
#include <string_view>

#include "common/ids.h"
#include "common/result.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

// One revision of the cluster map. Revision 0 is the empty map. Pointers and references into it are
// valid until the next apply().
class ClusterMap {
 public:
  // Applies a complete update, or the delta that follows this revision. On error nothing changes.
  Result<> apply(const wire::MapUpdate& update);
  [[nodiscard]] wire::MapUpdate make_complete_update() const;

  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] uint64_t get_hash() const { return hash_; }
  [[nodiscard]] const wire::ClusterSettings& get_settings() const { return settings_; }
  [[nodiscard]] const std::map<NodeId, wire::NodeInfo>& get_nodes() const { return nodes_; }
  [[nodiscard]] const std::map<DiskId, wire::DiskInfo>& get_disks() const { return disks_; }
  [[nodiscard]] const std::map<VolumeId, wire::VolumeInfo>& get_volumes() const { return volumes_; }

  // Rows are never erased, so an id taken from this map is always valid.
  [[nodiscard]] const wire::NodeInfo& get_node(NodeId id) const { return nodes_.at(id); }
  [[nodiscard]] const wire::DiskInfo& get_disk(DiskId id) const { return disks_.at(id); }
  [[nodiscard]] const wire::VolumeInfo& get_volume(VolumeId id) const { return volumes_.at(id); }
  [[nodiscard]] SiteId get_disk_site(DiskId id) const { return get_node(get_disk(id).node()).site(); }

  // These return null or 0 if there is none.
  [[nodiscard]] const wire::KeyspaceInfo* find_keyspace(std::string_view name) const;
  [[nodiscard]] VolumeId find_key_volume(std::string_view key) const;
  [[nodiscard]] NodeId find_owner_node(VolumeId volume) const;

 private:
  Revision revision_ = 0;
  uint64_t hash_ = 0;
  wire::ClusterSettings settings_;
  std::map<NodeId, wire::NodeInfo> nodes_;
  std::map<DiskId, wire::DiskInfo> disks_;
  std::map<VolumeId, wire::VolumeInfo> volumes_;
};

// Returns null if `disk` is not in the write set.
const wire::Member* find_member(const wire::VolumeConfig& config, DiskId disk);

}  // namespace twinstore
