#include "node/volume_forks.h"

#include <algorithm>

#include "node/hosted_volume.h"

namespace twinstore {

std::vector<VolumeId> VolumeForks::take_new_children(const Replica& parent) {
  const std::span<const VolumeId> children = context_.map.get_splits().get_children(parent.get_volume());
  // A forced recovery may have removed children from the map.
  const size_t known_count =
      std::min(children.size(),
               std::exchange(child_counts_[{parent.get_volume(), parent.get_disk().id}], children.size()));
  return {children.begin() + static_cast<ptrdiff_t>(known_count), children.end()};
}

void VolumeForks::add_fork(Replica& parent, VolumeId child) {
  Fork& fork = forks_[{parent.get_volume(), parent.get_disk().id}];
  fork.parent = &parent;
  fork.children.push_back(child);
}

void VolumeForks::remove_copy(VolumeId volume, DiskId disk) {
  child_counts_.erase({volume, disk});
  forks_.erase({volume, disk});
}

void VolumeForks::start_forks(const std::function<bool(VolumeId parent, DiskId disk)>& can_skip) {
  for (auto& [id, fork] : forks_) {
    if (fork.replica_fork || can_skip(id.first, id.second)) continue;
    fork.replica_fork = std::make_unique<ReplicaFork>(context_.runtime, *fork.parent, fork.children.front(),
                                                      std::bind_front(&VolumeForks::finish_fork, this, id));
  }
}

void VolumeForks::finish_fork(CopyId id, const StoredVolume& child) {
  Fork& fork = forks_.at(id);
  fork.children.pop_front();
  fork.replica_fork.reset();
  if (fork.children.empty()) forks_.erase(id);
  on_forked_(id.first, id.second, child);
}

bool VolumeForks::has_fork(DiskId disk) const {
  return std::ranges::any_of(forks_, [&](const auto& entry) { return entry.first.second == disk; });
}

std::vector<VolumeId> VolumeForks::list_pending_children(VolumeId parent, DiskId disk) const {
  const auto fork = forks_.find({parent, disk});
  if (fork == forks_.end()) return {};
  return {fork->second.children.begin(), fork->second.children.end()};
}

bool VolumeForks::is_waiting(VolumeId volume, DiskId disk) const {
  if (is_forking(volume, disk)) return true;
  for (VolumeId parent = 0; (parent = context_.map.get_splits().get_parent(volume)) != 0; volume = parent) {
    const auto fork = forks_.find({parent, disk});
    if (fork != forks_.end() && std::ranges::count(fork->second.children, volume) > 0) return true;
  }
  return false;
}

bool VolumeForks::try_hold_message(NodeId sender, wire::PeerMessage& message) {
  if (forks_.empty()) return false;
  const VolumeId volume = message.has_append() ? message.append().volume() : get_addressed_volume(message);
  const wire::VolumeInfo* row = context_.map.find_volume(volume);
  if (row == nullptr ||
      !is_waiting(volume, message.has_append() ? message.append().disk() : row->config().owner()))
    return false;
  messages_.push(sender, message, context_.runtime.now());
  return true;
}

}  // namespace twinstore
