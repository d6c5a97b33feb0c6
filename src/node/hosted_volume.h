#pragma once

#include "node/message_queue.h"
#include "replication/replicated_volume.h"

namespace twinstore {

// One copy of a volume or commit log on this node: its replication role, its state machine and, while it is
// the owner, the service that it gives.
class HostedVolume {
 public:
  virtual ~HostedVolume() = default;

  [[nodiscard]] ReplicatedVolume& get_replication() { return replication_; }
  [[nodiscard]] DiskId get_disk() const { return disk_; }
  [[nodiscard]] virtual bool is_serving() const = 0;
  // See CommitWriter::is_stalled().
  [[nodiscard]] virtual bool is_stalled() const { return false; }

  // Call whenever the volume's row in the map changes, before handling any further event.
  virtual void apply_map() { replication_.apply_map(); }
  // Holds the message until this owner can handle it.
  void handle_owner_message(NodeId sender, wire::PeerMessage& message);
  virtual void handle_ack(const wire::AppendAck& ack) { replication_.handle_ack(ack); }
  virtual void tick() { replication_.tick(); }

 protected:
  HostedVolume(const NodeContext& context, LocalDisk disk, const StoredVolume& stored,
               std::unique_ptr<StateMachine> state);

  // See ReplicatedVolume::OwnershipListener.
  virtual void handle_ownership(Mirror* mirror) = 0;
  // Returns false, and leaves `message` unchanged, if it must wait.
  virtual bool try_handle_message(NodeId sender, wire::PeerMessage& message) = 0;
  void retry_waiting_messages();

  [[nodiscard]] const NodeContext& get_node() const { return context_; }
  [[nodiscard]] StateMachine& get_state_machine() const { return *state_; }

 private:
  const NodeContext& context_;
  const DiskId disk_;
  const std::unique_ptr<StateMachine> state_;
  ReplicatedVolume replication_;
  MessageQueue waiting_messages_;
};

// The volume or commit log whose owner handles `message`; 0 if the message is not for an owner.
VolumeId get_addressed_volume(const wire::PeerMessage& message);

}  // namespace twinstore
