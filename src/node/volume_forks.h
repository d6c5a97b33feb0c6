#pragma once

#include <deque>
#include <map>

#include "node/message_queue.h"
#include "replication/replica_fork.h"

namespace twinstore {

// The forks in progress on this node's disks, and the messages that wait for them. A copy that has missed
// several splits forks its children one after another.
class VolumeForks {
 public:
  using Callback = std::function<void(VolumeId parent, DiskId disk, const StoredVolume& child)>;

  VolumeForks(const NodeContext& context, Callback on_forked)
      : context_(context), on_forked_(std::move(on_forked)) {}

  // The children in the map that no earlier call has returned for this copy. A child's copy that was deleted
  // since is therefore not forked again.
  std::vector<VolumeId> take_new_children(const Replica& parent);
  // The fork waits for start_forks().
  void add_fork(Replica& parent, VolumeId child);
  // Starts the next fork of each copy that has none in progress, unless `can_skip` accepts the copy.
  void start_forks(const std::function<bool(VolumeId parent, DiskId disk)>& can_skip);
  // Call before the replica is destroyed.
  void remove_copy(VolumeId volume, DiskId disk);

  [[nodiscard]] bool has_fork(DiskId disk) const;
  [[nodiscard]] bool is_forking(VolumeId parent, DiskId disk) const {
    return forks_.contains({parent, disk});
  }
  // The children that the copy has yet to fork.
  [[nodiscard]] std::vector<VolumeId> list_pending_children(VolumeId parent, DiskId disk) const;
  // Whether the copy is forking, or a fork has yet to create it or one of its ancestors.
  [[nodiscard]] bool is_waiting(VolumeId volume, DiskId disk) const;

  // Takes an Append, or a message for an owner, if its copy is waiting. A resend would lengthen the pause.
  bool try_hold_message(NodeId sender, wire::PeerMessage& message);
  std::deque<MessageQueue::Entry> take_messages() { return messages_.take_all(); }

 private:
  using CopyId = std::pair<VolumeId, DiskId>;

  struct Fork {
    Replica* parent = nullptr;
    std::deque<VolumeId> children;
    // That of the first child, once it has started.
    std::unique_ptr<ReplicaFork> replica_fork;
  };

  void finish_fork(CopyId id, const StoredVolume& child);

  const NodeContext& context_;
  const Callback on_forked_;
  // How many children take_new_children() has returned.
  std::map<CopyId, size_t> child_counts_;
  std::map<CopyId, Fork> forks_;
  MessageQueue messages_;
};

}  // namespace twinstore
