#include "common/message_cache.h"

namespace twinstore {

wire::PeerMessage* MessageCache::reset_message(int kind) {
  if (static_cast<size_t>(kind) >= messages_.size()) return nullptr;
  wire::PeerMessage& message = messages_[kind];
  if (static_cast<size_t>(message.GetCachedSize()) > kMaxBytes) message = wire::PeerMessage();
  message.clear_required_revision();
  message.clear_work_class();
  // PeerMessage::Clear() would delete the member of the oneof.
  switch (kind) {
    case wire::PeerMessage::kAppend:
      message.mutable_append()->Clear();
      break;
    case wire::PeerMessage::kAppendAck:
      message.mutable_append_ack()->Clear();
      break;
    case wire::PeerMessage::kLock:
      message.mutable_lock()->Clear();
      break;
    case wire::PeerMessage::kVote:
      message.mutable_vote()->Clear();
      break;
    case wire::PeerMessage::kDecision:
      message.mutable_decision()->Clear();
      break;
    case wire::PeerMessage::kRead:
      message.mutable_read()->Clear();
      break;
    case wire::PeerMessage::kReadReply:
      message.mutable_read_reply()->Clear();
      break;
    default:
      return nullptr;
  }
  return &message;
}

}  // namespace twinstore
