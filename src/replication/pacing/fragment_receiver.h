#pragma once

#include <map>

#include "replication/pacing/fragment_sender.h"

namespace twinstore {

// Reassembles the replies of a FragmentSender. For one that takes long it delivers STATUS_PENDING meanwhile,
// and for one that lost a fragment, STATUS_UNAVAILABLE. It runs on the bulk thread.
class FragmentReceiver final : public PeerHandler {
 public:
  using Deliver = std::function<void(NodeId sender, wire::PeerMessage reply)>;

  // Acknowledgements from peers go to `link_sender`.
  FragmentReceiver(BulkServices bulk, FragmentSender& link_sender, Deliver deliver)
      : bulk_(bulk), link_sender_(link_sender), deliver_(std::move(deliver)) {}

  void handle_message(PeerId sender, wire::PeerMessage& message) override;

 private:
  struct PartialReply {
    std::string bytes;
    // Of the latest STATUS_PENDING.
    Time notice_time{};
  };

  BulkServices bulk_;
  FragmentSender& link_sender_;
  Deliver deliver_;
  // By fetch id.
  std::map<uint64_t, PartialReply> partial_replies_;
};

}  // namespace twinstore
