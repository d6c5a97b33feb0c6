#include "transaction/volume_owner.h"

namespace twinstore {

VolumeId get_addressed_volume(const wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kPrepare:
      return message.prepare().volume();
    case wire::PeerMessage::kPrepareProbe:
      return message.prepare_probe().volume();
    case wire::PeerMessage::kDecision:
      return message.decision().volume();
    case wire::PeerMessage::kRead:
      return message.read().volume();
    case wire::PeerMessage::kVoteQuery:
      return message.vote_query().volume();
    case wire::PeerMessage::kVote:
      return message.vote().asking_volume();
    case wire::PeerMessage::kSnapshotStep:
      return message.snapshot_step().volume();
    default:
      return 0;
  }
}

VolumeOwner::VolumeOwner(const NodeContext& node, HybridClock& clock, const WatermarkTable& watermarks,
                         Replica& replica, Mirror& mirror, VolumeState& state)
    : context_(node, clock, replica, mirror, state),
      participant_(context_),
      read_server_(context_),
      scan_server_(context_),
      cleaner_(state, watermarks, context_.log) {
  // Starts resolving the inherited attempts.
  tick();
}

void VolumeOwner::handle_message(NodeId sender, wire::PeerMessage& message) {
  dispatch_message(sender, message);
  context_.snapshots.advance();
}

void VolumeOwner::handle_commit() {
  scan_server_.answer_steps();
  context_.snapshots.advance();
}

void VolumeOwner::dispatch_message(NodeId sender, wire::PeerMessage& message) {
  switch (message.kind_case()) {
    case wire::PeerMessage::kPrepare:
      return participant_.handle_prepare(sender, std::unique_ptr<wire::Prepare>(message.release_prepare()));
    case wire::PeerMessage::kPrepareProbe:
      return participant_.handle_probe(sender, message.prepare_probe());
    case wire::PeerMessage::kDecision:
      participant_.handle_decision(message.decision());
      if (scan_server_.has_waiting_steps()) context_.log.flush_soon();
      return;
    case wire::PeerMessage::kRead:
      return read_server_.handle_read(sender, *message.mutable_read());
    case wire::PeerMessage::kVoteQuery:
      return participant_.handle_query(sender, message.vote_query());
    case wire::PeerMessage::kVote:
      return participant_.handle_vote(message.vote());
    case wire::PeerMessage::kSnapshotStep:
      return scan_server_.handle_step(sender, message.snapshot_step());
    default:
      return;
  }
}

void VolumeOwner::tick() {
  const Time now = context_.node.runtime.now();
  participant_.tick(now);
  read_server_.tick(now);
  scan_server_.answer_steps();
  context_.snapshots.tick();
  if (!context_.mirror.is_backlogged()) cleaner_.tick(context_.node.runtime);
  context_.log.tick();
}

}  // namespace twinstore
