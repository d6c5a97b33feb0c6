#include "node/hosted_volume.h"

namespace twinstore {

HostedVolume::HostedVolume(const NodeContext& context, HybridClock& clock, const WatermarkTable& watermarks,
                           LocalDisk disk, const StoredVolume& stored)
    : context_(context),
      clock_(clock),
      watermarks_(watermarks),
      disk_(disk.id),
      replication_(context, disk, stored, state_machine_,
                   [this](Mirror* mirror) { handle_ownership(mirror); }) {}

void HostedVolume::handle_ownership(Mirror* mirror) {
  owner_.reset();
  if (mirror == nullptr) return;
  owner_ = std::make_unique<VolumeOwner>(context_, clock_, watermarks_, replication_.get_replica(), *mirror,
                                         state_);
  for (MessageQueue::Entry& entry : waiting_messages_.take_all())
    owner_->handle_message(entry.sender, entry.message);
}

void HostedVolume::handle_owner_message(NodeId sender, wire::PeerMessage& message) {
  if (owner_) {
    owner_->handle_message(sender, message);
  } else {
    waiting_messages_.push(sender, message, context_.runtime.now());
  }
}

void HostedVolume::handle_ack(const wire::AppendAck& ack) {
  replication_.handle_ack(ack);
  if (owner_) owner_->handle_commit();
}

void HostedVolume::handle_scan_read(NodeId sender, const wire::ScanRead& read) {
  serve_snapshot_read(context_, state_, sender, read);
}

void HostedVolume::tick(SnapshotLeases& snapshot_leases) {
  state_.get_snapshots().release_expired(snapshot_leases, !is_serving() && !replication_.is_in_sync());
  replication_.tick();
  if (owner_) owner_->tick();
}

}  // namespace twinstore
