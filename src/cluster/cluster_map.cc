#include "cluster/cluster_map.h"

#include <xxhash.h>

#include <algorithm>
#include <numeric>
#include <set>

#include "cluster/key_share.h"
#include "common/keys.h"

namespace twinstore {
namespace {

constexpr size_t kMaxAncestorCount = 1024;
constexpr uint32_t kMaxDiskId = 1 << 20;

// Checks that every id in `update` is in range and names a row of `update` or of `base`.
Result<> validate_rows(const wire::MapUpdate& update, const ClusterMap& base) {
  const auto refuse = [&](std::string_view kind, uint32_t id) {
    return make_error(ErrorCode::kInvalidArgument, "map revision {} has an invalid row for {} {}",
                      update.revision(), kind, id);
  };
  std::set<NodeId> nodes;
  for (const auto& node : update.nodes()) {
    if (node.id() == 0 || is_controller(node.id()) || node.site() > 1) return refuse("node", node.id());
    nodes.insert(node.id());
  }
  const auto has_node = [&](NodeId node) { return base.find_node(node) != nullptr || nodes.contains(node); };
  std::set<DiskId> disks;
  for (const auto& disk : update.disks()) {
    if (disk.id() == 0 || disk.id() > kMaxDiskId || !has_node(disk.node())) return refuse("disk", disk.id());
    disks.insert(disk.id());
  }
  const auto has_disk = [&](const auto& copy) {
    return base.find_disk(copy.disk()) != nullptr || disks.contains(copy.disk());
  };
  const auto is_valid_config = [&](const wire::VolumeConfig& config) {
    return std::ranges::all_of(config.members(), has_disk) &&
           (config.owner() == 0 || find_member(config, config.owner()) != nullptr);
  };
  for (const auto& volume : update.volumes()) {
    const bool is_valid_id =
        is_commit_log(volume.id())
            ? volume.id() < kFirstCommitLogId + kFirstControllerId &&
                  (has_node(volume.home_node()) || base.get_removed_nodes().contains(volume.home_node()))
            : volume.id() > volume.origin().parent() && volume.id() <= kMaxVolumeId;
    if (!is_valid_id || !is_valid_config(volume.config()) ||
        !std::ranges::all_of(volume.history(), is_valid_config) ||
        !std::ranges::all_of(volume.stale(), has_disk)) {
      return refuse("volume", volume.id());
    }
  }
  return {};
}

enum class EventClass : uint8_t { kDecision, kAction, kTransfer };

EventClass get_event_class(const wire::Event& event) {
  if (event.token_name().empty()) return EventClass::kDecision;
  return event.code().starts_with(kTransferEventPrefix) ? EventClass::kTransfer : EventClass::kAction;
}

// Each class is bounded separately, so that none displaces another.
void trim_events(std::deque<wire::Event>& events, EventClass event_class) {
  const auto is_selected = [&](const wire::Event& event) { return get_event_class(event) == event_class; };
  for (size_t count = std::ranges::count_if(events, is_selected); count > kMaxEventCount; --count) {
    events.erase(std::ranges::find_if(events, is_selected));
  }
}

}  // namespace

Result<> ClusterMap::apply(const wire::MapUpdate& update) {
  if (update.is_complete()) {
    ClusterMap replacement;
    if (auto valid = validate_rows(update, replacement); !valid) return valid;
    replacement.ancestor_hashes_.assign(update.ancestor_hashes().begin(), update.ancestor_hashes().end());
    replacement.put_rows(update);
    *this = std::move(replacement);
    return {};
  }
  if (update.revision() != revision_ + 1) {
    return make_error(ErrorCode::kFailedPrecondition, "map revision {} does not follow revision {}",
                      update.revision(), revision_);
  }
  if (update.previous_hash() != hash_) {
    return make_error(ErrorCode::kDataLoss, "map revision {} follows hash {:x}, expected {:x}",
                      update.revision(), update.previous_hash(), hash_);
  }
  if (auto valid = validate_rows(update, *this); !valid) return valid;
  ancestor_hashes_.push_back(hash_);
  if (ancestor_hashes_.size() > kMaxAncestorCount) ancestor_hashes_.pop_front();
  put_rows(update);
  return {};
}

void ClusterMap::put_rows(const wire::MapUpdate& update) {
  revision_ = update.revision();
  hash_ = update.hash();
  if (update.has_settings()) settings_ = update.settings();
  for (const auto& node : update.nodes()) nodes_.put(node);
  if (!update.nodes().empty()) machines_ = MachineTable(get_nodes());
  for (const auto& disk : update.disks()) disks_.put(disk);
  std::set<VolumeId> new_children;
  for (const auto& volume : update.volumes()) {
    if (volume.has_origin() && find_volume(volume.id()) == nullptr) new_children.insert(volume.id());
    is_commit_log(volume.id()) ? commit_logs_.put(volume) : volumes_.put(volume);
  }
  for (const VolumeId child : new_children) splits_.add_child(child, get_volume(child).origin());
  if (update.events().empty()) return;
  events_.insert(events_.end(), update.events().begin(), update.events().end());
  for (const EventClass event_class : {EventClass::kDecision, EventClass::kAction, EventClass::kTransfer})
    trim_events(events_, event_class);
}

wire::MapUpdate ClusterMap::make_complete_update() const {
  wire::MapUpdate update;
  update.set_revision(revision_);
  update.set_is_complete(true);
  update.set_hash(hash_);
  if (!ancestor_hashes_.empty()) update.set_previous_hash(ancestor_hashes_.back());
  update.mutable_ancestor_hashes()->Add(ancestor_hashes_.begin(), ancestor_hashes_.end());
  *update.mutable_settings() = settings_;
  for (const auto& [id, node] : get_nodes()) *update.add_nodes() = node;
  for (const auto& [id, disk] : get_disks()) *update.add_disks() = disk;
  for (const auto& [id, node] : get_removed_nodes()) *update.add_nodes() = node;
  for (const auto& [id, disk] : get_removed_disks()) *update.add_disks() = disk;
  for (const auto& [id, volume] : get_all_volumes()) *update.add_volumes() = volume;
  for (const auto& event : events_) *update.add_events() = event;
  return update;
}

void ClusterMap::stamp_update(wire::MapUpdate& update) const {
  update.set_revision(revision_ + 1);
  update.set_previous_hash(hash_);
  update.clear_hash();
  const std::string bytes = update.SerializeAsString();
  update.set_hash(XXH64(bytes.data(), bytes.size(), 0));
}

const wire::KeyspaceInfo* ClusterMap::find_keyspace(std::string_view name) const {
  for (const auto& keyspace : settings_.keyspaces()) {
    if (keyspace.name() == name) return &keyspace;
  }
  return nullptr;
}

const wire::KeyspaceInfo* ClusterMap::find_volume_keyspace(VolumeId volume) const {
  const VolumeId root = splits_.get_root(volume);
  for (const auto& keyspace : settings_.keyspaces()) {
    if (root >= keyspace.first_volume() && root - keyspace.first_volume() < keyspace.volume_count()) {
      return &keyspace;
    }
  }
  return nullptr;
}

VolumeId ClusterMap::find_key_volume(std::string_view key) const {
  const auto* keyspace = find_keyspace(get_keyspace_name(key));
  return keyspace == nullptr ? 0 : find_hash_volume(*keyspace, compute_placement_hash(key));
}

VolumeId ClusterMap::find_hash_volume(const wire::KeyspaceInfo& keyspace, uint64_t hash) const {
  if (keyspace.volume_count() == 0) return 0;
  const VolumeId root = keyspace.first_volume() + (hash % keyspace.volume_count());
  return find_volume(root) != nullptr ? splits_.find_leaf(root, hash / keyspace.volume_count()) : 0;
}

bool ClusterMap::is_split_pending(VolumeId volume) const {
  const wire::KeyspaceInfo* keyspace = find_volume_keyspace(volume);
  return keyspace != nullptr && splits_.get_split_count(volume) < keyspace->split_count();
}

std::vector<VolumeId> ClusterMap::list_keyspace_volumes(const wire::KeyspaceInfo& keyspace) const {
  std::vector<VolumeId> volumes(keyspace.volume_count());
  std::iota(volumes.begin(), volumes.end(), keyspace.first_volume());
  for (size_t index = 0; index < volumes.size(); ++index)
    std::ranges::copy(splits_.get_children(volumes[index]), std::back_inserter(volumes));
  std::ranges::sort(volumes);
  return volumes;
}

wire::KeyShare ClusterMap::get_key_share(VolumeId volume, VolumeId last_volume) const {
  wire::KeyShare share;
  share.set_split_count(splits_.get_split_count(volume, last_volume));
  if (share.split_count() == 0) return share;
  share.set_initial_volume_count(find_volume_keyspace(volume)->volume_count());
  share.set_bits(splits_.get_bits(volume));
  return share;
}

VolumeId ClusterMap::find_related_volume(VolumeId volume, std::string_view cell_key) const {
  if (splits_.get_split_count(volume) == 0) return volume;
  return splits_.find_leaf(splits_.get_root(volume),
                           compute_cell_key_hash(cell_key) / find_volume_keyspace(volume)->volume_count());
}

VolumeId ClusterMap::get_next_volume_id() const {
  VolumeId id = get_volumes().empty() ? 1 : get_volumes().rbegin()->first + 1;
  for (const auto& keyspace : settings_.keyspaces())
    id = std::max(id, keyspace.first_volume() + keyspace.volume_count());
  return id;
}

NodeId ClusterMap::find_owner_node(VolumeId volume) const {
  const auto* row = find_volume(volume);
  return row == nullptr || row->config().owner() == 0 ? 0 : get_disk(row->config().owner()).node();
}

bool ClusterMap::are_in_different_sites(NodeId left, NodeId right) const {
  const wire::NodeInfo* left_node = find_node(left);
  const wire::NodeInfo* right_node = find_node(right);
  return left_node != nullptr && right_node != nullptr && left_node->site() != right_node->site();
}

SiteId ClusterMap::get_home_site(VolumeId volume) const {
  if (is_commit_log(volume)) return get_node(get_volume(volume).home_node()).site();
  const auto* keyspace = find_volume_keyspace(volume);
  return keyspace != nullptr && keyspace->has_home_site() ? keyspace->home_site() : volume % 2;
}

const wire::Member* find_member(const wire::VolumeConfig& config, DiskId disk) {
  for (const auto& member : config.members()) {
    if (member.disk() == disk) return &member;
  }
  return nullptr;
}

bool is_fenced(const wire::DiskInfo& disk, std::string_view uuid) {
  return std::ranges::count(disk.fenced_uuids(), uuid) > 0;
}

std::set<DiskId> get_copy_disks(const wire::VolumeInfo& volume) {
  std::set<DiskId> disks;
  for (const wire::Member& member : volume.config().members()) disks.insert(member.disk());
  for (const wire::VolumeConfig& config : volume.history()) {
    for (const wire::Member& member : config.members()) disks.insert(member.disk());
  }
  for (const wire::StaleCopy& copy : volume.stale()) disks.insert(copy.disk());
  return disks;
}

std::optional<uint64_t> find_revision_hash(const wire::MapUpdate& update, Revision revision) {
  if (revision > update.revision()) return std::nullopt;
  const uint64_t distance = update.revision() - revision;
  if (distance == 0) return update.hash();
  if (distance == 1) return update.previous_hash();
  const auto& ancestors = update.ancestor_hashes();
  if (distance > static_cast<uint64_t>(ancestors.size())) return std::nullopt;
  return ancestors[static_cast<int>(ancestors.size() - distance)];
}

}  // namespace twinstore
