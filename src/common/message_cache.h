#pragma once

#include <array>

#include "twinstore/wire/peer.pb.h"

namespace twinstore {

// One PeerMessage for each kind that every transaction sends. Filling it again allocates nothing, because a
// cleared protobuf message keeps its buffers (journal/decisions/commit-path-work.md).
class MessageCache {
 public:
  // A larger message is not worth keeping the buffers of.
  static constexpr size_t kMaxBytes = size_t{64} << 10;

  // Returns an empty message of `kind`, which is valid until the next call with that kind. Null if the kind
  // is not cached.
  wire::PeerMessage* reset_message(int kind);

 private:
  std::array<wire::PeerMessage, wire::PeerMessage::kReadReply + 1> messages_;
};

}  // namespace twinstore
