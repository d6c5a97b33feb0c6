#pragma once

#include <map>

#include "common/runtime.h"
#include "common/transport.h"

namespace twinstore {

// Reassembles the replies of a FragmentSender. For one that takes long it delivers STATUS_PENDING meanwhile,
// and for one that lost a fragment, STATUS_UNAVAILABLE. It runs on the thread of `runtime`.
class FragmentReceiver final : public PeerHandler {
 public:
  using Deliver = std::function<void(NodeId sender, wire::PeerMessage reply)>;

  FragmentReceiver(const Runtime& runtime, Deliver deliver)
      : runtime_(runtime), deliver_(std::move(deliver)) {}

  void handle_message(PeerId sender, wire::PeerMessage& message) override;

 private:
  struct PartialReply {
    std::string bytes;
    // Of the latest STATUS_PENDING.
    Time notice_time{};
  };

  const Runtime& runtime_;
  Deliver deliver_;
  // By fetch id.
  std::map<uint64_t, PartialReply> partial_replies_;
};

}  // namespace twinstore
