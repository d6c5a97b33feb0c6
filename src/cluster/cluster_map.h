#pragma once

#include <array>
#include <deque>
#include <map>
#include <optional>
#include <ranges>
#include <set>
#include <string_view>

#include "cluster/machine_table.h"
#include "cluster/row_table.h"
#include "cluster/split_tree.h"
#include "common/ids.h"
#include "common/result.h"
#include "twinstore/wire/cluster.pb.h"

namespace twinstore {

inline constexpr uint32_t kMaxVolumeId = 65536;
// The map retains this many decisions, and as many administrative actions.
inline constexpr size_t kMaxEventCount = 1000;
// Starts the codes of the events that any token may add.
inline constexpr std::string_view kTransferEventPrefix = "TRANSFER_";

// One revision of the cluster map. Revision 0 is the empty map. Pointers and references into it are
// valid until the next apply(). Lookups by id take constant time.
class ClusterMap {
 public:
  // Applies a complete update, or the delta that follows this revision. On error nothing changes.
  Result<> apply(const wire::MapUpdate& update);
  [[nodiscard]] wire::MapUpdate make_complete_update() const;
  // Sets the revision and the hashes that make `update` the successor of this revision.
  void stamp_update(wire::MapUpdate& update) const;

  [[nodiscard]] Revision get_revision() const { return revision_; }
  [[nodiscard]] uint64_t get_hash() const { return hash_; }
  [[nodiscard]] const wire::ClusterSettings& get_settings() const { return settings_; }
  [[nodiscard]] const std::map<NodeId, wire::NodeInfo>& get_nodes() const { return nodes_.get_rows(); }
  [[nodiscard]] const std::map<DiskId, wire::DiskInfo>& get_disks() const { return disks_.get_rows(); }
  [[nodiscard]] const MachineTable& get_machines() const { return machines_; }
  // The volumes of the keyspaces.
  [[nodiscard]] const std::map<VolumeId, wire::VolumeInfo>& get_volumes() const {
    return volumes_.get_rows();
  }
  [[nodiscard]] const std::map<VolumeId, wire::VolumeInfo>& get_commit_logs() const {
    return commit_logs_.get_rows();
  }
  // The commit logs, and then the volumes of the keyspaces.
  [[nodiscard]] auto get_all_volumes() const {
    return std::views::join(std::array{std::views::all(get_commit_logs()), std::views::all(get_volumes())});
  }
  // Only get_node() and get_disk() also return these.
  [[nodiscard]] const std::map<NodeId, wire::NodeInfo>& get_removed_nodes() const {
    return nodes_.get_removed_rows();
  }
  [[nodiscard]] const std::map<DiskId, wire::DiskInfo>& get_removed_disks() const {
    return disks_.get_removed_rows();
  }
  // Oldest first.
  [[nodiscard]] const std::deque<wire::Event>& get_events() const { return events_; }

  // Rows are never erased, so an id taken from this map is always valid.
  [[nodiscard]] const wire::NodeInfo& get_node(NodeId id) const { return nodes_.get(id); }
  [[nodiscard]] const wire::DiskInfo& get_disk(DiskId id) const { return disks_.get(id); }
  [[nodiscard]] const wire::VolumeInfo& get_volume(VolumeId id) const {
    return is_commit_log(id) ? commit_logs_.get(id) : volumes_.get(id);
  }
  [[nodiscard]] SiteId get_disk_site(DiskId id) const { return get_node(get_disk(id).node()).site(); }

  // These return null or 0 if there is none.
  [[nodiscard]] const wire::NodeInfo* find_node(NodeId id) const { return nodes_.find(id); }
  [[nodiscard]] const wire::DiskInfo* find_disk(DiskId id) const { return disks_.find(id); }
  [[nodiscard]] const wire::VolumeInfo* find_volume(VolumeId id) const {
    return is_commit_log(id) ? commit_logs_.find(id) : volumes_.find(id);
  }
  [[nodiscard]] const wire::KeyspaceInfo* find_keyspace(std::string_view name) const;
  [[nodiscard]] const wire::KeyspaceInfo* find_volume_keyspace(VolumeId volume) const;
  // Also 0 while the keyspace's volumes are not created yet.
  [[nodiscard]] VolumeId find_key_volume(std::string_view key) const;
  // The same for a key or outcome cell with the placement hash `hash`.
  [[nodiscard]] VolumeId find_hash_volume(const wire::KeyspaceInfo& keyspace, uint64_t hash) const;
  [[nodiscard]] NodeId find_owner_node(VolumeId volume) const;

  [[nodiscard]] const SplitTree& get_splits() const { return splits_; }
  // Whether `volume` has had fewer splits than its keyspace asks for.
  [[nodiscard]] bool is_split_pending(VolumeId volume) const;
  // In ascending order. The initial ones may not be created yet.
  [[nodiscard]] std::vector<VolumeId> list_keyspace_volumes(const wire::KeyspaceInfo& keyspace) const;
  // Before the splits that created the volumes above `last_volume`.
  [[nodiscard]] wire::KeyShare get_key_share(VolumeId volume, VolumeId last_volume = kMaxVolumeId) const;
  // Of the volumes that descend from the same initial one as `volume`, the one whose share has `cell_key`.
  [[nodiscard]] VolumeId find_related_volume(VolumeId volume, std::string_view cell_key) const;
  // Above the ids of all keyspaces' volumes, created or not.
  [[nodiscard]] VolumeId get_next_volume_id() const;

  // The site that owns `volume` while both are healthy.
  [[nodiscard]] SiteId get_home_site(VolumeId volume) const;
  // False if either node is unknown or removed.
  [[nodiscard]] bool are_in_different_sites(NodeId left, NodeId right) const;

 private:
  void put_rows(const wire::MapUpdate& update);

  Revision revision_ = 0;
  uint64_t hash_ = 0;
  std::deque<uint64_t> ancestor_hashes_;
  wire::ClusterSettings settings_;
  RowTable<wire::NodeInfo> nodes_;
  MachineTable machines_;
  RowTable<wire::DiskInfo> disks_;
  RowTable<wire::VolumeInfo> volumes_;
  RowTable<wire::VolumeInfo, kFirstCommitLogId> commit_logs_;
  std::deque<wire::Event> events_;
  SplitTree splits_;
};

// The number of volumes that the keyspace has once its splits have finished.
inline uint32_t get_target_volume_count(const wire::KeyspaceInfo& keyspace) {
  return keyspace.volume_count() << keyspace.split_count();
}

// Returns null if `disk` is not in the write set.
const wire::Member* find_member(const wire::VolumeConfig& config, DiskId disk);

inline bool is_same_scrub(const wire::ScrubResult& left, const wire::ScrubResult& right) {
  return left.epoch() == right.epoch() && left.sequence() == right.sequence() &&
         left.time_seconds() == right.time_seconds();
}

// Whether an operator replaced the data with `uuid` on `disk`, or declared it lost.
bool is_fenced(const wire::DiskInfo& disk, std::string_view uuid);

// The disks in the volume's configuration, history and stale copies.
std::set<DiskId> get_copy_disks(const wire::VolumeInfo& volume);

// The hash that `update` gives for `revision`, if it names one.
std::optional<uint64_t> find_revision_hash(const wire::MapUpdate& update, Revision revision);

}  // namespace twinstore
