#include "scan/owner_history.h"

#include <algorithm>
#include <ranges>

namespace twinstore {
namespace {

// Of one volume.
constexpr size_t kMaxOwnerCount = 8;

}  // namespace

void OwnerHistory::apply_update(const wire::MapUpdate& update) {
  if (update.is_complete()) first_revision_ = context_.map.get_revision();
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
  const auto add_node = [&](NodeId node) {
    if (std::ranges::count(nodes, node) == 0 && context_.leases.get_unreachable_duration(node) == 0ns)
      nodes.push_back(node);
  };
  if (revision < std::min(first_revision_, context_.map.get_volume(volume).config().revision())) {
    std::ranges::for_each(std::views::keys(context_.map.get_nodes()), add_node);
  } else if (const auto owners = owners_.find(volume); owners != owners_.end()) {
    for (const Owner& owner : owners->second) {
      const wire::DiskInfo* disk =
          owner.end_revision > revision ? context_.map.find_disk(owner.disk) : nullptr;
      // Any other disk that is down may never answer.
      if (disk != nullptr && disk->incarnation() == owner.incarnation &&
          (disk->state() == wire::DISK_STATE_UP || disk->is_suspended()))
        add_node(disk->node());
    }
  }
  return nodes;
}

}  // namespace twinstore
