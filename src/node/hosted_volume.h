#pragma once

#include "node/message_queue.h"
#include "replication/replicated_volume.h"
#include "transaction/salvaging_state_machine.h"
#include "transaction/volume_owner.h"

namespace twinstore {

// One copy of a volume on this node: its replication role, its transaction state and, while it is the
// serving owner, its reads and transactions.
class HostedVolume {
 public:
  HostedVolume(const NodeContext& context, HybridClock& clock, const WatermarkTable& watermarks,
               LocalDisk disk, const StoredVolume& stored);

  [[nodiscard]] ReplicatedVolume& get_replication() { return replication_; }
  [[nodiscard]] DiskId get_disk() const { return disk_; }
  [[nodiscard]] bool is_serving() const { return owner_ != nullptr; }
  [[nodiscard]] const VolumeState& get_state() const { return state_; }
  [[nodiscard]] uint32_t get_blocked_count() const { return owner_ ? owner_->get_blocked_count() : 0; }
  // Null unless it serves.
  [[nodiscard]] OwnerContext* find_owner_context() { return owner_ ? &owner_->get_context() : nullptr; }

  // Holds the message until this owner serves.
  void handle_owner_message(NodeId sender, wire::PeerMessage& message);
  void handle_ack(const wire::AppendAck& ack);
  // Reads a snapshot; any copy that has it may answer.
  void handle_scan_read(NodeId sender, const wire::ScanRead& read);
  void tick(SnapshotLeases& snapshot_leases);

 private:
  void handle_ownership(Mirror* mirror);

  const NodeContext& context_;
  HybridClock& clock_;
  const WatermarkTable& watermarks_;
  const DiskId disk_;
  VolumeState state_;
  SalvagingStateMachine state_machine_{state_};
  ReplicatedVolume replication_;
  std::unique_ptr<VolumeOwner> owner_;
  MessageQueue waiting_messages_;
};

}  // namespace twinstore
