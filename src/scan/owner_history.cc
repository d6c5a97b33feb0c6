#include "scan/owner_history.h"

#include <algorithm>

namespace twinstore {
namespace {

// Of one volume.
constexpr size_t kMaxOwnerCount = 8;

}  // namespace

void OwnerHistory::apply_update(const wire::MapUpdate& update) {
  for (const wire::VolumeInfo& volume : update.volumes()) {
    const wire::Member* owner = find_member(volume.config(), volume.config().owner());
    if (owner == nullptr || is_commit_log(volume.id())) continue;
    std::vector<Owner>& owners = owners_[volume.id()];
    if (!owners.empty()) owners.back().end_revision = context_.map.get_revision();
    std::erase_if(owners, [&](const Owner& former) { return former.disk == owner->disk(); });
    if (owners.size() == kMaxOwnerCount) owners.erase(owners.begin());
    owners.push_back({owner->disk(), owner->incarnation()});
  }
}

OwnerHistory::NodeList OwnerHistory::list_snapshot_nodes(VolumeId volume, Revision revision) const {
  NodeList nodes;
  if (const NodeId node = context_.map.find_owner_node(volume)) nodes.push_back(node);
  const auto owners = owners_.find(volume);
  if (owners == owners_.end()) return nodes;
  for (const Owner& owner : owners->second) {
    if (owner.end_revision <= revision) continue;
    const wire::DiskInfo* disk = context_.map.find_disk(owner.disk);
    if (disk != nullptr && std::ranges::count(nodes, disk->node()) == 0 &&
        disk->state() == wire::DISK_STATE_UP && disk->incarnation() == owner.incarnation &&
        context_.leases.get_unreachable_duration(disk->node()) == 0ns)
      nodes.push_back(disk->node());
  }
  return nodes;
}

}  // namespace twinstore
