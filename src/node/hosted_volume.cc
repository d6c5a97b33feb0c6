#include "node/hosted_volume.h"

namespace twinstore {

HostedVolume::HostedVolume(const NodeContext& context, LocalDisk disk, const StoredVolume& stored,
                           std::unique_ptr<StateMachine> state)
    : context_(context),
      disk_(disk.id),
      state_(std::move(state)),
      replication_(context, disk, stored, *state_, [this](Mirror* mirror) { handle_ownership(mirror); }) {}

void HostedVolume::handle_owner_message(NodeId sender, wire::PeerMessage& message) {
  if (!try_handle_message(sender, message)) waiting_messages_.push(sender, message, context_.runtime.now());
}

void HostedVolume::retry_waiting_messages() {
  for (MessageQueue::Entry& entry : waiting_messages_.take_all()) {
    if (!try_handle_message(entry.sender, entry.message))
      waiting_messages_.push(entry.sender, entry.message, entry.arrival_time);
  }
}

VolumeId get_addressed_volume(const wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kLock:
      return message.lock().volume();
    case wire::PeerMessage::kLockProbe:
      return message.lock_probe().volume();
    case wire::PeerMessage::kDecision:
      return message.decision().volume();
    case wire::PeerMessage::kRead:
      return message.read().volume();
    case wire::PeerMessage::kSnapshotStep:
      return message.snapshot_step().volume();
    case wire::PeerMessage::kFormat2Query:
      return message.format2_query().volume();
    case wire::PeerMessage::kFormat2Answer:
      return message.format2_answer().asking_volume();
    case wire::PeerMessage::kVote:
      return message.vote().log();
    case wire::PeerMessage::kHolderNotice:
      return message.holder_notice().log();
    case wire::PeerMessage::kApplied:
      return message.applied().log();
    case wire::PeerMessage::kBarrierRequest:
      return message.barrier_request().log();
    case wire::PeerMessage::kPendingWritesRequest:
      return message.pending_writes_request().log();
    case wire::PeerMessage::kPendingWritesReply:
      return message.pending_writes_reply().volume();
    case wire::PeerMessage::kForwardedCommit:
      return message.forwarded_commit().log();
    case wire::PeerMessage::kDirectCommit:
      return message.direct_commit().log();
    case wire::PeerMessage::kStageRequest:
      return message.stage_request().volume();
    default:
      return 0;
  }
}

}  // namespace twinstore
